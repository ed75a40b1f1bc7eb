package native

import (
	"time"

	"vaselka/internal/media"
)

// MaxHoldDuration bounds the time for which a Publisher holds a batch, if its source stalls within a part.
const MaxHoldDuration = media.PartTarget + 50*time.Millisecond

const (
	// maxFastLinkDelay is the time from a part's last frame to its acknowledgement, less the CommitDelay, that shows a short and fast
	// link. On a host's usual uplink, a part that is sent at once would arrive up to its own duration later.
	maxFastLinkDelay = 5 * time.Millisecond
	// fastLinkDuration is how long that evidence lasts.
	fastLinkDuration = 5 * time.Second
)

// frameHold keeps the frames that cannot complete a part at the Publisher, so that the writer wakes once per record.
// See journal/channel-cost.md.
type frameHold struct {
	// startTime and endTime are the decode times of the next part. They are equal while nothing may be held.
	startTime, endTime int64
	// timer runs while isHolding.
	timer     *time.Timer
	isHolding bool
	// fastLinkTime is the last acknowledgement within maxFastLinkDelay.
	fastLinkTime time.Time
}

// start takes the time at which the acknowledged part's last batch was written, or zero. An adapter's link is within the cluster.
func (h *frameHold) start(acknowledgement *Acknowledgement, writeTime, now time.Time, isAdapter bool) {
	if isAdapter || now.Sub(writeTime)-acknowledgement.CommitDelay < maxFastLinkDelay {
		h.fastLinkTime = now
	}
	if h.startTime, h.endTime = acknowledgement.EndTime, acknowledgement.EndTime; !acknowledgement.IsUrgent || now.Sub(h.fastLinkTime) < fastLinkDuration {
		h.endTime += acknowledgement.HoldDuration
	}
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
	p.hold.endTime, p.hold.isHolding = p.hold.startTime, false
	p.sendUnsent()
}
