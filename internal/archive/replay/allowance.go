package replay

import (
	"time"

	"vaselka/internal/transport/httpserver"
)

const (
	// reservedTimeShare of the time between two ticks is never given to recordings.
	reservedTimeShare = 0.3
	// byteCost is the time that a byte is taken to cost, with its read from the archive. A part from memory costs about half of it.
	byteCost = time.Nanosecond
	// requestCost is the time that a request costs besides its body.
	requestCost = 32 * time.Microsecond
	// maxTimeBalance bounds the spare time that recordings can use at once, behind which live responses may queue. It bounds the debt of
	// a busy time too, so that recordings use the pauses between the bursts of a large channel.
	maxTimeBalance = 4 * time.Millisecond
	// expectedSize stands for the size of a response until that is known.
	expectedSize = 128 << 10
	// unknownSpareShare is assumed for a server that does not measure its spare time.
	unknownSpareShare = 0.5

	// Recordings fill the link up to maxLinkShare, which is below the 90% at which an edge lowers live viewers' bitrates. That share holds on
	// average over maxLinkDebt, which spans a keyframe's burst. Live responses may queue behind maxLinkBalance of the link's time.
	maxLinkShare   = 0.85
	maxLinkDebt    = 300 * time.Millisecond
	maxLinkBalance = 20 * time.Millisecond
)

// allowance decides how many bytes of recordings a worker can afford. It has no clock.
type allowance struct {
	// time is the spare time that is left. It pays for a response in advance, and again when the worker spends it, which allows for
	// the work on other goroutines.
	time time.Duration
	// linkSize is the bytes that the link has left. It pays for all output once that is sent.
	linkSize float64
	// startedCount and unsentSize cover the loads and the responses since the last update, whose cost that has not measured. An older
	// load waits for the archive, and must not hold up the others.
	startedCount, unsentSize int
	updatedAt                time.Time
	usage                    httpserver.Usage
}

// update adds what was left of the worker's time and of its link since the previous update.
func (a *allowance) update(now time.Time, usage httpserver.Usage, link httpserver.Link) {
	elapsed := now.Sub(a.updatedAt)
	spare := time.Duration(unknownSpareShare * float64(elapsed))
	if usage.IsSpareDurationKnown {
		spare = usage.SpareDuration - a.usage.SpareDuration
	}
	a.time = min(max(a.time+spare-time.Duration(reservedTimeShare*float64(elapsed)), min(a.time, -maxTimeBalance)), maxTimeBalance)
	const maxBitrate = 1e12 // It stands for an unknown rate.
	byteRate := maxLinkShare * min(link.PacingBitrate, maxBitrate) / 8
	a.linkSize += byteRate*elapsed.Seconds() - float64(usage.SentSize-a.usage.SentSize)
	a.linkSize = min(max(a.linkSize, -byteRate*maxLinkDebt.Seconds()), byteRate*maxLinkBalance.Seconds())
	if usage.IsOverloaded || link.IsCongested {
		a.time = min(a.time, 0)
	}
	a.updatedAt, a.usage, a.startedCount, a.unsentSize = now, usage, 0, 0
}

// startLoad reports whether another load may start.
func (a *allowance) startLoad() bool {
	loadingSize := a.startedCount * expectedSize
	if a.time <= time.Duration(loadingSize)*byteCost || a.linkSize <= float64(a.unsentSize+loadingSize) {
		return false
	}
	a.time, a.startedCount = a.time-requestCost, a.startedCount+1
	return true
}

// finishLoad replaces the estimate for a load by the size of its result.
func (a *allowance) finishLoad(size int) {
	a.time, a.startedCount, a.unsentSize = a.time-time.Duration(size)*byteCost, max(a.startedCount-1, 0), a.unsentSize+size
}
