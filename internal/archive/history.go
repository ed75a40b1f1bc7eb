package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"reflect"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
)

const (
	channelPrefix = "v1/channels/"
	// maxConcurrentReadCount bounds the roots that a listing reads at once.
	maxConcurrentReadCount = 16
)

// Channel is what the archive knows about a channel that has recordings. It outlasts the channel and the cluster.
type Channel struct {
	ID       uint64                     `json:"id,string"`
	Name     string                     `json:"name"`
	Settings metadata.RecordingSettings `json:"settings"`
}

func getChannelKey(channelID uint64) string { return fmt.Sprintf("%s%016x", channelPrefix, channelID) }

// ReadChannel returns the channel as it was last stored.
func (a *Archive) ReadChannel(ctx context.Context, channelID uint64) (channel Channel, err error) {
	data, _, err := a.store.Get(ctx, getChannelKey(channelID))
	if err == nil {
		err = json.Unmarshal(data, &channel)
	}
	return channel, err
}

// UpdateChannel replaces the stored channel, if there is one and it differs. It first schedules a review of every recording.
func (a *Archive) UpdateChannel(ctx context.Context, channel Channel) error {
	stored, err := a.ReadChannel(ctx, channel.ID)
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil || reflect.DeepEqual(stored, channel) {
		return err
	}
	const maxWriteCount = 32
	var group errgroup.Group
	group.SetLimit(maxWriteCount)
	for id, err := range a.ListBroadcasts(ctx, channel.ID, nil) {
		group.Go(func() error {
			if err != nil {
				return err
			}
			return a.ScheduleReview(ctx, Review{ID: id, DueSeconds: time.Now().Unix() + 1})
		})
	}
	data, err := json.Marshal(channel)
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	return a.store.Put(ctx, getChannelKey(channel.ID), data)
}

func (a *Archive) createChannel(ctx context.Context, channel Channel) error {
	data, err := json.Marshal(channel)
	if err != nil {
		return err
	}
	if _, err := a.store.CompareAndSwap(ctx, getChannelKey(channel.ID), "", data); !errors.Is(err, objectstore.ErrConflict) {
		return err
	}
	return nil
}

// ListChannelIDs returns the IDs above afterID of the channels that have recordings, in ascending order.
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

func getHistoryPrefix(channelID uint64) string { return fmt.Sprintf("v1/history/%016x/", channelID) }

// getHistoryKey returns the key of an empty object. Such keys sort from the newest broadcast to the oldest.
func (r *Recording) getHistoryKey() string {
	return fmt.Sprintf("%s%016x-%v", getHistoryPrefix(r.ID.ChannelID), math.MaxInt64-r.StartDate.UnixMicro(), r.ID.BroadcastID)
}

// register makes a recording that is about to be created appear in listings, and subject to retention.
func (r *Recording) register(ctx context.Context, channel Channel) error {
	r.ChannelName, channel.ID = channel.Name, r.ID.ChannelID
	var group errgroup.Group
	group.Go(func() error { return r.archive.createChannel(ctx, channel) })
	group.Go(func() error { return r.archive.store.Put(ctx, r.getHistoryKey()) })
	group.Go(func() error { return r.archive.ScheduleReview(ctx, Review{ID: r.ID}) })
	return group.Wait()
}

// historyEntry is a registration, whose recording may not exist, or may have been created by another one.
type historyEntry struct {
	key string
	id  RecordingID
}

func (a *Archive) listHistory(ctx context.Context, channelID uint64, afterKey string) iter.Seq2[historyEntry, error] {
	return func(yield func(historyEntry, error) bool) {
		prefix := getHistoryPrefix(channelID)
		for entry, err := range a.store.List(ctx, prefix, afterKey) {
			var invertedDate, broadcastID uint64
			if err != nil {
				yield(historyEntry{}, err)
			} else if _, err := fmt.Sscanf(entry.Key[len(prefix):], "%16x-%16x", &invertedDate, &broadcastID); err != nil {
				continue
			} else if !yield(historyEntry{entry.Key, RecordingID{channelID, media.TimelineID(broadcastID)}}, nil) {
				return
			}
		}
	}
}

// ListBroadcasts returns the IDs of a channel's recordings from the newest to the oldest, and reads none of them. After a crash, an
// ID can occur twice, or have no recording. It starts behind after, unless that is nil.
func (a *Archive) ListBroadcasts(ctx context.Context, channelID uint64, after *Recording) iter.Seq2[RecordingID, error] {
	return func(yield func(RecordingID, error) bool) {
		for entry, err := range a.listHistory(ctx, channelID, after.getListPosition()) {
			if !yield(entry.id, err) {
				return
			}
		}
	}
}

func (r *Recording) getListPosition() string {
	if r == nil {
		return ""
	}
	return r.getHistoryKey()
}

// ListRecordings returns each of a channel's recordings once, from the newest to the oldest. It starts behind after, unless that is nil.
func (a *Archive) ListRecordings(ctx context.Context, channelID uint64, after *Recording) iter.Seq2[*Recording, error] {
	return a.listRecordings(ctx, channelID, after.getListPosition())
}

// ListRecordingsBefore is ListRecordings for those that start before date.
func (a *Archive) ListRecordingsBefore(ctx context.Context, channelID uint64, date time.Time) iter.Seq2[*Recording, error] {
	return a.listRecordings(ctx, channelID, (&Recording{ID: RecordingID{channelID, math.MaxUint64}, Summary: Summary{StartDate: date}}).getHistoryKey())
}

// listRecordings reads in batches of growing size, because many callers need only the first few.
func (a *Archive) listRecordings(ctx context.Context, channelID uint64, afterKey string) iter.Seq2[*Recording, error] {
	return func(yield func(*Recording, error) bool) {
		batch, batchSize := []historyEntry(nil), 2
		flush := func() bool {
			recordings, err := a.readRegistered(ctx, batch)
			if err != nil {
				yield(nil, err)
				return false
			}
			batch, batchSize = nil, min(2*batchSize, maxConcurrentReadCount)
			for _, recording := range recordings {
				if recording != nil && !yield(recording, nil) {
					return false
				}
			}
			return true
		}
		for entry, err := range a.listHistory(ctx, channelID, afterKey) {
			if err != nil {
				yield(nil, err)
				return
			}
			if batch = append(batch, entry); len(batch) == batchSize && !flush() {
				return
			}
		}
		flush()
	}
}

// readRegistered returns nil for each entry that has not created a recording.
func (a *Archive) readRegistered(ctx context.Context, entries []historyEntry) ([]*Recording, error) {
	var group errgroup.Group
	recordings := make([]*Recording, len(entries))
	for index, entry := range entries {
		group.Go(func() error {
			recording, err := a.ReadRecording(ctx, entry.id)
			if err == nil && recording.getHistoryKey() == entry.key {
				recordings[index] = recording
			} else if !errors.Is(err, ErrNotFound) {
				return err
			}
			return nil
		})
	}
	return recordings, group.Wait()
}
