package metadata

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A revoked viewer is one key of the catalog, so a revocation costs each edge one small event, in order with the entry of
// its channel. See journal/takedown-and-revocation.md.

const (
	// revokedViewersPrefix starts no channel name, and sorts before all, so a cache that loads has a channel's revocations before its entry.
	revokedViewersPrefix = ".viewers/"
	// The limits bound the memory of routers and edges. Concurrent calls of RevokeViewers can exceed them by a batch each.
	maxChannelRevocationCount = 10_000
	maxClusterRevocationCount = 100_000
	// RevocationBatchSize is within etcd's limit on the operations of a transaction.
	RevocationBatchSize = 100
)

// ErrTooManyRevocations is wrapped by the error of RevokeViewers at a limit.
var ErrTooManyRevocations = errors.New("too many revoked viewers")

var errNoGrantToRecord = errors.New("the channel needs no record of the grant")

// RevokedViewer is a viewer whose tokens one channel refuses.
type RevokedViewer struct {
	ChannelID uint64 `json:"channel_id,string"`
	ViewerID  string `json:"viewer_id"`
	// ExpiresAt follows the expiry of every token that was valid at the revocation.
	ExpiresAt time.Time `json:"expires_at"`
}

// GenerateRevocationID returns a new Channel.RevocationID.
func GenerateRevocationID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

func formatViewerKey(channelID uint64, viewerID string) string {
	return strconv.FormatUint(channelID, 10) + "/" + viewerID
}

// IsViewerRevoked reports whether the cache has a revocation for the channel with channelID, which may have been deleted. If
// channelID is 0, it is that of the channel that has the name.
func (c Catalog) IsViewerRevoked(name string, channelID uint64, viewerID string) bool {
	if channelID == 0 {
		channelID = c.Cached(name).Value.ID
	}
	return c.Cached(revokedViewersPrefix + formatViewerKey(channelID, viewerID)).Exists()
}

// SelectRevokedViewers returns the table of a channel's revocations, or of all if channelID is 0. It has no cache.
func (c *Channels) SelectRevokedViewers(channelID uint64) *Table[RevokedViewer] {
	name := "catalog/" + revokedViewersPrefix
	if channelID != 0 {
		name += formatViewerKey(channelID, "")
	}
	return NewTable[RevokedViewer](c.client, strings.TrimSuffix(name, "/"))
}

// RevokeViewers records or extends the revocations of up to RevocationBatchSize viewers, all or none. The error wraps
// ErrUnknownChannel unless the named channel has channelID.
func (c *Channels) RevokeViewers(ctx context.Context, name string, channelID uint64, viewerIDs []string, expiresAt time.Time) error {
	viewers := c.SelectRevokedViewers(channelID)
	viewerIDs = slices.Compact(slices.Sorted(slices.Values(viewerIDs))) // A transaction cannot write a key twice.
	err := errors.Join(viewers.checkRoom(ctx, "channel", len(viewerIDs), maxChannelRevocationCount),
		c.SelectRevokedViewers(0).checkRoom(ctx, "cluster", len(viewerIDs), maxClusterRevocationCount))
	if errors.Is(err, ErrTooManyRevocations) && len(viewerIDs) == 1 {
		if existing, readErr := viewers.Get(ctx, viewerIDs[0]); existing.Exists() || readErr != nil {
			err = readErr
		}
	}
	revocations := make([]Clause, len(viewerIDs))
	for index := 0; err == nil && index < len(viewerIDs); index++ {
		revocations[index], err = viewers.BuildPut(viewerIDs[index], RevokedViewer{channelID, viewerIDs[index], expiresAt})
	}
	if err != nil {
		return err
	}
	_, err = c.updateWith(ctx, name, func(entry Entry[Channel]) (Channel, error) {
		if entry.Value.ID != channelID {
			return entry.Value, fmt.Errorf("%w %q", ErrUnknownChannel, name)
		}
		entry.Value.RevocationID = GenerateRevocationID()
		return entry.Value, nil
	}, func(_ Entry[Channel], channel Channel) ([]Clause, error) {
		// A watcher applies the writes in this order, so it has the revocations once it has the new RevocationID.
		catalogWrite, err := c.catalog.BuildPut(name, channel.buildCatalogEntry())
		return append(revocations, catalogWrite), err
	})
	return err
}

func (t *Table[T]) checkRoom(ctx context.Context, scopeName string, addedCount, limit int) error {
	request := t.buildListRequest()
	request.CountOnly = true
	response, err := t.client.readRange(ctx, request)
	if err == nil && int(response.Count)+addedCount > limit {
		return fmt.Errorf("%w: the %s has %d, limit %d", ErrTooManyRevocations, scopeName, response.Count, limit)
	}
	return err
}

// IsViewerRevoked reads one revocation from etcd.
func (c *Channels) IsViewerRevoked(ctx context.Context, channelID uint64, viewerID string) (bool, error) {
	entry, err := c.SelectRevokedViewers(channelID).Get(ctx, viewerID)
	return entry.Exists(), err
}

// ReadmitViewer removes the revocation that a viewer has at the start of the call, if any. It writes the channel only to record a grant, so
// concurrent calls do not conflict. The error wraps ErrUnknownChannel unless the named channel has channelID.
func (c *Channels) ReadmitViewer(ctx context.Context, name string, channelID uint64, viewerID string) error {
	viewers := c.SelectRevokedViewers(channelID)
	revocation, err := viewers.Get(ctx, viewerID)
	if err != nil || !revocation.Exists() {
		return err
	}
	_, err = c.Update(ctx, name, func(entry Entry[Channel]) (Channel, error) {
		if entry.Value.ID != channelID {
			return entry.Value, fmt.Errorf("%w %q", ErrUnknownChannel, name)
		}
		if !entry.Value.RecordGrants(AccessGrants{HasReadmission: true}) {
			return entry.Value, errNoGrantToRecord
		}
		return entry.Value, nil
	})
	if err == nil || errors.Is(err, errNoGrantToRecord) {
		_, err = viewers.CompareAndDelete(ctx, viewerID, revocation.Revision)
	}
	return err
}

// ListRevokedViewers returns a channel's revocations in the order of their viewers' IDs, or those of all channels if channelID is 0.
func (c *Channels) ListRevokedViewers(ctx context.Context, channelID uint64) ([]RevokedViewer, error) {
	entries, err := c.SelectRevokedViewers(channelID).List(ctx)
	viewers := make([]RevokedViewer, len(entries))
	for index, entry := range entries {
		viewers[index] = entry.Value
	}
	return viewers, err
}

// RestoreRevokedViewers writes the revocations of channels that Restore is about to create. It shortens none.
func (c *Channels) RestoreRevokedViewers(ctx context.Context, viewers []RevokedViewer) error {
	table := c.SelectRevokedViewers(0)
	entries, err := table.List(ctx)
	if err != nil {
		return err
	}
	expiries := make(map[string]time.Time, len(entries))
	for _, entry := range entries {
		expiries[entry.Key] = entry.Value.ExpiresAt
	}
	// Of a repeated viewer, only the latest expiry remains, because a transaction cannot write a key twice.
	viewers = slices.SortedFunc(slices.Values(viewers), func(a, b RevokedViewer) int { return b.ExpiresAt.Compare(a.ExpiresAt) })
	viewers = slices.DeleteFunc(viewers, func(viewer RevokedViewer) bool {
		key := formatViewerKey(viewer.ChannelID, viewer.ViewerID)
		if expiry, isRevoked := expiries[key]; isRevoked && !viewer.ExpiresAt.After(expiry) {
			return true
		}
		expiries[key] = viewer.ExpiresAt
		return false
	})
	for batch := range slices.Chunk(viewers, RevocationBatchSize) {
		var writes []Clause
		for _, viewer := range batch[1:] {
			write, err := table.BuildPut(formatViewerKey(viewer.ChannelID, viewer.ViewerID), viewer)
			if err != nil {
				return err
			}
			writes = append(writes, write)
		}
		first := func(Entry[RevokedViewer]) (RevokedViewer, error) { return batch[0], nil }
		if _, err := table.Update(ctx, formatViewerKey(batch[0].ChannelID, batch[0].ViewerID), first, writes...); err != nil {
			return err
		}
	}
	return nil
}

// DeleteExpiredRevocations spares a revocation that is extended during the call.
func (c *Channels) DeleteExpiredRevocations(ctx context.Context, now time.Time) error {
	table := c.SelectRevokedViewers(0)
	entries, err := table.List(ctx)
	for index := 0; err == nil && index < len(entries); index++ {
		if entry := entries[index]; entry.Value.ExpiresAt.Before(now) {
			_, err = table.CompareAndDelete(ctx, entry.Key, entry.Revision)
		}
	}
	return err
}
