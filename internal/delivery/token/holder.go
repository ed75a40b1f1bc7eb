package token

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// ScopeModerator also plays the recordings of a suspended channel.
const ScopeModerator = "moderator"

// Holder describes whom a token is for. The zero value is an anonymous viewer.
type Holder struct {
	ViewerID string
	// Scope is a list that spaces separate, as in RFC 8693.
	Scope string
}

// IsModerator reports whether Scope has ScopeModerator.
func (h Holder) IsModerator() bool { return slices.Contains(strings.Fields(h.Scope), ScopeModerator) }

// textClaim is a string that a backend may also write as a number, such as a user's ID, or as a list, such as scopes.
type textClaim string

// UnmarshalJSON joins a list's elements with spaces.
func (c *textClaim) UnmarshalJSON(data []byte) error {
	var texts jwt.ClaimStrings
	var number json.Number
	switch {
	case json.Unmarshal(data, &texts) == nil:
		*c = textClaim(strings.Join(texts, " "))
	case json.Unmarshal(data, &number) == nil:
		*c = textClaim(number)
	default:
		return fmt.Errorf("viewer_id or scope is %.40s, expected a string", data)
	}
	return nil
}
