package media

import (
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

// FindRungToKeep is FindNearestRung for a choice that discards the other rungs. A name that the ladder lacks, and that is no size such
// as 720p, stands for the highest.
func (l Ladder) FindRungToKeep(name string) int {
	unit := strings.TrimLeft(name, "0123456789")
	if isSize := unit != name && (unit == "" || unit[0] == 'p' || unit[0] == 'P'); l.FindRung(name) < 0 && !isSize {
		return len(l) - 1
	}
	return l.FindNearestRung(name)
}
