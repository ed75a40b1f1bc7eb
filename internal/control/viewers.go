package control

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/transport/wait"
)

const (
	defaultTokenLifetimeSeconds = 3600
	maxTokenLifetimeSeconds     = int(token.MaxLifetime / time.Second)
	// revocationLifetime outlasts every token that a node accepts at the time of the revocation.
	revocationLifetime        = token.MaxLifetime + 2*token.ClockTolerance
	revocationReclaimInterval = time.Hour
)

var errNoPlaybackKeys = newError(http.StatusConflict, "playback tokens are off: this control node has no --playback-key-file")

func (a *API) createToken(request *http.Request, body admin.TokenRequest) (admin.Token, error) {
	if err := a.validateTokenRequest(request, body); err != nil {
		return admin.Token{}, err
	}
	channel, err := a.findChannel(request)
	if err != nil {
		return admin.Token{}, err
	}
	if body.ViewerID != "" && channel.Value.RevocationID != 0 && a.Channels.IsCurrent() {
		ctx, cancel := context.WithTimeout(request.Context(), readTimeout)
		defer cancel()
		// The check is only a courtesy, so it must not stop tokens while etcd is down. Edges refuse the token anyway.
		if isRevoked, _ := a.Channels.IsViewerRevoked(ctx, channel.Value.ID, body.ViewerID); isRevoked {
			return admin.Token{}, newError(http.StatusConflict, "viewer %q is revoked in channel %q; readmit the viewer first", body.ViewerID, channel.Key)
		}
	}
	lifetime := time.Duration(cmp.Or(body.LifetimeSeconds, defaultTokenLifetimeSeconds)) * time.Second
	expiry, holder := time.Now().UTC().Add(lifetime).Truncate(time.Second), token.Holder{ViewerID: body.ViewerID, Scope: body.Scope}
	signed, err := a.TokenKeys.SignForHolder(holder, channel.Key, channel.Value.ID, a.Channels.GetHistoryID(), channel.Revision, expiry)
	return admin.Token{Token: signed, ExpiresAt: expiry}, err
}

func (a *API) validateTokenRequest(request *http.Request, body admin.TokenRequest) error {
	scopes, _ := a.authenticate(request) // A token that has been revoked meanwhile has no scope.
	switch err := media.ValidateViewerID(body.ViewerID); {
	case body.LifetimeSeconds < 0 || body.LifetimeSeconds > maxTokenLifetimeSeconds:
		return newError(http.StatusBadRequest, "lifetime_seconds is %d, expected 1 to %d", body.LifetimeSeconds, maxTokenLifetimeSeconds)
	case body.ViewerID != "" && err != nil:
		return newError(http.StatusBadRequest, "%v", err)
	case body.Scope != "" && body.Scope != token.ScopeModerator:
		return newError(http.StatusBadRequest, "scope is %.40q, expected %q or none", body.Scope, token.ScopeModerator)
	case body.Scope != "" && !hasScope(scopes, admin.ScopeChannels):
		// A storefront's admin token must not get around a takedown.
		return newError(http.StatusForbidden, "a moderator's playback token needs an admin token with the scopes %q and %q", admin.ScopePlayback, admin.ScopeChannels)
	case a.TokenKeys == nil:
		return errNoPlaybackKeys
	}
	return nil
}

// findViewer returns the viewer that the request's path names, without an expiry.
func (a *API) findViewer(request *http.Request) (metadata.RevokedViewer, error) {
	if err := media.ValidateViewerID(request.PathValue("id")); err != nil {
		return metadata.RevokedViewer{}, newError(http.StatusBadRequest, "%v", err)
	}
	channel, err := a.findChannel(request)
	if err == nil && a.TokenKeys == nil && !channel.Value.EnforcesTokens {
		err = errNoPlaybackKeys
	}
	return metadata.RevokedViewer{ChannelID: channel.Value.ID, ViewerID: request.PathValue("id")}, err
}

func (a *API) revokeViewer(request *http.Request) error {
	viewer, err := a.findViewer(request)
	if err != nil {
		return err
	}
	return a.submitRevocation(request.Context(), request.PathValue("name"), viewer)
}

func (a *API) readmitViewer(request *http.Request) error {
	viewer, err := a.findViewer(request)
	if err != nil {
		return err
	}
	name := request.PathValue("name")
	if err = a.Channels.ReadmitViewer(request.Context(), name, viewer.ChannelID, viewer.ViewerID); errors.Is(err, metadata.ErrUnknownChannel) {
		return newUnknownChannelError(name)
	}
	return err
}

func (a *API) listRevokedViewers(request *http.Request, _ noBody) (list admin.RevokedViewerList, err error) {
	channel, err := a.findChannel(request)
	if err == nil {
		list.Viewers, err = listLastKnown(request.Context(), a.EtcdMember, a.Channels.SelectRevokedViewers(channel.Value.ID))
	}
	return list, err
}

// restoreRevokedViewers leaves out the channels that exist, and the deleted ones if backup is of this history. Their viewers
// may have been readmitted since.
// It returns, in order, the channels that get one of laterViewers which viewers lacks.
func (a *API) restoreRevokedViewers(ctx context.Context, viewers, laterViewers []metadata.RevokedViewer, backup metadata.ChannelBackup) (names []string, _ error) {
	if len(viewers)+len(laterViewers) == 0 {
		return nil, nil
	}
	deletions, err := a.Channels.ListDeleted(ctx)
	if err != nil {
		return nil, err
	}
	existingIDs := map[uint64]bool{}
	for id, deleted := range deletions { // A deletion removes no revocation.
		existingIDs[id] = deleted.HasState() && backup.IsOfThisHistory
	}
	for _, entry := range a.Channels.ListCached() {
		existingIDs[entry.Value.ID] = !entry.Value.LacksLaterStatesOf(backup) || entry.Value.Origin.Grants.HasReadmission
	}
	isInBackup, hasLaterViewer := map[metadata.RevokedViewer]bool{}, map[uint64]bool{}
	for _, viewer := range viewers {
		isInBackup[metadata.RevokedViewer{ChannelID: viewer.ChannelID, ViewerID: viewer.ViewerID}] = true
	}
	for _, viewer := range laterViewers {
		if !isInBackup[metadata.RevokedViewer{ChannelID: viewer.ChannelID, ViewerID: viewer.ViewerID}] {
			hasLaterViewer[viewer.ChannelID] = !existingIDs[viewer.ChannelID]
		}
	}
	for name, channel := range backup.Channels {
		if hasLaterViewer[channel.ID] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	viewers = slices.DeleteFunc(slices.Concat(viewers, laterViewers), func(viewer metadata.RevokedViewer) bool { return existingIDs[viewer.ChannelID] })
	return names, a.Channels.RestoreRevokedViewers(ctx, viewers)
}

// ReclaimRevocations deletes the revocations that have outlasted their tokens, until ctx ends.
func (a *API) ReclaimRevocations(ctx context.Context) {
	for wait.Sleep(ctx, revocationReclaimInterval) {
		a.reclaimExpiredRevocations(ctx)
	}
}

func (a *API) reclaimExpiredRevocations(ctx context.Context) {
	if err := a.Channels.DeleteExpiredRevocations(ctx, a.GetEarliestTime()); err != nil {
		a.Logger.Debug("expired revocations of viewers were not deleted", "error", err)
	}
}
