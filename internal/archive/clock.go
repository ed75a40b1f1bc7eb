package archive

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"vaselka/internal/media"
)

const (
	clockPrefix = "v1/clocks/"
	// MaxClockError is the difference between two wall clocks from which one of them counts as wrong.
	MaxClockError = time.Minute
)

// writerClock dates the changes of recordings. Capture dates cannot do that, because they are from the wall clock of one origin.
type writerClock struct{ lastReading atomic.Pointer[clockReading] }

// clockReading is a time of the store, and the local time of its arrival, of which only the monotonic part is used.
type clockReading struct{ storeTime, receivedAt time.Time }

// WithClock returns an archive in the same store that stores in each recording when it last grew.
func (a *Archive) WithClock() *Archive {
	copied := *a
	copied.clock = new(writerClock)
	return &copied
}

// getLatestTime returns the later of the local time and the store's, or zero for a nil clock.
func (c *writerClock) getLatestTime() time.Time {
	if c == nil {
		return time.Time{}
	}
	now := time.Now().UTC()
	if reading := c.lastReading.Load(); reading != nil {
		return selectLater(now, reading.storeTime.Add(time.Since(reading.receivedAt)))
	}
	return now
}

// ReadStoreTime returns the time of the store's clock, which is the date that it gives a new object.
func (a *Archive) ReadStoreTime(ctx context.Context, nodeName string) (time.Time, error) {
	key := clockPrefix + "node-" + nodeName
	if err := a.store.Put(ctx, key); err != nil {
		return time.Time{}, err
	}
	for entry, err := range a.store.List(ctx, clockPrefix, key[:len(key)-1]) {
		if err != nil {
			return time.Time{}, err
		} else if entry.Key == key {
			if a.clock != nil {
				a.clock.lastReading.Store(&clockReading{entry.ModifiedAt.UTC(), time.Now()})
			}
			return entry.ModifiedAt.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("the store does not list %s after its write", key)
}

// GetAppendTime returns when the recording last grew or was marked as interrupted. For one of an earlier release, it returns EndDate.
func (r *Recording) GetAppendTime() time.Time {
	if r.appendedAt.IsZero() {
		return r.EndDate
	}
	return r.appendedAt
}

// getRetentionStart returns a time that is not before the broadcast's true end, even if one clock is wrong or the recording lacks its last segments.
func (r *Recording) getRetentionStart() time.Time { return selectLater(r.EndDate, r.appendedAt) }

// CorrectAppendTime undoes the effect of an archiver's clock that was ahead, which would delay the expiry by as much.
func (r *Recording) CorrectAppendTime(ctx context.Context, storeTime time.Time) (*Recording, error) {
	return r.update(ctx, func(next *Recording) error {
		if next.appendedAt.Sub(storeTime) < MaxClockError {
			return errUnchanged
		}
		next.appendedAt = storeTime.Add(MaxClockError / 2)
		return nil
	})
}

// recordGrowth sets appendedAt if r has grown since previous. It adds to dateShift what the dates have skipped beyond the elapsed time.
func (r *Recording) recordGrowth(previous *Recording, now time.Time) {
	if now.IsZero() || r.GetEndSequence() <= previous.GetEndSequence() && !r.EndDate.After(previous.EndDate) {
		return
	}
	if r.appendedAt = now; previous.EndDate.IsZero() {
		return
	}
	advance := r.EndDate.Sub(previous.EndDate)
	shift := advance
	for _, segment := range r.root.segments {
		if segment.Number >= previous.GetEndNumber() && !segment.IsMissing {
			shift -= media.TicksToDuration(segment.Duration)
		}
	}
	if !previous.appendedAt.IsZero() {
		shift = min(shift, advance-now.Sub(previous.appendedAt))
	}
	if shift > time.Second {
		r.dateShift, r.shiftedEndNumber = r.getDateShift()+shift, r.GetEndNumber()
	}
}

// getDateShift returns by how much the dates overstate the age of the oldest segments, relative to EndDate.
func (r *Recording) getDateShift() time.Duration {
	if r.FirstNumber < r.shiftedEndNumber {
		return r.dateShift
	}
	return 0
}
