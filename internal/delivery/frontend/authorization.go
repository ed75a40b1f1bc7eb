package frontend

import (
	"errors"
	"net/http"

	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/httpserver"
)

// NoPlaybackKeysResponse answers token.ErrNoKeys. It is a 503, so that the player tries its backup edge.
var NoPlaybackKeysResponse = NewRetryLater(ReasonNoPlaybackKeys, token.ErrNoKeys.Error())

// NewAuthorizationError returns the response for an error of token.Keys.Authorize or token.RefuseWithoutKeys.
func NewAuthorizationError(err error) *httpserver.Response {
	switch {
	case errors.Is(err, token.ErrAccessUnknown):
		return NewRetryLater(ReasonUnconfirmed, err.Error())
	case errors.Is(err, token.ErrNoKeys):
		return NoPlaybackKeysResponse
	}
	return NewError(http.StatusForbidden, err.Error())
}
