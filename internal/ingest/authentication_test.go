package ingest

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
)

type channelEntry = metadata.Entry[metadata.Channel]

// delayedChannels has one channel, whose cached entry may be older than the stored one.
type delayedChannels struct {
	Channels
	cached, stored atomic.Pointer[channelEntry]
}

func (c *delayedChannels) Cached(string) channelEntry { return *c.cached.Load() }

func (c *delayedChannels) Authenticate(_ context.Context, _, secret string) (channelEntry, error) {
	if entry := *c.stored.Load(); entry.Value.AcceptsStreamKey(secret) {
		return entry, nil
	} else if entry.Exists() {
		return channelEntry{}, metadata.ErrWrongStreamKey
	}
	return channelEntry{}, metadata.ErrUnknownChannel
}

func buildChannelEntry(id uint64, revision int64, secret string) *channelEntry {
	return &channelEntry{Revision: revision, Value: metadata.Channel{ID: id, StreamKeys: []metadata.StreamKey{metadata.NewStreamKey(secret)}}}
}

func TestConnectionsEndWithTheirKey(t *testing.T) {
	original := buildChannelEntry(1, 5, "old")
	for name, test := range map[string]struct {
		next          *channelEntry
		expectedError string
	}{
		"unchanged":          {buildChannelEntry(1, 6, "old"), ""},
		"rotated":            {buildChannelEntry(1, 6, "new"), "was revoked"},
		"deleted":            {&channelEntry{}, "was deleted"},
		"recreated with key": {buildChannelEntry(2, 7, "old"), "was deleted"},
	} {
		for _, isCacheStale := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				var channels delayedChannels
				storeEntry := func(entry *channelEntry) {
					if channels.stored.Store(entry); isCacheStale {
						entry = &channelEntry{}
					}
					channels.cached.Store(entry)
				}
				storeEntry(original)
				server := NewServer(Config{Channels: &channels})
				var closedCount atomic.Int64
				slot := server.sockets.add(&net.TCPAddr{}, func() { closedCount.Add(1) })
				defer slot.release()
				require.NoError(t, server.checkCredentials(t.Context(), client{slot: slot}, &credentials{channel: "shop", streamKey: "old"}))
				synctest.Wait()
				storeEntry(test.next)
				<-time.After(closeTimeout + 2*keyCheckInterval)
				if test.expectedError == "" {
					require.NoError(t, slot.chargeBytes(1))
					require.Zero(t, closedCount.Load())
					return
				}
				require.ErrorContains(t, slot.chargeBytes(1), test.expectedError, name)
				require.EqualValues(t, 1, closedCount.Load(), name)
				require.Zero(t, server.HostCount(), name)
				slot.release()
				require.Zero(t, server.HostCount(), name)
			})
		}
	}
}
