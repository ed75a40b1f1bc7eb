package router

import (
	"time"

	"vaselka/internal/delivery/token"
)

// authorize returns tokenText if it has been verified, and "" if the request may play the channel without it.
func (r *Router) authorize(tokenText, channel string, now time.Time) (verifiedToken string, err error) {
	if keys := r.config.TokenKeys; keys != nil {
		granted, err := keys.Authorize(tokenText, channel, now)
		return granted.VerifiedToken, err
	}
	switch {
	case r.config.GetCatalogConfirmationTime().IsZero():
		return "", token.ErrAccessUnknown
	case r.config.RequiresToken(channel):
		return "", token.RefuseWithoutKeys(tokenText)
	}
	return "", nil
}

// isCatalogRecent reports that the catalog has every change of access that has been confirmed to an operator.
func (r *Router) isCatalogRecent(now time.Time) bool {
	return now.Sub(r.config.GetCatalogConfirmationTime()) <= token.RevocationBound
}
