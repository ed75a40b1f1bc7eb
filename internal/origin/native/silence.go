package native

import (
	"errors"
	"net"
	"time"

	"vaselka/internal/transport/wire"
)

// A writer that receives no frames must tell a silent source, which is a host's encoder or an adapter, from a fault of the
// cluster. Only the node that holds the source's connection can, so it reports what it sees. See journal/bugs/state-350.

// These go from a forwarder to the writer, and never pass a public port.
const (
	typeHostLeft     wire.MessageType = 64
	typeSourceSilent wire.MessageType = 66
)

const (
	// silenceReportDelay is the silence of a source after which a forwarder reports it.
	silenceReportDelay = 500 * time.Millisecond
	// MaxReturnDelay is the time in which a running encoder leaves a silent node and reaches its writer through another.
	MaxReturnDelay = maxSilenceTimeout + time.Second
)

// ErrHostLeft is wrapped by the error of Receive if a native encoder's own connection has ended, here or at a forwarder.
var ErrHostLeft = errors.New("the encoder has disconnected")

// hasHostLeft takes the error of a read, which may be nil. net.ErrClosed means that this node has closed the connection.
func (c *EncoderConn) hasHostLeft(err error) bool {
	return c.isPublic && err != nil && !errors.Is(err, net.ErrClosed) && !c.conn.HasMissedHeartbeats()
}

// hasIntermediary reports that the other end is a node that passes on another's frames.
func (c *EncoderConn) hasIntermediary() bool {
	return c.IsForwarded || !c.isPublic && (!c.Hello.HasDates || c.Hello.forwardingDelay > 0)
}

// IsClusterSuspected reports whether the cluster may have caused the silence or the end of the connection: this node has missed
// heartbeats, or an intermediary has not reported a silent source since the last batch.
func (c *EncoderConn) IsClusterSuspected() bool {
	return !c.isSourceSilent.Load() && (c.hasIntermediary() || c.conn.HasMissedHeartbeats())
}

// forwardInput passes the encoder's messages to writer until the connection fails, and reports the source's silences and its end.
func (c *EncoderConn) forwardInput(writer *wire.Conn) {
	reportSilence := func() {
		if !c.IsClusterSuspected() {
			_ = writer.Send(typeSourceSilent) // The connection's receiver handles a failure.
		}
	}
	timer := time.AfterFunc(silenceReportDelay, reportSilence)
	defer timer.Stop()
	c.conn.SetMaxMessageSize(maxMessageSize)
	err := c.conn.ReceiveAll(func(message wire.Message) error {
		timer.Reset(silenceReportDelay)
		_ = writer.Queue(message.Type, message.Body) // Reading continues, so that a last message is not lost.
		if !c.conn.HasBufferedMessage() {
			writer.Flush()
		}
		return nil
	})
	if c.hasHostLeft(err) {
		_ = writer.Send(typeHostLeft) // After a failure, the cause stays unknown.
	} else if !errors.Is(err, net.ErrClosed) {
		reportSilence()
	}
}
