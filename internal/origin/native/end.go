package native

import (
	"context"
	"errors"
	"net"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/transport/wire"
)

// typeHostLeft goes from a forwarder to the writer, and never passes a public port.
const typeHostLeft wire.MessageType = 64

// ErrHostLeft is wrapped by the error of Receive if a native encoder's own connection has ended, here or at a forwarder.
var ErrHostLeft = errors.New("the encoder has disconnected")

// hasHostLeft takes the error of a read, which may be nil. net.ErrClosed means that this node has closed the connection.
func (c *EncoderConn) hasHostLeft(err error) bool {
	return c.isPublic && err != nil && !errors.Is(err, net.ErrClosed)
}

// ReportSessionEnd tells the writer why the connection of the host with config.Identity has ended. It returns nil once
// that is recorded, or the broadcast is over.
func ReportSessionEnd(ctx context.Context, config PublisherConfig, cause media.SessionEndCause) error {
	config.HostSession.EndCause = cause
	return sendEndRequest(ctx, config)
}

// EndBroadcast ends a broadcast without publishing to it, and returns nil once etcd has recorded that it is over. It ignores
// config.Format. The broadcast is config.BroadcastID, or else the current one. While another encoder publishes, the result
// is a Refusal with ReasonBusy.
func EndBroadcast(ctx context.Context, config PublisherConfig) error {
	return sendEndRequest(ctx, config)
}

// sendEndRequest sends hellos that start neither a session nor a broadcast.
func sendEndRequest(ctx context.Context, config PublisherConfig) error {
	config.Format = avc.BuildPlaceholderFormat(media.Ladder{{Name: "16p", Width: 16, Height: 16, Bitrate: 1, Codecs: "avc1.42c033"}})
	config.ContinuesBroadcast, config.isEndRequest = true, true
	publisher, err := NewPublisher(config)
	if err != nil {
		return err
	}
	return publisher.End(ctx)
}
