package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
)

const (
	channelPrefix = "v1/channels/"
	// checksumPrefix starts a stored channel or hour of replay usage, unless an earlier release wrote it. The checksum covers the members that follow its own.
	checksumPrefix = `{"checksum":"`
)

// Channel is what the archive knows about a channel that has recordings or a retention of its own. It outlasts the channel and the cluster.
type Channel struct {
	ID        uint64                      `json:"id,string"`
	Name      string                      `json:"name"`
	Settings  metadata.RecordingSettings  `json:"settings"`
	Revisions metadata.RetentionRevisions `json:"revisions,omitzero"`
	// Labels are stored with each recording, and not with the channel.
	Labels          metadata.Labels          `json:"-"`
	BroadcastLabels metadata.BroadcastLabels `json:"-"`
}

// DescribeChannel returns etcd's copy of a channel.
func DescribeChannel(entry metadata.Entry[metadata.Channel]) Channel {
	return Channel{
		ID: entry.Value.ID, Name: entry.Key, Settings: entry.Value.Settings.RecordingSettings, Revisions: entry.Value.RetentionRevisions,
		Labels: entry.Value.Settings.Labels, BroadcastLabels: entry.Value.BroadcastLabels,
	}
}

// MergeStored returns c, which is etcd's copy, with the settings that apply given the archive's. A setting deletes more than the stored
// one only if its revision is higher.
func (c Channel) MergeStored(stored Channel) Channel {
	own, other := c.Settings, stored.Settings
	mergeSetting(&c.Settings.RetentionSeconds, &c.Revisions.Retention, other.RetentionSeconds, stored.Revisions.Retention,
		own.GetRetention() > other.GetRetention())
	mergeSetting(&c.Settings.ThinningSeconds, &c.Revisions.Thinning, other.ThinningSeconds, stored.Revisions.Thinning,
		other.ThinningSeconds != 0 && (own.ThinningSeconds == 0 || own.ThinningSeconds > other.ThinningSeconds))
	mergeSetting(&c.Settings.ThinnedRung, &c.Revisions.ThinnedRung, other.ThinnedRung, stored.Revisions.ThinnedRung, false)
	return c
}

// mergeSetting takes keepsMore, which reports that value keeps more media than storedValue.
func mergeSetting[T any](value *T, revision *uint64, storedValue T, storedRevision uint64, keepsMore bool) {
	switch {
	case *revision > storedRevision:
	case keepsMore:
		*revision = storedRevision + 1
	default:
		*value, *revision = storedValue, storedRevision
	}
}

// keepLaterSettings returns c with each setting of stored whose revision is at least as high.
func (c Channel) keepLaterSettings(stored Channel) Channel {
	mergeSetting(&c.Settings.RetentionSeconds, &c.Revisions.Retention, stored.Settings.RetentionSeconds, stored.Revisions.Retention, false)
	mergeSetting(&c.Settings.ThinningSeconds, &c.Revisions.Thinning, stored.Settings.ThinningSeconds, stored.Revisions.Thinning, false)
	mergeSetting(&c.Settings.ThinnedRung, &c.Revisions.ThinnedRung, stored.Settings.ThinnedRung, stored.Revisions.ThinnedRung, false)
	return c
}

func getChannelKey(channelID uint64) string { return fmt.Sprintf("%s%016x", channelPrefix, channelID) }

func prependChecksum(members []byte) []byte {
	return fmt.Appendf(nil, `%s%08x",%s`, checksumPrefix, media.Checksum(members), members)
}

// encodeJSON takes a struct that has at least one member, and no field that can fail.
func encodeJSON(value any) []byte {
	data, _ := json.Marshal(value)
	return prependChecksum(data[1:])
}

func decodeJSON[T any](data []byte) (value T, err error) {
	if _, members, _ := bytes.Cut(data, []byte(",")); bytes.HasPrefix(data, []byte(checksumPrefix)) && !bytes.Equal(data, prependChecksum(members)) {
		return value, fmt.Errorf("%w: its checksum does not match", ErrDamaged)
	}
	if err := json.Unmarshal(data, &value); err != nil {
		return *new(T), fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return value, nil
}

// ReadChannel returns the channel as it was last stored.
func (a *Archive) ReadChannel(ctx context.Context, channelID uint64) (Channel, error) {
	channel, _, err := a.readChannel(ctx, channelID)
	return channel, err
}

// readChannel also returns the version of a damaged object.
func (a *Archive) readChannel(ctx context.Context, channelID uint64) (Channel, objectstore.Version, error) {
	data, version, err := a.store.Get(ctx, getChannelKey(channelID))
	if err != nil {
		return Channel{}, "", err
	}
	channel, err := decodeJSON[Channel](data)
	if err != nil {
		err = fmt.Errorf("%s: %w", getChannelKey(channelID), err)
	}
	return channel, version, err
}

// UpdateChannel stores what is new in etcd's copy of a channel, and returns the result of MergeStored. Before a change, it schedules a
// review of every recording. A channel whose retention never changed is first stored with its first recording.
func (a *Archive) UpdateChannel(ctx context.Context, channel Channel) (Channel, error) {
	for {
		stored, version, err := a.readChannel(ctx, channel.ID)
		next := channel
		switch {
		case err == nil:
			if next = channel.keepLaterSettings(stored); bytes.Equal(encodeJSON(next), encodeJSON(stored)) {
				return channel.MergeStored(stored), nil
			}
		case errors.Is(err, ErrNotFound):
			if channel.Revisions == (metadata.RetentionRevisions{}) {
				return channel, nil
			}
		case !errors.Is(err, ErrDamaged):
			return Channel{}, err
		}
		if err := a.scheduleChannelReviews(ctx, channel.ID); err != nil {
			return Channel{}, err
		}
		if _, err = a.store.CompareAndSwap(ctx, getChannelKey(channel.ID), version, encodeJSON(next)); !errors.Is(err, objectstore.ErrConflict) {
			return channel.MergeStored(next), err
		}
	}
}

func (a *Archive) scheduleChannelReviews(ctx context.Context, channelID uint64) error {
	const maxWriteCount = 32
	var group errgroup.Group
	group.SetLimit(maxWriteCount)
	for entry, err := range a.listHistory(ctx, channelID, "") {
		group.Go(func() error {
			if err != nil {
				return err
			}
			return a.ScheduleReview(ctx, Review{ID: entry.id, DueSeconds: time.Now().Unix() + 1})
		})
	}
	return group.Wait()
}

// createChannel reads first, because some stores limit the rate of writes to a key, refused ones included.
func (a *Archive) createChannel(ctx context.Context, channel Channel) error {
	if _, _, err := a.store.Get(ctx, getChannelKey(channel.ID)); !errors.Is(err, ErrNotFound) {
		return err
	}
	if _, err := a.store.CompareAndSwap(ctx, getChannelKey(channel.ID), "", encodeJSON(channel)); !errors.Is(err, objectstore.ErrConflict) {
		return err
	}
	return nil
}

// ListChannelIDs returns the IDs above afterID of the stored channels, in ascending order.
func (a *Archive) ListChannelIDs(ctx context.Context, afterID uint64) iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		for entry, err := range a.store.List(ctx, channelPrefix, getChannelKey(afterID)) {
			if err != nil {
				yield(0, err)
			} else if id, err := strconv.ParseUint(entry.Key[len(channelPrefix):], 16, 64); err == nil && !yield(id, nil) {
				return
			}
		}
	}
}
