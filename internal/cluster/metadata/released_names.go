package metadata

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

// A playback token without a channel ID has only a name. Each deletion therefore records its name, and a later channel of that name
// gets NameReleaseSeconds. See journal/bugs/security-601-token-without-a-channel-id.md.

// releasedNameRetention exceeds the lifetime of a token that names a viewer, and bounds the space that the names take in etcd.
const releasedNameRetention = 31 * 24 * time.Hour

const releasedNamePageSize = 20_000

// ReleasedName describes the last deletion of a channel. Its key is the channel's name.
type ReleasedName struct {
	ChannelID       uint64 `json:"id,string"`
	DeletionSeconds int64  `json:"deleted"`
	// EarlierSeconds is that channel's NameReleaseSeconds.
	EarlierSeconds int64 `json:"earlier,omitempty"`
}

// markReuse returns channel, which takes the name, with its NameReleaseSeconds. r may be the zero value.
func (r ReleasedName) markReuse(channel Channel) Channel {
	channel.NameReleaseSeconds = max(channel.NameReleaseSeconds, r.EarlierSeconds)
	if r.ChannelID != channel.ID {
		channel.NameReleaseSeconds = max(channel.NameReleaseSeconds, r.DeletionSeconds)
	}
	return channel
}

// Merge returns what r, which may be the zero value, and other say about one name.
func (r ReleasedName) Merge(other ReleasedName) ReleasedName {
	if other.DeletionSeconds > r.DeletionSeconds {
		r, other = other, r
	}
	r.EarlierSeconds = other.markReuse(Channel{ID: r.ChannelID, NameReleaseSeconds: r.EarlierSeconds}).NameReleaseSeconds
	return r
}

// ListReleasedNames reads the names in pages, so that their number does not decide whether a request times out.
func (c *Channels) ListReleasedNames(ctx context.Context) (map[string]Entry[ReleasedName], error) {
	names, request := map[string]Entry[ReleasedName]{}, c.releasedNames.buildListRequest()
	for request.Limit = releasedNamePageSize; ; {
		response, err := c.client.readRange(ctx, request)
		if err != nil {
			return nil, err
		}
		entries, err := c.releasedNames.decodeEntries(response)
		for _, entry := range entries {
			names[entry.Key] = entry
		}
		if err != nil || !response.More {
			return names, err
		}
		request = &etcdserverpb.RangeRequest{Key: slices.Concat(response.Kvs[len(response.Kvs)-1].Key, []byte{0}), RangeEnd: request.RangeEnd, Limit: request.Limit}
	}
}

// restoreReleasedNames merges names into etcd, which has had the entries listed.
func (c *Channels) restoreReleasedNames(ctx context.Context, names map[string]ReleasedName, listed map[string]Entry[ReleasedName]) error {
	var entries []Entry[ReleasedName]
	for _, name := range slices.Sorted(maps.Keys(names)) {
		entries = append(entries, Entry[ReleasedName]{Key: name, Value: listed[name].Value, Revision: listed[name].Revision})
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(restoreConcurrency)
	for batch := range slices.Chunk(entries, maxOperationCount) {
		group.Go(func() error {
			for len(batch) > 0 {
				var swaps []*Swap[ReleasedName]
				for _, entry := range batch {
					if merged := entry.Value.Merge(names[entry.Key]); merged != entry.Value {
						swaps = append(swaps, &Swap[ReleasedName]{Key: entry.Key, ExpectedRevision: entry.Revision, Value: merged})
					}
				}
				c.releasedNames.CompareAndSwapAll(ctx, swaps)
				batch = nil
				for _, swap := range swaps {
					if batch = append(batch, swap.Current); swap.Err != nil {
						return swap.Err
					}
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// ReclaimReleasedNames removes the names that have outlasted releasedNameRetention by getTime, until ctx ends.
func (c *Channels) ReclaimReleasedNames(ctx context.Context, getTime func() time.Time) {
	c.runNameReclaimer(ctx, deletedChannelReclaimInterval, getTime)
}

func (c *Channels) runNameReclaimer(ctx context.Context, interval time.Duration, getTime func() time.Time) {
	isUnused := func(name ReleasedName) bool {
		return getTime().Sub(time.Unix(name.DeletionSeconds, 0)) > releasedNameRetention
	}
	c.releasedNames.RunReclaimer(ctx, interval, isUnused, func(floor, _ ReleasedName) ReleasedName { return floor })
}

// FindNameRelease returns the cached NameReleaseSeconds of a channel. It is not known for a name that a stale cache lacks.
func (c Catalog) FindNameRelease(name string) (releaseSeconds int64, isKnown bool) {
	entry := c.Cached(name)
	return entry.Value.NameReleaseSeconds, entry.Exists() || c.IsCurrent()
}
