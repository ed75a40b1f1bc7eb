package wire

import (
	"cmp"
	"time"
)

const (
	// missedHeartbeatCount intervals without a write come close to a peer's silence timeout.
	missedHeartbeatCount = 4
	// maxReactionDelay is how long after such a silence the end of a connection may still be the peer's reaction to it.
	maxReactionDelay = 2 * time.Second
)

// heartbeatHistory shows whether this end has been silent, as when its process was paused.
type heartbeatHistory struct {
	// writeTime is that of the last write or of the close. interval is the heartbeat interval then, or 0.
	writeTime time.Time
	interval  time.Duration
	// lateWriteTime is the last writeTime that ended missedHeartbeatCount intervals without a write.
	lateWriteTime time.Time
}

func (h *heartbeatHistory) isOverdue(now time.Time) bool {
	return h.interval > 0 && now.Sub(h.writeTime) >= missedHeartbeatCount*h.interval
}

func (h *heartbeatHistory) recordWrite(now time.Time, interval time.Duration) {
	if h.isOverdue(now) {
		h.lateWriteTime = now
	}
	h.writeTime, h.interval = now, interval
}

// HasMissedHeartbeats reports whether this end has given its peer a reason to time out, just now or just before the close.
func (c *Conn) HasMissedHeartbeats() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h := &c.heartbeats
	return h.isOverdue(time.Now()) || !h.lateWriteTime.IsZero() && h.writeTime.Sub(h.lateWriteTime) < maxReactionDelay
}

func (c *Conn) getHeartbeatInterval() time.Duration {
	return cmp.Or(time.Duration(c.heartbeatInterval.Load()), c.options.HeartbeatInterval)
}
