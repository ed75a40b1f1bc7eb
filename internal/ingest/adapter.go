package ingest

import (
	"errors"
	"io"
	"net"
	"time"

	"vaselka/internal/origin/native"
)

const (
	// adapterSilenceTimeout closes the connection of an RTMP or HTTP encoder. It outlasts an uplink stall, because
	// ffmpeg does not reconnect.
	adapterSilenceTimeout = 30 * time.Second
	// closeTimeout bounds each step of closing: the commit of the last frames, and a refused encoder's read of the reason.
	closeTimeout = 2 * time.Second
)

// describeAdapterError returns the refusal that an encoder is sent, or nil if it has closed its connection.
func (s *Server) describeAdapterError(encoder credentials, err error) *native.Refusal {
	if refusal, isRefusal := errors.AsType[*native.Refusal](err); isRefusal {
		return refusal
	}
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.EOF) {
		return nil
	}
	refusal := native.NewRefusal(native.ReasonInvalidInput, "%v", err)
	s.RecordRefusal(encoder.channel, refusal)
	return refusal
}

// chargedConn fails a read that exceeds the bitrate limit of its slot.
type chargedConn struct {
	net.Conn
	slot *socketSlot
}

// NetConn lets package wire write without blocking.
func (c chargedConn) NetConn() net.Conn { return c.Conn }

func (c chargedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.slot.isAuthenticated.Load() {
		if err := c.slot.chargeBytes(size); err != nil {
			return 0, err
		}
	}
	return size, err
}

// adapterConn renews its deadline with each read, once its encoder is authenticated.
type adapterConn struct {
	chargedConn
	client client
	// openTime is when the connection entered the listen queue.
	openTime time.Time
}

func (c *adapterConn) Read(buffer []byte) (int, error) {
	if c.client.slot.isAuthenticated.Load() {
		_ = c.SetDeadline(time.Now().Add(adapterSilenceTimeout)) // Read reports a closed socket.
	}
	return c.chargedConn.Read(buffer)
}

func (c *adapterConn) interruptRead() { _ = c.SetReadDeadline(time.Now()) }

// linger discards input until the encoder closes the connection or closeTimeout passes.
func (c *adapterConn) linger() {
	_ = c.SetDeadline(time.Now().Add(closeTimeout))
	_, _ = io.Copy(io.Discard, c.Conn)
}
