package origin

import (
	"errors"
	"slices"
	"time"

	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
)

const (
	// maxWaitingMarkCount and maxMarkWaitDuration bound an encoder's cues that wait for a limit. A broadcast matters more than a flood of
	// its own cues, so further ones are dropped and counted.
	maxWaitingMarkCount = 32
	maxMarkWaitDuration = 50 * time.Second
	// spareCueStartCount is the part of the rate limit that waiting cues leave to the admin API.
	spareCueStartCount = 4
)

type waitingMark struct {
	packager.Mark
	arrivalTime time.Time
}

// addMark starts an encoder's cue, which has passed no control node. An encoder gets no refusal that it could retry, so the cue waits
// while a limit applies, and then starts at its own frame.
func (b *broadcast) addMark(entry uint64, received native.Mark, now time.Time) {
	b.hasMarks = true
	mark, isNew := b.packager.ReceiveMark(entry, received.Cue, received.DecodeTime)
	switch {
	case !isNew, len(b.waitingMarks) == 0 && b.tryMark(mark, now):
	case len(b.waitingMarks) < maxWaitingMarkCount:
		b.waitingMarks = append(b.waitingMarks, waitingMark{mark, now})
	default:
		b.service.metrics.droppedCueCount.Inc()
	}
}

// retryMarks follows each commit.
func (b *broadcast) retryMarks(now time.Time) {
	b.waitingMarks = slices.DeleteFunc(b.waitingMarks, func(mark waitingMark) bool {
		if b.packager.IsEnded() || now.Sub(mark.arrivalTime) > maxMarkWaitDuration {
			b.service.metrics.droppedCueCount.Inc()
			return true
		}
		return b.cueLimiters.starts.TokensAt(now) > spareCueStartCount && b.tryMark(mark.Mark, now)
	})
}

// tryMark reports false if the cue must wait, and true if it has been started or dropped.
func (b *broadcast) tryMark(mark packager.Mark, now time.Time) (isDecided bool) {
	if b.service.etcdSpace.CheckSpace() != nil || b.applyUsedCueIDs() != nil {
		return false
	}
	err := b.packager.CheckMark(mark)
	if err == nil {
		err = b.admitCueRevision(packager.CueStart, now)
	}
	if err == nil {
		err = b.packager.StartMark(mark)
	}
	if errors.Is(err, packager.ErrTooManyCues) {
		return false
	} else if err != nil {
		b.service.metrics.droppedCueCount.Inc()
	}
	return true
}
