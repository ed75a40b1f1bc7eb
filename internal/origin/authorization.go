package origin

import (
	"context"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/origin/native"
)

// authorizationTimeout bounds a read of etcd, and is the delay before a failed one is repeated.
const authorizationTimeout = 500 * time.Millisecond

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
		return native.NewRefusal(native.ReasonUnauthorized, "the stream key of channel %q was revoked", b.writer.Channel)
	}
	return nil
}
