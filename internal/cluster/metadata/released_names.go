package metadata

import (
	"context"
	"time"
)

// A playback token without a channel ID has only a name. Each deletion therefore records its name, and a later channel of that name
// gets NameReleaseSeconds. See journal/bugs/security-601-token-without-a-channel-id.md.

// releasedNameRetention exceeds the lifetime of a token that names a viewer, and bounds the space that the names take in etcd.
const releasedNameRetention = 31 * 24 * time.Hour

// releasedName describes the last deletion of a channel. Its key is the channel's name.
type releasedName struct {
	ChannelID       uint64 `json:"id,string"`
	DeletionSeconds int64  `json:"deleted"`
	// EarlierSeconds is that channel's NameReleaseSeconds.
	EarlierSeconds int64 `json:"earlier,omitempty"`
}

// markReuse returns channel, which takes the name, with its NameReleaseSeconds. r may be the zero value.
func (r releasedName) markReuse(channel Channel) Channel {
	channel.NameReleaseSeconds = max(channel.NameReleaseSeconds, r.EarlierSeconds)
	if r.ChannelID != channel.ID {
		channel.NameReleaseSeconds = max(channel.NameReleaseSeconds, r.DeletionSeconds)
	}
	return channel
}

func (c *Channels) listReleasedNames(ctx context.Context) (map[string]releasedName, error) {
	entries, err := c.releasedNames.List(ctx)
	names := make(map[string]releasedName, len(entries))
	for _, entry := range entries {
		names[entry.Key] = entry.Value
	}
	return names, err
}

// ReclaimReleasedNames removes the names that have outlasted releasedNameRetention by getTime, until ctx ends.
func (c *Channels) ReclaimReleasedNames(ctx context.Context, getTime func() time.Time) {
	isUnused := func(name releasedName) bool {
		return getTime().Sub(time.Unix(name.DeletionSeconds, 0)) > releasedNameRetention
	}
	c.releasedNames.RunReclaimer(ctx, deletedChannelReclaimInterval, isUnused, func(floor, _ releasedName) releasedName { return floor })
}

// FindNameRelease returns the cached NameReleaseSeconds of a channel. It is not known for a name that a stale cache lacks.
func (c Catalog) FindNameRelease(name string) (releaseSeconds int64, isKnown bool) {
	entry := c.Cached(name)
	return entry.Value.NameReleaseSeconds, entry.Exists() || c.IsCurrent()
}
