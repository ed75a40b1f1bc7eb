package origin

import (
	"context"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/origin/native"
)

// authorizationTimeout bounds a read of etcd, and is the delay before a failed one is repeated.
const authorizationTimeout = 500 * time.Millisecond

// deletedRetention is how long a deleted channel's media outlasts its end, so that viewers see that end.
const deletedRetention = time.Second

// requestAuthorizationCheck never blocks. Requests that arrive before the next check starts are coalesced.
func (b *broadcast) requestAuthorizationCheck() {
	select {
	case b.authorizationChecks <- struct{}{}:
	default:
	}
}

// watchAuthorization ends the broadcast when its channel is deleted or its encoder's stream key is revoked.
func (b *broadcast) watchAuthorization() {
	for {
		var retry <-chan time.Time
		if err := b.checkAuthorization(); err != nil {
			retry = time.After(authorizationTimeout)
		}
		select {
		case <-b.authorizationChecks:
		case <-retry:
		case <-b.writer.Done():
			return
		}
	}
}

// applyRevocations serves Client.ApplyRevocations.
func (b *broadcast) applyRevocations(areAllKeysNew bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), authorizationTimeout)
	defer cancel()
	if err := b.service.config.Channels.WaitUntilConfirmed(ctx); err != nil {
		return err
	}
	if err := b.checkAuthorization(); err != nil {
		return err
	}
	endIfInherited := func() error {
		if areAllKeysNew && b.session.streamKey == "" { // The encoder of an earlier writer cannot return.
			b.endBroadcast(b.newRevokedKeyRefusal())
		}
		return nil
	}
	return b.callAndWait(endIfInherited, func() bool { return b.isEndCommitted || !b.packager.IsEnded() })
}

func (b *broadcast) newRevokedKeyRefusal() *native.Refusal {
	return native.NewRefusal(native.ReasonUnauthorized, "the stream key of channel %q was revoked", b.writer.Channel)
}

func (b *broadcast) checkAuthorization() error {
	var streamKey string
	if err := b.call(func() error { streamKey = b.session.streamKey; return nil }); err != nil {
		return err
	}
	channels := b.service.config.Channels
	if b.findRevocation(channels.Cached(b.writer.Channel), streamKey) == nil {
		return nil
	}
	// The cache may predate a channel or key that has just been created, so only etcd can confirm.
	ctx, cancel := context.WithTimeout(context.Background(), authorizationTimeout)
	defer cancel()
	entry, err := channels.Get(ctx, b.writer.Channel)
	if err != nil {
		return err
	}
	return b.call(func() error {
		// An encoder with another key has requested a check of its own.
		if cause := b.findRevocation(entry, streamKey); cause != nil && streamKey == b.session.streamKey {
			if cause.Reason == native.ReasonUnknownChannel && b.retention != deletedRetention {
				if b.retention = deletedRetention; b.isEndCommitted {
					b.releaseWriter()
				}
			}
			b.endBroadcast(cause)
		}
		return nil
	})
}

// findRevocation returns nil if entry permits the broadcast. streamKey is empty if no encoder has connected.
func (b *broadcast) findRevocation(entry metadata.Entry[metadata.Channel], streamKey string) *native.Refusal {
	switch {
	case !entry.Exists() || entry.Value.ID != b.writer.ChannelID:
		return native.NewRefusal(native.ReasonUnknownChannel, "channel %q was deleted", b.writer.Channel)
	case streamKey != "" && !entry.Value.AcceptsStreamKey(streamKey):
		return b.newRevokedKeyRefusal()
	}
	return nil
}
