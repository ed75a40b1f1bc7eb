package metadata

import (
	"context"
	"strconv"
	"time"
)

const (
	// deletedChannelRetention bounds the space that deleted channels take in etcd. A suspended one is kept without a limit.
	deletedChannelRetention       = 7 * 24 * time.Hour
	deletedChannelReclaimInterval = time.Hour
)

// DeletedChannel is what a channel was at its deletion. Its key is the channel's ID.
type DeletedChannel struct {
	Channel Channel `json:"channel"`
	// Name is empty unless HasState.
	Name string `json:"name,omitempty"`
	// DeletedAt is zero if only the ID and the suspension are known, from a backup.
	DeletedAt time.Time `json:"deleted_at,omitzero"`
	// IsOutdated reports that the ID has been used since, and leaves only it and the suspension in Channel. The next deletion replaces
	// this value, unless the fifth release makes it.
	IsOutdated bool `json:"outdated,omitempty"`
}

// HasState reports whether Channel is complete.
func (d DeletedChannel) HasState() bool { return !d.DeletedAt.IsZero() && !d.IsOutdated }

// buildOutdatedPuts returns the write, if any, that belongs in the transaction which uses the ID of deleted again.
func (c *Channels) buildOutdatedPuts(deleted DeletedChannel) ([]Clause, error) {
	if !deleted.HasState() {
		return nil, nil
	}
	channel := Channel{ID: deleted.Channel.ID, Settings: ChannelSettings{IsSuspended: deleted.Channel.Settings.IsSuspended}}
	write, err := c.deleted.BuildPut(formatChannelID(channel.ID), DeletedChannel{Channel: channel, DeletedAt: deleted.DeletedAt, IsOutdated: true})
	return []Clause{write}, err
}

func formatChannelID(id uint64) string { return strconv.FormatUint(id, 10) }

// GetDeleted returns the last deletion of a channel with the ID, or the zero value. The ID may be in use again.
func (c *Channels) GetDeleted(ctx context.Context, id uint64) (DeletedChannel, error) {
	entry, err := c.GetDeletedEntry(ctx, id)
	return entry.Value, err
}

// ListDeleted is GetDeleted for all IDs.
func (c *Channels) ListDeleted(ctx context.Context) (map[uint64]DeletedChannel, error) {
	entries, err := c.ListDeletedEntries(ctx)
	deleted := make(map[uint64]DeletedChannel, len(entries))
	for _, entry := range entries {
		deleted[entry.Value.Channel.ID] = entry.Value
	}
	return deleted, err
}

// RestoreSuspendedIDs records that the channels with ids were suspended at their deletion, unless etcd knows of a deletion.
func (c *Channels) RestoreSuspendedIDs(ctx context.Context, ids []uint64) (err error) {
	for index := 0; err == nil && index < len(ids); index++ {
		channel := Channel{ID: ids[index], Settings: ChannelSettings{IsSuspended: true}}
		_, _, err = c.deleted.CompareAndSwap(ctx, formatChannelID(channel.ID), 0, DeletedChannel{Channel: channel})
	}
	return err
}

// ReclaimDeleted removes the deleted channels that have outlasted their retention by getTime, until ctx ends. The floor keeps the time of the last.
func (c *Channels) ReclaimDeleted(ctx context.Context, getTime func() time.Time) {
	c.runDeletedReclaimer(ctx, deletedChannelReclaimInterval, getTime)
}

func (c *Channels) runDeletedReclaimer(ctx context.Context, interval time.Duration, getTime func() time.Time) {
	isUnused := func(deleted DeletedChannel) bool {
		return !deleted.Channel.Settings.IsSuspended && getTime().Sub(deleted.DeletedAt) > deletedChannelRetention
	}
	c.deleted.RunReclaimer(ctx, interval, isUnused, func(floor, deleted DeletedChannel) DeletedChannel {
		if deleted.DeletedAt.After(floor.DeletedAt) {
			floor.DeletedAt = deleted.DeletedAt
		}
		return floor
	})
}
