package token

import (
	"encoding/json"
	"fmt"
	"regexp"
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

// viewerIDClaim is empty only if the token lacks the claim.
type viewerIDClaim string

// integerPattern matches the one spelling of an integer, so that no other escapes its revocation.
var integerPattern = regexp.MustCompile(`^(0|-?[1-9][0-9]*)$`)

// UnmarshalJSON accepts a string that is not empty, or an integer.
func (c *viewerIDClaim) UnmarshalJSON(data []byte) error {
	var text string
	if integerPattern.Match(data) {
		text = string(data)
	} else if json.Unmarshal(data, &text) != nil || text == "" {
		return fmt.Errorf("viewer_id is %.40s, expected a string that is not empty, or an integer", data)
	}
	*c = viewerIDClaim(text)
	return nil
}

// textClaim is a string that a backend may also write as a number, or as a list, such as scopes.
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
		return fmt.Errorf("scope is %.40s, expected a string", data)
	}
	return nil
}
