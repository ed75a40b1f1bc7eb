package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/media"
)

// maxConcurrentReadCount bounds the roots that a listing reads at once.
const maxConcurrentReadCount = 16

const historyPrefix = "v1/history/"

func getHistoryPrefix(channelID uint64) string {
	return fmt.Sprintf("%s%016x/", historyPrefix, channelID)
}

// formatHistoryKey returns the key of an empty object. Such keys sort from the latest date to the earliest.
func formatHistoryKey(id RecordingID, date time.Time) string {
	return fmt.Sprintf("%s%016x-%v", getHistoryPrefix(id.ChannelID), math.MaxInt64-date.UnixMicro(), id.BroadcastID)
}

// getHistoryKey returns the key by which the recording is found for a date.
func (r *Recording) getHistoryKey() string { return formatHistoryKey(r.ID, r.StartDate) }

// getOrderKey returns the key that gives the recording's position among the channel's broadcasts.
func (r *Recording) getOrderKey() string { return formatHistoryKey(r.ID, r.getOrderDate()) }

func (r *Recording) getOrderDate() time.Time {
	if r.orderDate.IsZero() {
		return r.StartDate
	}
	return r.orderDate
}

// register makes a recording that is about to be created appear in listings, and subject to retention.
func (r *Recording) register(ctx context.Context, channel Channel) error {
	r.ChannelName, channel.ID = channel.Name, r.ID.ChannelID
	var group errgroup.Group
	group.Go(func() error { return r.archive.createChannel(ctx, channel) })
	group.Go(func() error { return r.archive.store.Put(ctx, r.getHistoryKey()) })
	group.Go(func() error { return r.archive.ScheduleReview(ctx, Review{ID: r.ID}) })
	var orderDate time.Time
	group.Go(func() (err error) {
		if orderDate, err = r.findOrderDate(ctx); err != nil || orderDate.IsZero() {
			return err
		}
		return r.archive.store.Put(ctx, formatHistoryKey(r.ID, orderDate))
	})
	err := group.Wait()
	r.orderDate = orderDate
	return err
}

// findOrderDate returns a date that lists a new recording in the order of the media sequence numbers, or zero if its StartDate does that.
func (r *Recording) findOrderDate(ctx context.Context) (time.Time, error) {
	var previous, following *Recording
	for other, err := range r.archive.ListRecordings(ctx, r.ID.ChannelID, nil) {
		if errors.Is(err, ErrDamaged) || err == nil && other.IsSummaryLost() {
			continue
		} else if err != nil {
			return time.Time{}, err
		}
		if other.GetEndSequence() < r.GetEndSequence() {
			previous = other
			break
		} else if !r.precedes(other) {
			break
		}
		following = other
	}
	date := r.StartDate
	if previous != nil {
		if previousDate := selectLater(previous.getOrderDate(), previous.EndDate); !date.After(previousDate) {
			date = previousDate.Add(time.Millisecond)
		}
	}
	if following != nil && !date.Before(following.getOrderDate()) {
		date = following.getOrderDate().Add(-time.Microsecond)
	}
	if date.Equal(r.StartDate) {
		return time.Time{}, nil
	}
	return date, nil
}

// precedes reports whether a new recording was broadcast before other. A channel that adopts an ID numbers its media anew, so lower
// numbers do not count if r plausibly started after other had ended.
func (r *Recording) precedes(other *Recording) bool {
	now := r.archive.clock.getLatestTime()
	isAhead := !now.IsZero() && r.StartDate.Sub(now) > MaxClockError
	return r.GetEndSequence() < other.GetEndSequence() && (r.StartDate.Before(other.GetAppendTime()) || isAhead)
}

// historyEntry is a registration, whose recording may not exist, or may have been created by another one.
type historyEntry struct {
	key  string
	id   RecordingID
	date time.Time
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
			} else if !yield(historyEntry{entry.Key, RecordingID{channelID, media.TimelineID(broadcastID)}, time.UnixMicro(math.MaxInt64 - int64(invertedDate)).UTC()}, nil) {
				return
			}
		}
	}
}

// ListRecordings returns each of a channel's recordings once, from the newest to the oldest. It starts behind after, unless that is nil.
// Any error but a DamagedRecordingError is the last element.
func (a *Archive) ListRecordings(ctx context.Context, channelID uint64, after *Recording) iter.Seq2[*Recording, error] {
	afterKey := ""
	if after != nil {
		afterKey = after.getOrderKey()
	}
	return a.listRecordings(ctx, channelID, afterKey, (*Recording).getOrderKey)
}

// ListRecordingsBetween is ListRecordings, in the order of the dates, for those that overlap [startDate, endDate). A zero date is no limit.
func (a *Archive) ListRecordingsBetween(ctx context.Context, channelID uint64, startDate, endDate time.Time) iter.Seq2[*Recording, error] {
	afterKey := ""
	if !endDate.IsZero() {
		afterKey = formatHistoryKey(RecordingID{channelID, math.MaxUint64}, endDate)
	}
	return func(yield func(*Recording, error) bool) {
		for recording, err := range a.listRecordings(ctx, channelID, afterKey, (*Recording).getHistoryKey) {
			if err != nil || recording.EndDate.After(startDate) {
				if !yield(recording, err) {
					return
				}
			} else if recording.orderDate.IsZero() { // It follows its predecessors, so the remaining ones end earlier still.
				return
			}
		}
	}
}

// FindLatestRecording returns a channel's newest recording that is not deleted, or ErrNotFound.
func (a *Archive) FindLatestRecording(ctx context.Context, channelID uint64) (*Recording, error) {
	for recording, err := range a.ListRecordings(ctx, channelID, nil) {
		if err != nil || !recording.IsDeleted {
			return recording, err
		}
	}
	return nil, fmt.Errorf("channel %016x has no recording: %w", channelID, ErrNotFound)
}

// listRecordings returns each recording at the key that getKey gives it. It reads in batches of growing size, because many callers
// need only the first few.
func (a *Archive) listRecordings(ctx context.Context, channelID uint64, afterKey string, getKey func(*Recording) string) iter.Seq2[*Recording, error] {
	return func(yield func(*Recording, error) bool) {
		batch, batchSize, isReported := []historyEntry(nil), 1, map[RecordingID]bool{}
		flush := func() bool {
			recordings, errs := a.readRecordings(ctx, batch)
			for index, entry := range batch {
				switch err := errs[index]; {
				case err == nil:
					if getKey(recordings[index]) == entry.key && !yield(recordings[index], nil) {
						return false
					}
				case errors.Is(err, ErrDamaged):
					if !isReported[entry.id] && !yield(nil, err) {
						return false
					}
					isReported[entry.id] = true
				case !errors.Is(err, ErrNotFound):
					yield(nil, err)
					return false
				}
			}
			batch, batchSize = nil, min(2*batchSize, maxConcurrentReadCount)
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

func (a *Archive) readRecordings(ctx context.Context, entries []historyEntry) ([]*Recording, []error) {
	var reads sync.WaitGroup
	recordings, errs := make([]*Recording, len(entries)), make([]error, len(entries))
	for index, entry := range entries {
		reads.Go(func() { recordings[index], errs[index] = a.ReadRecording(ctx, entry.id) })
	}
	reads.Wait()
	return recordings, errs
}
