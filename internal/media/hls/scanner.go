package hls

import (
	"fmt"
	"iter"
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// scanner splits a playlist into lines and converts their values. It records its first failure, with the line
// number, and returns zero values from then on.
type scanner struct {
	lineNumber int
	err        error
}

// scanLines yields each tag with its value, and each URI line with an empty tag.
func (s *scanner) scanLines(text []byte) iter.Seq2[string, string] {
	return func(yield func(tag, value string) bool) {
		content := string(text)
		if !strings.HasPrefix(content, "#EXTM3U") {
			s.lineNumber = 1
			s.fail("expected #EXTM3U, found %.20q", content)
		}
		for line := range strings.Lines(content) {
			if s.err != nil {
				return
			}
			s.lineNumber++
			line = strings.TrimRight(line, "\r\n")
			tag, value := "", line
			if strings.HasPrefix(line, "#") {
				tag, value, _ = strings.Cut(line, ":")
			}
			if line != "" && !yield(tag, value) {
				return
			}
		}
	}
}

// scanAttributes yields the names and unquoted values of an attribute list.
func (s *scanner) scanAttributes(list string) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for remainder := list; remainder != ""; {
			name, value, isValid := strings.Cut(remainder, "=")
			if quoted, isQuoted := strings.CutPrefix(value, `"`); isQuoted {
				value, remainder, isValid = strings.Cut(quoted, `"`)
				remainder = strings.TrimPrefix(remainder, ",")
			} else {
				value, remainder, _ = strings.Cut(value, ",")
			}
			if !isValid {
				s.fail("malformed attribute list %q", list)
				return
			}
			if !yield(name, value) {
				return
			}
		}
	}
}

// findAttribute returns the value of one attribute, or "" if the list lacks it.
func (s *scanner) findAttribute(list, expectedName string) string {
	for name, value := range s.scanAttributes(list) {
		if name == expectedName {
			return value
		}
	}
	return ""
}

func (s *scanner) fail(format string, arguments ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("playlist line %d: %s", s.lineNumber, fmt.Sprintf(format, arguments...))
	}
}

func (s *scanner) parseUint(text string) uint64 {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		s.fail("expected an unsigned integer, found %q", text)
		return 0
	}
	return value
}

func (s *scanner) parseCount(text string) int { return int(min(s.parseUint(text), math.MaxInt32)) }

func (s *scanner) parseSeconds(text string) time.Duration {
	const maxSeconds = 86400
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(seconds) || seconds < 0 || seconds > maxSeconds {
		s.fail("expected a duration of 0 to %d seconds, found %q", maxSeconds, text)
		return 0
	}
	return time.Duration(math.Round(seconds*1e6)) * time.Microsecond
}

func (s *scanner) parseDate(text string) time.Time {
	date, err := time.Parse(time.RFC3339, text)
	if err != nil {
		s.fail("expected an RFC 3339 date, found %q", text)
	}
	return date.UTC()
}

// parseEscaped reverses appendEscaped.
func (s *scanner) parseEscaped(text string) string {
	value, err := url.PathUnescape(text)
	if err != nil {
		s.fail("expected percent-encoded text, found %q", text)
	}
	return value
}
