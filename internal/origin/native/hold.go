package native

import (
	"time"

	"vaselka/internal/media"
)

// MaxHoldDuration bounds the time for which a Publisher holds a batch, if its source stalls within a part.
const MaxHoldDuration = media.PartTarget + 50*time.Millisecond

// frameHold keeps the frames that cannot complete a part at the Publisher, so that the writer wakes once per record.
// See journal/channel-cost.md.
type frameHold struct {
	// startTime and endTime are the decode times of the next part. They are equal while nothing may be held.
	startTime, endTime int64
	// timer runs while isHolding.
	timer     *time.Timer
	isHolding bool
}

func (h *frameHold) canHold(batch *Batch) bool {
	for index := range batch.Frames {
		frame := &batch.Frames[index]
		isWithinPart := frame.DecodeTime >= h.startTime && frame.DecodeTime+2*int64(frame.Duration) <= h.endTime
		if frame.FollowsLoss || frame.Track != media.AudioTrack && (!isWithinPart || frame.IsKeyframe && frame.DecodeTime != h.startTime) {
			return false
		}
	}
	return h.endTime > h.startTime && len(batch.Marks) == 0
}

// holdOrSend takes the batch that has just joined the backlog. The caller holds the mutex.
func (p *Publisher) holdOrSend(batch *Batch) {
	switch h := &p.hold; {
	case !h.canHold(batch):
		p.endHold()
	case h.isHolding:
	case h.timer == nil:
		h.isHolding, h.timer = true, time.AfterFunc(MaxHoldDuration, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.endHold()
		})
	default:
		h.isHolding = true
		h.timer.Reset(MaxHoldDuration)
	}
}

// endHold sends every batch at once until the next acknowledgement. The caller holds the mutex.
func (p *Publisher) endHold() {
	if p.hold.isHolding {
		p.hold.timer.Stop()
	}
	p.hold = frameHold{timer: p.hold.timer}
	p.sendUnsent()
}
