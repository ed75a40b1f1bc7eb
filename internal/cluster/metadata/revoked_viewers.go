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
	// The limits bound the memory of routers and edges. Concurrent revocations in different channels can exceed the second by one each.
	maxChannelRevocationCount = 10_000
	maxClusterRevocationCount = 100_000
	// revocationBatchSize is within etcd's limit on the operations of a transaction.
	revocationBatchSize = 100
)

// ErrTooManyRevocations is wrapped by the error of RevokeViewer at a limit.
var ErrTooManyRevocations = errors.New("too many revoked viewers")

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

// IsViewerRevoked reports whether the cache has a revocation for the channel that has the name.
func (c Catalog) IsViewerRevoked(name, viewerID string) bool {
	entry := c.Cached(name).Value
	return entry.RevocationID != 0 && c.Cached(revokedViewersPrefix+formatViewerKey(entry.ID, viewerID)).Exists()
}

// selectRevokedViewers returns the table of a channel's revocations, or of all if channelID is 0. It has no cache.
func (c *Channels) selectRevokedViewers(channelID uint64) *Table[RevokedViewer] {
	name := "catalog/" + revokedViewersPrefix
	if channelID != 0 {
		name += formatViewerKey(channelID, "")
	}
	return NewTable[RevokedViewer](c.client, strings.TrimSuffix(name, "/"))
}

// RevokeViewer records a revocation for the named channel, or extends it. The error wraps ErrUnknownChannel unless that has viewer.ChannelID.
func (c *Channels) RevokeViewer(ctx context.Context, name string, viewer RevokedViewer) error {
	viewers := c.selectRevokedViewers(viewer.ChannelID)
	existing, err := viewers.Get(ctx, viewer.ViewerID)
	if err == nil && !existing.Exists() {
		err = errors.Join(viewers.checkKeyCount(ctx, "channel", maxChannelRevocationCount), c.selectRevokedViewers(0).checkKeyCount(ctx, "cluster", maxClusterRevocationCount))
	}
	if err != nil {
		return err
	}
	revocation, err := viewers.BuildPut(viewer.ViewerID, viewer)
	if err != nil {
		return err
	}
	_, err = c.updateWith(ctx, name, func(entry Entry[Channel]) (Channel, error) {
		if entry.Value.ID != viewer.ChannelID {
			return entry.Value, fmt.Errorf("%w %q", ErrUnknownChannel, name)
		}
		entry.Value.RevocationID = GenerateRevocationID()
		return entry.Value, nil
	}, func(channel Channel) ([]Clause, error) {
		// A watcher applies the writes in this order, so it has the revocation once it has the new RevocationID.
		catalogWrite, err := c.catalog.BuildPut(name, channel.buildCatalogEntry())
		return []Clause{revocation, catalogWrite}, err
	})
	return err
}

func (t *Table[T]) checkKeyCount(ctx context.Context, scopeName string, limit int64) error {
	request := t.buildListRequest()
	request.CountOnly = true
	response, err := t.client.readRange(ctx, request)
	if err == nil && response.Count >= limit {
		return fmt.Errorf("%w: the %s has %d, limit %d", ErrTooManyRevocations, scopeName, response.Count, limit)
	}
	return err
}

// IsViewerRevoked reads one revocation from etcd.
func (c *Channels) IsViewerRevoked(ctx context.Context, channelID uint64, viewerID string) (bool, error) {
	entry, err := c.selectRevokedViewers(channelID).Get(ctx, viewerID)
	return entry.Exists(), err
}

// ReadmitViewer removes the revocation that a viewer has at the start of the call, if any.
func (c *Channels) ReadmitViewer(ctx context.Context, channelID uint64, viewerID string) error {
	viewers := c.selectRevokedViewers(channelID)
	entry, err := viewers.Get(ctx, viewerID)
	if err == nil && entry.Exists() {
		_, err = viewers.CompareAndDelete(ctx, viewerID, entry.Revision)
	}
	return err
}

// ListRevokedViewers returns a channel's revocations in the order of their viewers' IDs, or those of all channels if channelID is 0.
func (c *Channels) ListRevokedViewers(ctx context.Context, channelID uint64) ([]RevokedViewer, error) {
	entries, err := c.selectRevokedViewers(channelID).List(ctx)
	viewers := make([]RevokedViewer, len(entries))
	for index, entry := range entries {
		viewers[index] = entry.Value
	}
	return viewers, err
}

// RestoreRevokedViewers writes the revocations of channels that Restore is about to create.
func (c *Channels) RestoreRevokedViewers(ctx context.Context, viewers []RevokedViewer) error {
	table := c.selectRevokedViewers(0)
	for batch := range slices.Chunk(viewers, revocationBatchSize) {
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
	table := c.selectRevokedViewers(0)
	entries, err := table.List(ctx)
	for index := 0; err == nil && index < len(entries); index++ {
		if entry := entries[index]; entry.Value.ExpiresAt.Before(now) {
			_, err = table.CompareAndDelete(ctx, entry.Key, entry.Revision)
		}
	}
	return err
}
