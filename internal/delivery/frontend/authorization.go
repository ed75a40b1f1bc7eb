package frontend

import (
	"errors"
	"net/http"

	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/httpserver"
)

// NoPlaybackKeysResponse answers token.ErrNoKeys. It is a 503, so that the player tries its backup edge.
var NoPlaybackKeysResponse = NewRetryLater(ReasonNoPlaybackKeys, token.ErrNoKeys.Error())

// The values of ReasonHeader in a 403 that no fresh token of the same viewer would change.
const (
	ReasonChannelSuspended = "channel-suspended"
	ReasonViewerRevoked    = "viewer-revoked"
)

// ReasonTokenRequired tells an edge's refusal of an access check on a CDN's public path from the CDN's own 403.
const ReasonTokenRequired = "token-required"

// TokenRequiredResponse has ReasonTokenRequired.
var TokenRequiredResponse = NewError(http.StatusForbidden, "the channel is no longer public, and needs a playback token", httpserver.Field{Name: ReasonHeader, Value: ReasonTokenRequired})

// The responses for token.ErrChannelSuspended and token.ErrViewerRevoked.
var (
	ChannelSuspendedResponse = NewError(http.StatusForbidden, token.ErrChannelSuspended.Error(), httpserver.Field{Name: ReasonHeader, Value: ReasonChannelSuspended})
	ViewerRevokedResponse    = NewError(http.StatusForbidden, token.ErrViewerRevoked.Error(), httpserver.Field{Name: ReasonHeader, Value: ReasonViewerRevoked})
)

// NewAuthorizationError returns the response for an error of token.Keys.Authorize or token.RefuseWithoutKeys.
func NewAuthorizationError(err error) *httpserver.Response {
	switch {
	case errors.Is(err, token.ErrAccessUnknown):
		return NewRetryLater(ReasonUnconfirmed, err.Error())
	case errors.Is(err, token.ErrNoKeys):
		return NoPlaybackKeysResponse
	case errors.Is(err, token.ErrChannelSuspended):
		return ChannelSuspendedResponse
	case errors.Is(err, token.ErrViewerRevoked):
		return ViewerRevokedResponse
	}
	return NewError(http.StatusForbidden, err.Error())
}
