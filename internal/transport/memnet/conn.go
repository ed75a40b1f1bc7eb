package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// Latency is the time from a write until the peer can read it. It resembles that of a loopback socket.
const Latency = 50 * time.Microsecond

// Conn is one end of a connection. Its buffer has no limit, so a write never blocks.
type Conn struct {
	address net.Addr
	peer    *Conn

	// changed wakes Read. Both ends share its lock, which guards the fields below.
	changed *sync.Cond
	// The first arrivedSize bytes of received are readable, and the rest are in transit.
	received                    bytes.Buffer
	arrivedSize                 int
	isClosed, isWriteClosed     bool
	readDeadline, writeDeadline time.Time
	readTimer                   *time.Timer
}

func newConnPair(clientAddress, serverAddress net.Addr) (client, server *Conn) {
	var mutex sync.Mutex
	client = &Conn{address: clientAddress, changed: sync.NewCond(&mutex)}
	client.peer = &Conn{address: serverAddress, changed: sync.NewCond(&mutex), peer: client}
	return client, client.peer
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		switch {
		case c.isClosed:
			return 0, net.ErrClosed
		case hasExpired(c.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case c.arrivedSize > 0:
			size := min(len(buffer), c.arrivedSize)
			c.arrivedSize -= size
			return c.received.Read(buffer[:size])
		case c.peer.isWriteClosed && c.received.Len() == 0:
			return 0, io.EOF
		}
		c.changed.Wait()
	}
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	switch {
	case c.isClosed:
		return 0, net.ErrClosed
	case hasExpired(c.writeDeadline):
		return 0, os.ErrDeadlineExceeded
	case c.isWriteClosed || c.peer.isClosed:
		return 0, syscall.EPIPE
	}
	size := len(data)
	time.AfterFunc(Latency, func() { c.update(func() { c.peer.arrivedSize += size }) })
	return c.peer.received.Write(data)
}

// update calls change with the lock held, and wakes the readers of both ends.
func (c *Conn) update(change func()) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	change()
	c.changed.Broadcast()
	c.peer.changed.Broadcast()
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.update(func() { c.isClosed, c.isWriteClosed = true, true })
	return nil
}

// CloseWrite makes the peer read io.EOF after the data that has been written.
func (c *Conn) CloseWrite() error {
	c.update(func() { c.isWriteClosed = true })
	return nil
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.address }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.peer.address }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	_ = c.SetWriteDeadline(deadline)
	return c.SetReadDeadline(deadline)
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.update(func() {
		if c.readTimer != nil {
			c.readTimer.Stop()
		}
		if c.readDeadline = deadline; time.Until(deadline) > 0 {
			c.readTimer = time.AfterFunc(time.Until(deadline), func() { c.update(func() {}) })
		}
	})
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.update(func() { c.writeDeadline = deadline })
	return nil
}
