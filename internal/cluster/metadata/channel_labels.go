package metadata

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"vaselka/internal/media"
)

const (
	maxLabelCount     = 32
	maxLabelValueSize = 256
)

var labelKeyPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_./-]{0,62}$`)

// Labels are an operator's own attributes of a channel, such as its seller.
type Labels map[string]string

// Validate checks labels that come from outside the cluster.
func (l Labels) Validate() error {
	if len(l) > maxLabelCount {
		return fmt.Errorf("labels has %d entries, expected at most %d", len(l), maxLabelCount)
	}
	for _, key := range slices.Sorted(maps.Keys(l)) {
		if !labelKeyPattern.MatchString(key) {
			return fmt.Errorf(`labels has the key %.80q, expected 1 to 63 letters, digits and "_./-", starting with a letter or a digit`, key)
		}
		if !media.IsPrintable(l[key], maxLabelValueSize) {
			return fmt.Errorf("label %q is %.80q, expected at most %d bytes of UTF-8 without control characters", key, l[key], maxLabelValueSize)
		}
	}
	return nil
}

// ValidateLabelSelector checks a selector of the form KEY=VALUE or KEY.
func ValidateLabelSelector(selector string) error {
	key, value, _ := strings.Cut(selector, "=")
	if (Labels{key: value}).Validate() != nil {
		return fmt.Errorf("label is %.80q, expected KEY=VALUE or KEY", selector)
	}
	return nil
}

// MatchesAll reports whether the labels have the key of each selector, with its value if it has one.
func (l Labels) MatchesAll(selectors []string) bool {
	return !slices.ContainsFunc(selectors, func(selector string) bool {
		key, expected, hasValue := strings.Cut(selector, "=")
		value, hasKey := l[key]
		return !hasKey || hasValue && value != expected
	})
}
