package native

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"vaselka/internal/transport/wire"
)

const (
	// helloTimeout bounds the time for which a connection may stay unauthenticated.
	helloTimeout = 5 * time.Second
	// lingerTimeout is how long an origin keeps reading after its last message. Closing a socket with unread input
	// resets it, and the encoder could then miss that message.
	lingerTimeout = time.Second
)

// originOptions configures the origin's end of a session's connection. The size limit rises after authentication.
var originOptions = wire.Options{
	MaxMessageSize:    maxControlMessageSize,
	MaxQueuedBytes:    maxControlMessageSize,
	HeartbeatInterval: writerHeartbeatInterval,
	SilenceTimeout:    encoderSilenceTimeout,
}

// EncoderConn is the origin's end of one connection of a session. One goroutine calls Receive or Forward; the other
// methods never block and are safe for concurrent use.
type EncoderConn struct {
	Hello Hello
	// IsForwarded reports that another origin passed the connection on, so that it must not be forwarded again.
	IsForwarded bool
	// isPublic reports that the other end is the host, and not a node.
	isPublic bool

	conn    *wire.Conn
	notices noticeSender
	// isSourceSilent reports that an intermediary has blamed the source since the last batch.
	isSourceSilent atomic.Bool
}

// MeasureHelloDelay returns an upper bound on the time since the host's node sent the hello. A node builds it after the handshake, and
// thus after the next one has accepted the socket.
func (c *EncoderConn) MeasureHelloDelay() time.Duration {
	if c.conn.AcceptTime.IsZero() {
		return 0
	}
	return c.Hello.forwardingDelay + time.Since(c.conn.AcceptTime)
}

// MeasureConnectionAge returns an upper bound on the time since the host connected, or 0 if that is unknown.
func (c *EncoderConn) MeasureConnectionAge() time.Duration {
	if c.Hello.ConnectionAge == 0 {
		return 0
	}
	return c.Hello.ConnectionAge + c.MeasureHelloDelay()
}

// Input is a batch, a standby's offer, or the encoder's request to finish.
type Input struct {
	Batch
	Offer *Offer
	// IsFinish asks for ConfirmFinish once all entries are committed, and EndsBroadcast also for the broadcast's end.
	IsFinish      bool
	EndsBroadcast bool
	// ChangesFormat announces another session of the same encoder.
	ChangesFormat bool
}

func (c *EncoderConn) receiveHello() error {
	timer := time.AfterFunc(helloTimeout, c.conn.Close)
	defer timer.Stop()
	message, err := c.conn.Receive()
	if err != nil {
		return err
	}
	if message.Type != typeHello {
		return NewRefusal(ReasonInvalidInput, "first message has type %d, expected a hello", message.Type)
	}
	if c.Hello, err = unmarshalHello(message.Body); err != nil {
		return NewRefusal(ReasonInvalidInput, "hello: %v", err)
	}
	return nil
}

// Receive returns the next input, whose frames and cues are valid. Invalid input is a *Refusal.
func (c *EncoderConn) Receive() (Input, error) {
	c.conn.SetMaxMessageSize(maxMessageSize)
	message, err := c.conn.Receive()
	for ; err == nil && message.Type == typeSourceSilent; message, err = c.conn.Receive() {
		c.isSourceSilent.Store(true)
	}
	if err == nil {
		c.isSourceSilent.Store(message.Type == typeHostLeft)
	}
	switch {
	case c.hasHostLeft(err):
		return Input{}, fmt.Errorf("%w: %w", ErrHostLeft, err)
	case err != nil:
		return Input{}, err
	case message.Type == typeHostLeft:
		return Input{}, ErrHostLeft
	case message.Type == typeFinish:
		return Input{IsFinish: true, EndsBroadcast: string(message.Body) == finishBroadcast, ChangesFormat: string(message.Body) == finishFormat}, nil
	case message.Type == typeOffer:
		return unmarshalOffer(message.Body)
	case message.Type != typeBatch:
		return Input{}, NewRefusal(ReasonInvalidInput, "message has type %d, expected a batch", message.Type)
	}
	batch, err := unmarshalBatch(message.Body, &c.Hello.Format)
	if err != nil {
		return Input{}, NewRefusal(ReasonInvalidInput, "%v", err)
	}
	return Input{Batch: batch}, nil
}

// Accept answers the hello. This and the following methods leave a failure for Receive to report.
func (c *EncoderConn) Accept(acceptance Acceptance) {
	c.endPostponement()
	acceptance.isForwarded = c.IsForwarded
	_ = c.conn.Send(typeAcceptance, acceptance.marshal())
}

// Acknowledge reports a committed record.
func (c *EncoderConn) Acknowledge(acknowledgement Acknowledgement) {
	var extension time.Duration
	if c.Hello.awaitsAcknowledgements {
		extension = acknowledgement.getHeartbeatExtension()
	}
	_ = c.conn.WriteBeforeSilence(extension, typeAcknowledgement, acknowledgement.marshal())
}

// ConfirmFinish answers a request to finish, and closes the connection.
func (c *EncoderConn) ConfirmFinish() { c.sendLastMessage(typeFinished, nil) }

// Refuse sends a refusal and closes the connection.
func (c *EncoderConn) Refuse(refusal *Refusal) {
	if refusal.Reason == ReasonSuspended && !c.Hello.acceptsNotices { // An unknown reason is final.
		refusal = &Refusal{Reason: ReasonPending, Message: refusal.Message}
	} else if refusal.Reason == ReasonIsolated && !c.Hello.CanStandBy {
		refusal = &Refusal{Reason: ReasonUnavailable, Message: refusal.Message}
	}
	c.sendLastMessage(typeRefusal, refusal.marshal())
}

func (c *EncoderConn) sendLastMessage(messageType wire.MessageType, body []byte) {
	_ = c.conn.Send(messageType, body)
	time.AfterFunc(lingerTimeout, c.conn.Close)
}

// Forward passes the connection's messages to and from the writer, until either end fails.
func (c *EncoderConn) Forward(ctx context.Context, writer Peer, dialer wire.Dialer) error {
	return c.copyMessages(ctx, writer, forwardService, dialer)
}

// Proxy is Forward to an origin that need not be the writer, and may forward the connection once more.
func (c *EncoderConn) Proxy(ctx context.Context, origin Peer, dialer wire.Dialer) error {
	return c.copyMessages(ctx, origin, adapterService, dialer)
}

func (c *EncoderConn) copyMessages(ctx context.Context, peer Peer, service string, dialer wire.Dialer) error {
	options := encoderOptions
	options.SilenceTimeout = c.getWriterTimeout()
	if peer.IsDistant {
		c.restartAcceptanceTimeout()
	}
	writer, roundTrip, err := peer.dial(ctx, dialer, service, options)
	if err != nil {
		return fmt.Errorf("forward to the writer: %w", err)
	}
	defer writer.Close()
	defer context.AfterFunc(ctx, writer.Close)()
	hello := c.Hello
	hello.forwardingDelay, hello.awaitsAcknowledgements = c.MeasureHelloDelay(), true
	_ = writer.Send(typeHello, hello.marshal()) // ReceiveAll returns the failure.
	go func() {
		defer writer.FlushAndClose(lingerTimeout)
		c.forwardInput(writer)
	}()
	_ = writer.ReceiveAll(func(message wire.Message) error {
		switch message.Type {
		case typeNotice:
			return c.forwardNotice(writer, roundTrip, message.Body)
		case typeAcknowledgement:
			acknowledgement, err := unmarshalAcknowledgement(message.Body)
			if err != nil {
				return err
			}
			writer.ExtendNextSilence(acknowledgement.getSilenceExtension())
			c.Acknowledge(acknowledgement)
			return c.conn.Err()
		}
		return c.conn.Send(message.Type, message.Body)
	})
	c.conn.FlushAndClose(lingerTimeout)
	return nil
}
