package media

import (
	"regexp"
	"strconv"
	"strings"
)

// IsValidRungName reports whether a rung can have the name.
func IsValidRungName(name string) bool { return rungNamePattern.MatchString(name) }

// FindNearestRung returns the index of the named rung. If the ladder lacks it, it returns the highest rung whose short side is at most
// the number that the name starts with, or else 0.
func (l Ladder) FindNearestRung(name string) (nearest int) {
	if index := l.FindRung(name); index >= 0 {
		return index
	}
	shortSide, _ := strconv.Atoi(strings.TrimSuffix(name, strings.TrimLeft(name, "0123456789"))) // Without a number it is 0.
	for index, rung := range l {
		if min(rung.Width, rung.Height) <= shortSide {
			nearest = index
		}
	}
	return nearest
}

var sizeNamePattern = regexp.MustCompile(`^[0-9]+([pP]|$)`)

// FindRungToKeep is FindNearestRung for a choice that discards the other rungs. A name that the ladder lacks, and that is no size such
// as 720p, stands for the highest.
func (l Ladder) FindRungToKeep(name string) int {
	if l.FindRung(name) < 0 && !sizeNamePattern.MatchString(name) {
		return len(l) - 1
	}
	return l.FindNearestRung(name)
}
