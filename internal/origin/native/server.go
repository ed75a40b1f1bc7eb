package native

import (
	"context"
	"io"
	"net"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/transport/wire"
)

// FirstByte starts every connection, and distinguishes the protocol from others on the same port.
const FirstByte = 'V'

// Handler is the origin that runs sessions.
type Handler interface {
	// ServeEncoder runs one connection. The server sends a returned error to the encoder as a refusal.
	ServeEncoder(ctx context.Context, encoder *EncoderConn) error
}

// RegisterServices adds the services on which other origins pass sessions to this one.
func RegisterServices(peerServer *wire.Server, handler Handler) {
	for _, service := range []string{adapterService, forwardService} {
		peerServer.Handle(service, originOptions, func(conn *wire.Conn) { serveSession(handler, conn, service) })
	}
}

// ServeStream runs one session on a connection whose preface is unread.
func ServeStream(handler Handler, stream net.Conn) {
	received := make([]byte, len(preface))
	if _, err := io.ReadFull(stream, received); err != nil {
		return
	}
	_ = stream.SetDeadline(time.Time{})
	conn := wire.NewConn(stream, originOptions)
	defer conn.Close()
	if string(received) == preface {
		serveSession(handler, conn, "")
	} else {
		(&EncoderConn{conn: conn}).RefuseAndLinger(NewRefusal(ReasonInvalidInput, "connection starts with %q, expected %q", received, preface))
	}
}

// serveSession runs a connection of a peer service or, if service is empty, of a public port.
func serveSession(handler Handler, conn *wire.Conn, service string) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-conn.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	encoder := &EncoderConn{conn: conn, IsForwarded: service == forwardService, isPublic: service == ""}
	err := encoder.receiveHello()
	if err == nil {
		if encoder.isPublic {
			encoder.Hello.HasDates, encoder.Hello.Date, encoder.Hello.HostSession = false, time.Time{}, media.HostSession{}
			encoder.Hello.setTranscoded(false)
		}
		err = handler.ServeEncoder(ctx, encoder)
	}
	if err != nil {
		encoder.RefuseAndLinger(GetRefusal(err))
	}
}

// RefuseAndLinger discards input until the encoder has closed the connection, or lingerTimeout has passed.
func (c *EncoderConn) RefuseAndLinger(refusal *Refusal) {
	c.Refuse(refusal)
	_ = c.conn.ReceiveAll(func(wire.Message) error { return nil })
}
