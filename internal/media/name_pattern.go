package media

import (
	"fmt"
	"strings"
)

// namePattern is the set of names that match ^[first][rest]{0,maxLength-1}$. Package regexp would enlarge the
// player that browsers download.
type namePattern struct {
	// first and rest are character classes, such as "a-z0-9_-".
	first, rest string
	maxLength   int
}

// MatchString reports whether name is in the set.
func (p namePattern) MatchString(name string) bool {
	return name != "" && len(name) <= p.maxLength && isInClass(rune(name[0]), p.first) &&
		!strings.ContainsFunc(name[1:], func(character rune) bool { return !isInClass(character, p.rest) })
}

func (p namePattern) String() string {
	return fmt.Sprintf("^[%s][%s]{0,%d}$", p.first, p.rest, p.maxLength-1)
}

func isInClass(character rune, class string) bool {
	for class != "" {
		length := 1
		if len(class) >= 3 && class[1] == '-' {
			length = 3
		}
		if character >= rune(class[0]) && character <= rune(class[length-1]) {
			return true
		}
		class = class[length:]
	}
	return false
}
