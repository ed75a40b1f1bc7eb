package restream

import (
	"slices"
	"time"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
)

const (
	// maxLag is how far an output may fall behind the live edge before it skips to the newest keyframe. A window keeps more.
	maxLag = 10 * time.Second
	// missingTimeout is how long an output waits for a record or a payload that later ones have overtaken.
	missingTimeout = 2 * time.Second
)

// cursor is the position of one connection in a channel's window, which is its only queue. It has no I/O and no clock.
type cursor struct {
	// rungName is empty for the highest rung.
	rungName string
	// start is that of a result of findStart.
	start media.Position
	// previous is the header of the record that was taken last, or nil.
	previous *media.Header
	// missingSince is zero unless the next record or its payload is awaited.
	missingSince time.Time
}

// step is what a cursor found. record is nil if the caller must wait for a change of the window.
type step struct {
	record    *media.Record
	rungIndex int
	// isMissing reports that the rung of record must be fetched, and has not been taken.
	isMissing bool
	// followsSkip reports that media before record was left out, and isLate that the target's lag was the cause.
	followsSkip, isLate bool
}

func findRung(ladder media.Ladder, name string) int {
	if name == "" {
		return max(len(ladder)-1, 0)
	}
	return ladder.FindNearestRung(name)
}

// selectRung returns the named rung or, while that has no media, the nearest lower or else higher one that has.
func selectRung(record *media.Record, name string) int {
	preferred := findRung(record.Ladder, name)
	for index := min(preferred, len(record.Parts)-1); index >= 0; index-- {
		if record.Parts[index].Size > 0 {
			return index
		}
	}
	if index := slices.IndexFunc(record.Parts, func(part media.RungPart) bool { return part.Size > 0 }); index >= 0 {
		return index
	}
	return preferred
}

// findStart returns the index of the newest record of the running broadcast at which a decoder can start, or -1.
func findStart(window fanout.Window, rungName string) int {
	for index, record := range slices.Backward(window) {
		if record.Kind == media.KindEnd {
			break
		}
		if record.Part == 0 && (record.Kind == media.KindGap || record.Parts[selectRung(record, rungName)].IsIndependent) {
			return index
		}
	}
	return -1
}

// measureLag returns the duration of the records after position.
func measureLag(window fanout.Window, position media.Position) time.Duration {
	var ticks int64
	for index := len(window) - 1; index >= 0 && position.IsBefore(window[index].Position); index-- {
		ticks += window[index].Duration
	}
	return media.TicksToDuration(ticks)
}

// advance takes the next record.
func (c *cursor) advance(window fanout.Window, now time.Time) (next step) {
	position := c.start
	if c.previous != nil {
		position = media.Position{Sequence: c.previous.Sequence, Part: c.previous.Part + 1}
	}
	index, _ := window.Search(position)
	if index == len(window) {
		return step{}
	}
	if measureLag(window, position) > maxLag {
		if start := findStart(window, c.rungName); start > index {
			index, next.followsSkip, next.isLate = start, true, true
		}
	}
	next.record, next.rungIndex = window[index], selectRung(window[index], c.rungName)
	expectedIndex := uint64(0)
	if c.previous != nil && next.record.Timeline == c.previous.Timeline {
		expectedIndex = c.previous.Index + 1
	}
	followsHole := c.previous != nil && !next.followsSkip && next.record.Index != expectedIndex
	if next.isMissing = next.record.MissingRungs().Contains(next.rungIndex); next.isMissing || followsHole {
		if c.missingSince.IsZero() {
			c.missingSince = now
		}
		if isAwaited := now.Sub(c.missingSince) < missingTimeout; isAwaited && followsHole {
			return step{}
		} else if isAwaited {
			return next
		}
		next.followsSkip, next.isMissing = true, false
	}
	c.previous, c.missingSince = &next.record.Header, time.Time{}
	return next
}
