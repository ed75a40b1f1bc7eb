package ingest

import (
	"errors"
	"io"
	"net"
	"os"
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

// adapterConn renews its deadline with each read and write, once its encoder is authenticated.
type adapterConn struct {
	chargedConn
	client client
	// openTime is when the connection entered the listen queue.
	openTime time.Time
	pauses   *pauseMonitor
}

// Read outlasts a pause of the node, after which an expired deadline says nothing about the encoder.
func (c *adapterConn) Read(buffer []byte) (int, error) {
	if !c.client.slot.isAuthenticated.Load() {
		return c.chargedConn.Read(buffer)
	}
	for {
		startTime := time.Now()
		_ = c.SetDeadline(startTime.Add(adapterSilenceTimeout)) // Read reports a closed socket.
		size, err := c.chargedConn.Read(buffer)
		if size > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(startTime) < adapterSilenceTimeout || !c.pauses.hasPausedSince(startTime) {
			return size, err
		}
	}
}

// Write has its own deadline, so that a refusal can follow a read that has timed out.
func (c *adapterConn) Write(data []byte) (int, error) {
	if c.client.slot.isAuthenticated.Load() {
		_ = c.SetWriteDeadline(time.Now().Add(adapterSilenceTimeout)) // Write reports a closed socket.
	}
	return c.chargedConn.Write(data)
}

func (c *adapterConn) interruptRead() { _ = c.SetReadDeadline(time.Now()) }

// linger discards input until the encoder closes the connection or closeTimeout passes.
func (c *adapterConn) linger() {
	_ = c.SetDeadline(time.Now().Add(closeTimeout))
	_, _ = io.Copy(io.Discard, c.Conn)
}
