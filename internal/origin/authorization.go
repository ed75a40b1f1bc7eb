package origin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/origin/native"
)

// A broadcast is authorized from the node's cache of channels alone. etcd lets a node become a channel's writer only
// while that cache has the channel's newest revision, and a control node confirms each later revocation with the writer.
// See journal/confirmed-changes.md.

// deletedRetention is how long a deleted channel's media outlasts its end, so that viewers see that end.
const deletedRetention = time.Second

// errKeyNotCached is temporary: the key has been created or revoked since the encoder was authenticated.
var errKeyNotCached = errors.New("the writer's cache does not have the stream key")

// requestAuthorizationCheck never blocks. Requests that arrive before the next check starts are coalesced.
func (b *broadcast) requestAuthorizationCheck() {
	select {
	case b.authorizationChecks <- struct{}{}:
	default:
	}
}

// applyRevocations serves Client.ApplyRevocations.
func (b *broadcast) applyRevocations() error {
	ctx, cancel := context.WithTimeout(context.Background(), findExchangeTimeout(b.service.config.Self))
	defer cancel()
	if err := b.service.config.Channels.WaitUntilConfirmed(ctx); err != nil {
		return err
	}
	isOver := false
	apply := func() error {
		b.checkAuthorization()
		return nil
	}
	isDurable := func() bool {
		if isOver = b.isOver(); b.isKeyUnconfirmed {
			return false
		}
		// A successor takes the key from the last record.
		return b.isEndCommitted || !b.packager.IsEnded() && (b.packager.IsEmpty() || b.committed.StreamKeyID == b.packager.Progress().StreamKeyID)
	}
	if err := b.callAndWait(apply, isDurable); err != nil || !isOver {
		return err
	}
	return ErrNotLive
}

// recordStreamKey ties the broadcast to its encoder's key, also for the writers that follow while that encoder is absent.
func (b *broadcast) recordStreamKey(secret string) {
	b.streamKeyID, b.isKeyUnconfirmed = metadata.NewStreamKey(secret).ID(), false
	b.writer.SetStreamKeyID(b.streamKeyID)
}

// confirmStreamKey is called after each commit. The first gap of a new timeline has the lost timeline's key, if etcd lacks it.
func (b *broadcast) confirmStreamKey() {
	if b.isKeyUnconfirmed {
		b.streamKeyID, b.isKeyUnconfirmed = cmp.Or(b.committed.StreamKeyID, b.streamKeyID), false
		b.writer.SetStreamKeyID(b.streamKeyID)
		b.checkAuthorization()
	}
}

// checkAuthorization ends the broadcast if its channel has been deleted or suspended, or its encoder's stream key revoked.
func (b *broadcast) checkAuthorization() {
	cause := b.findRevocation(b.streamKeyID)
	if cause == nil || b.isKeyUnconfirmed && cause.Reason == native.ReasonUnauthorized {
		return
	}
	if cause.Reason == native.ReasonUnknownChannel && b.retention != deletedRetention {
		if b.retention = deletedRetention; b.isEndCommitted {
			b.releaseWriter()
		}
	}
	b.endBroadcast(cause)
}

// findRevocation returns nil if the cached channel permits the broadcast. streamKeyID is empty if no encoder has connected.
func (b *broadcast) findRevocation(streamKeyID string) *native.Refusal {
	switch entry := b.service.config.Channels.Cached(b.writer.Channel); {
	case !entry.Exists() || entry.Value.ID != b.writer.ChannelID:
		return native.NewRefusal(native.ReasonUnknownChannel, "channel %q was deleted", b.writer.Channel)
	case entry.Value.Settings.IsSuspended:
		return DescribeAuthenticationError(metadata.ErrChannelSuspended)
	case streamKeyID != "" && !slices.ContainsFunc(entry.Value.StreamKeys, func(key metadata.StreamKey) bool { return key.ID() == streamKeyID }):
		return native.NewRefusal(native.ReasonUnauthorized, "the stream key of channel %q was revoked", b.writer.Channel)
	}
	return nil
}
