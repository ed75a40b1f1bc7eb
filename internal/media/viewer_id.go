package media

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

const maxViewerIDSize = 128

// ValidateViewerID accepts the IDs that one segment of a URL path can name.
func ValidateViewerID(id string) error {
	if id == "" || id == "." || id == ".." || !IsPrintable(id, maxViewerIDSize) {
		return fmt.Errorf(`viewer_id is %.80q, expected 1 to %d bytes of UTF-8 without control characters, and neither "." nor ".."`, id, maxViewerIDSize)
	}
	return nil
}

// IsPrintable reports whether text is at most maxSize bytes of UTF-8 without control characters.
func IsPrintable(text string, maxSize int) bool {
	return len(text) <= maxSize && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}
