package router

import (
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/httpserver"
)

// authorize returns tokenText if it has been verified, and "" if the request may play the channel without it.
func (r *Router) authorize(tokenText, channel string, now time.Time) (verifiedToken string, err error) {
	return r.authorizeTarget(frontend.Target{Token: tokenText, Channel: channel}, now)
}

// authorizeTarget is authorize, and also gives a moderator the recordings of a suspended channel.
func (r *Router) authorizeTarget(target frontend.Target, now time.Time) (verifiedToken string, err error) {
	granted, err := r.findGrant(target.Token, target.Channel, now)
	if err == nil && r.isSuspended(target.Channel) && (!target.IsReplay || !granted.IsModerator()) {
		granted, err = token.Grant{}, token.ErrChannelSuspended
	}
	if token.IsLiftable(err) && !r.isCatalogRecent(now) {
		err = token.ErrAccessUnknown
	}
	return granted.VerifiedToken, err
}

// newContentGuard repeats the authorization of a request that arrived at arrivalTime, with a recent catalog.
func (r *Router) newContentGuard(target frontend.Target, arrivalTime time.Time) httpserver.Guard {
	channelID := r.config.CachedChannelID(target.Channel)
	return httpserver.GuardFunc(func() *httpserver.Response {
		_, err := r.authorizeTarget(target, arrivalTime)
		if err == nil && (!r.isCatalogRecent(time.Now()) || channelID != r.config.CachedChannelID(target.Channel)) {
			err = token.ErrAccessUnknown
		}
		if err != nil {
			return frontend.NewAuthorizationError(err)
		}
		return nil
	})
}

func (r *Router) isSuspended(channel string) bool {
	return r.config.IsSuspended != nil && r.config.IsSuspended(channel)
}

// needsEdge reports access that depends on who the viewer is. A CDN's URLs are shared, so a CDN could not refuse this one viewer,
// or serve only this one.
func (r *Router) needsEdge(request *playlistRequest, isPrivate bool) bool {
	if !isPrivate {
		return r.isSuspended(request.Channel)
	}
	granted, err := r.config.TokenKeys.Verify(request.Token, request.Channel, time.Now())
	return err != nil || granted.ViewerID != "" || r.isSuspended(request.Channel)
}

func (r *Router) findGrant(tokenText, channel string, now time.Time) (token.Grant, error) {
	if keys := r.config.TokenKeys; keys != nil {
		return keys.Authorize(tokenText, channel, now)
	}
	switch {
	case r.config.GetCatalogConfirmationTime().IsZero():
		return token.Grant{}, token.ErrAccessUnknown
	case r.config.RequiresToken(channel):
		return token.Grant{}, token.RefuseWithoutKeys(tokenText)
	}
	return token.Grant{}, nil
}

// isCatalogRecent reports that the catalog has every change of access that has been confirmed to an operator.
func (r *Router) isCatalogRecent(now time.Time) bool {
	return now.Sub(r.config.GetCatalogConfirmationTime()) <= token.RevocationBound
}
