package native

import (
	"sync"
	"time"

	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wire"
)

// queueDelayFactor is the longest silence of a live origin over its median queue delay.
const queueDelayFactor = 16

// notice tells an encoder that its origin lacks CPU time, so that a silence is no reason to leave.
type notice struct {
	// silenceTimeout is the least timeout that the encoder must apply. The origin's heartbeats slow down in proportion.
	silenceTimeout time.Duration
	// isPostponed reports that the origin holds the hello until it has the CPU time for the channel.
	isPostponed bool
}

func (n *notice) visitFields(f *codec.Fields) {
	f.Duration(1, &n.silenceTimeout, time.Millisecond)
	f.Bool(2, &n.isPostponed)
}

func (n notice) marshal() []byte { return codec.Marshal(nil, n.visitFields) }

func unmarshalNotice(body []byte) (decoded notice, err error) {
	_, err = codec.Unmarshal(body, decoded.visitFields)
	decoded.silenceTimeout = min(decoded.silenceTimeout, maxSilenceTimeout)
	return decoded, err
}

// noticeSender holds the timeouts that an origin needs for itself, and for the writer to which it forwards.
type noticeSender struct {
	mutex                                  sync.Mutex
	ownTimeout, writerTimeout, sentTimeout time.Duration
	isPostponed                            bool
}

// calculateSilenceTimeout returns minSilenceTimeout times a power of two, so that few changes need a notice.
func calculateSilenceTimeout(queueDelay time.Duration) time.Duration {
	timeout := minSilenceTimeout
	for timeout < queueDelayFactor*queueDelay && timeout < maxSilenceTimeout {
		timeout *= 2
	}
	return timeout
}

// calculateHeartbeatInterval returns the interval of an origin that has announced silenceTimeout, which may be 0.
func calculateHeartbeatInterval(silenceTimeout time.Duration) time.Duration {
	return writerHeartbeatInterval * max(silenceTimeout/minSilenceTimeout, 1)
}

// AnnounceQueueDelay adapts the encoder's silence timeout to the time that work waits at this origin.
func (c *EncoderConn) AnnounceQueueDelay(queueDelay time.Duration) {
	c.notices.mutex.Lock()
	defer c.notices.mutex.Unlock()
	c.notices.ownTimeout = calculateSilenceTimeout(queueDelay)
	c.sendNotice(false)
}

// Postpone tells the encoder to keep waiting for its acceptance, for which it has just waited for elapsed. The caller must
// repeat it within acceptanceTimeout.
func (c *EncoderConn) Postpone(elapsed time.Duration) {
	if !c.Hello.Date.IsZero() {
		c.Hello.Date = c.Hello.Date.Add(elapsed)
	}
	c.notices.mutex.Lock()
	defer c.notices.mutex.Unlock()
	c.sendNotice(true)
}

// sendNotice requires the mutex. A waiting encoder sends no frames, so it gets the longest timeout and the fewest heartbeats.
func (c *EncoderConn) sendNotice(isPostponed bool) {
	if !c.Hello.acceptsNotices {
		return
	}
	s := &c.notices
	s.isPostponed = s.isPostponed || isPostponed
	timeout := max(s.ownTimeout, s.writerTimeout, minSilenceTimeout)
	if s.isPostponed {
		timeout = maxSilenceTimeout
	}
	if isPostponed || timeout != max(s.sentTimeout, minSilenceTimeout) {
		s.sentTimeout = timeout
		c.conn.SetHeartbeatInterval(calculateHeartbeatInterval(timeout))
		_ = c.conn.Send(typeNotice, notice{timeout, isPostponed}.marshal()) // Receive returns the failure.
	}
}

// restartAcceptanceTimeout repeats the newest notice, so that the encoder waits for the handshakes with another region.
func (c *EncoderConn) restartAcceptanceTimeout() {
	c.notices.mutex.Lock()
	defer c.notices.mutex.Unlock()
	if c.Hello.acceptsNotices {
		_ = c.conn.Send(typeNotice, notice{silenceTimeout: c.notices.sentTimeout}.marshal()) // Receive returns the failure.
	}
}

// endPostponement precedes the acceptance.
func (c *EncoderConn) endPostponement() {
	c.notices.mutex.Lock()
	defer c.notices.mutex.Unlock()
	c.notices.isPostponed = false
	c.sendNotice(false)
}

// getWriterTimeout returns the time for which a forwarder waits for a byte from the writer.
func (c *EncoderConn) getWriterTimeout() time.Duration {
	c.notices.mutex.Lock()
	defer c.notices.mutex.Unlock()
	return max(c.Hello.silenceTimeout, c.notices.ownTimeout, c.notices.writerTimeout)
}

// forwardNotice applies a notice to the forwarder's connection to the writer, and passes it on.
func (c *EncoderConn) forwardNotice(writer *wire.Conn, roundTrip time.Duration, body []byte) error {
	received, err := unmarshalNotice(body)
	if err != nil {
		return err
	}
	c.notices.mutex.Lock()
	c.notices.writerTimeout, c.notices.isPostponed = received.silenceTimeout, false
	c.sendNotice(received.isPostponed)
	c.notices.mutex.Unlock()
	writer.SetSilenceTimeout(c.getWriterTimeout() + roundTrip)
	return nil
}

func (c *connector) handleNotice(conn *wire.Conn, body []byte) error {
	received, err := unmarshalNotice(body)
	if err != nil {
		return err
	}
	if received.isPostponed && !c.hasWaited {
		c.hasWaited = true
		c.config.Logger.Warn("the origin lacks CPU time, and admits channels in the order of their audiences")
	}
	c.retry.announcedTimeout = received.silenceTimeout
	conn.TakeLongestSilence() // It has been announced, and must not raise the timeout for longer.
	conn.SetSilenceTimeout(c.retry.getTimeout())
	return nil
}
