package replay

import (
	"time"

	"vaselka/internal/transport/httpserver"
)

const (
	// reservedTimeShare of a worker's time and reservedLinkShare of its link are never given to recordings. A response is paid in advance
	// and again when its cost is measured, so recordings get about half of the rest (journal/replay.md).
	reservedTimeShare = 0.3
	reservedLinkShare = 0.1
	// byteCost is the time that a byte is taken to cost, with its read from the archive. A part from memory costs about half of it.
	byteCost = time.Nanosecond
	// requestCost is the cost of a request besides its body, in bytes.
	requestCost = 32 << 10
	// maxBurstDuration bounds the spare time, or time on the link, that recordings can use at once. Live responses may queue behind that.
	maxBurstDuration = 4 * time.Millisecond
	maxLinkBurst     = 50 * time.Millisecond
	// unknownSpareShare is assumed for a server that does not measure its spare time.
	unknownSpareShare = 0.5
)

// allowance counts the bytes of recordings that a worker can afford. It has no clock.
type allowance struct {
	// size is negative after a response that was larger than it.
	size      float64
	updatedAt time.Time
	usage     httpserver.Usage
}

// update adds what was left of the worker's time and of its link since the previous update, whichever is less.
// The debt of a busy time is bounded, so recordings use the pauses between the bursts of a large channel.
func (a *allowance) update(now time.Time, usage httpserver.Usage, link httpserver.Link) {
	elapsed := float64(now.Sub(a.updatedAt))
	spare := unknownSpareShare * elapsed
	if usage.IsSpareDurationKnown {
		spare = float64(usage.SpareDuration - a.usage.SpareDuration)
	}
	linkRate := link.PacingBitrate / 8 / float64(time.Second)
	gain := min((spare-reservedTimeShare*elapsed)/float64(byteCost), (1-reservedLinkShare)*linkRate*elapsed-float64(usage.SentSize-a.usage.SentSize))
	limit := min(float64(maxBurstDuration/byteCost), linkRate*float64(maxLinkBurst))
	if a.size = min(max(a.size+gain, min(a.size, -limit)), limit); usage.IsOverloaded || link.IsCongested {
		a.size = min(a.size, 0)
	}
	a.updatedAt, a.usage = now, usage
}
