package wire

import (
	"time"

	"vaselka/internal/transport/wait"
)

const (
	// missedHeartbeatCount intervals without a write come close to a peer's silence timeout.
	missedHeartbeatCount = 4
	// minAlignedDelay is that of the heartbeats which wait.Align delays by at most a tenth.
	minAlignedDelay = 10 * wait.AlignmentInterval
	// maxReactionDelay is how long after such a silence the end of a connection may still be the peer's reaction to it.
	maxReactionDelay = 2 * time.Second
)

// heartbeatHistory shows whether this end has been silent, as when its process was paused.
type heartbeatHistory struct {
	// writeTime is that of the last write or of the close, and maxSilence the time after it in which a write is expected, or 0.
	writeTime  time.Time
	maxSilence time.Duration
	// lateWriteTime is the last writeTime that exceeded maxSilence.
	lateWriteTime time.Time
}

func (h *heartbeatHistory) isOverdue(now time.Time) bool {
	return h.maxSilence > 0 && now.Sub(h.writeTime) >= h.maxSilence
}

func (h *heartbeatHistory) recordWrite(now time.Time, maxSilence time.Duration) {
	if h.isOverdue(now) {
		h.lateWriteTime = now
	}
	h.writeTime, h.maxSilence = now, maxSilence
}

// HasMissedHeartbeats reports whether this end has given its peer a reason to time out, just now or just before the close.
func (c *Conn) HasMissedHeartbeats() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h := &c.heartbeats
	return h.isOverdue(time.Now()) || !h.lateWriteTime.IsZero() && h.writeTime.Sub(h.lateWriteTime) < maxReactionDelay
}

// SetHeartbeatInterval changes a nonzero Options.HeartbeatInterval, from the next write on. It is safe for concurrent use.
func (c *Conn) SetHeartbeatInterval(interval time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.options.HeartbeatInterval = interval
}

// WriteBeforeSilence is Queue and Flush, and postpones the heartbeat that follows the message by extension. The receiver must
// answer that with ExtendNextSilence.
func (c *Conn) WriteBeforeSilence(extension time.Duration, messageType MessageType, body []byte) error {
	c.mutex.Lock()
	err := c.queueLocked(0, messageType, [][]byte{body})
	c.heartbeatExtension = extension
	c.mutex.Unlock()
	c.Flush()
	return err
}

// ExtendNextSilence adds extension to the timeout of the next wait for a byte, and omits it from TakeLongestSilence. It has the
// conditions of SetSilenceTimeout.
func (c *Conn) ExtendNextSilence(extension time.Duration) { c.transport.silenceExtension = extension }

// restartHeartbeatTimer requires the mutex.
func (c *Conn) restartHeartbeatTimer(extension time.Duration) {
	if interval := c.options.HeartbeatInterval; interval > 0 {
		// The runtime wakes a thread at a timer's time even if that has been postponed since.
		if delay := interval + extension; delay >= minAlignedDelay {
			c.heartbeatTimer.Reset(wait.Align(delay))
		} else {
			c.heartbeatTimer.Reset(delay)
		}
		c.heartbeats.recordWrite(time.Now(), missedHeartbeatCount*interval+extension)
	}
}
