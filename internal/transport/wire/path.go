package wire

import (
	"errors"
	"net"
	"syscall"
	"time"

	"vaselka/internal/transport/tlsrecord"
)

// Path holds the kernel's measurements of a connection, which a lack of CPU time does not inflate.
type Path struct {
	// RoundTrip is smoothed, and includes the network's queues.
	RoundTrip, MinRoundTrip time.Duration
	// DeliveryRate is the rate in bytes per second at which the peer last acknowledged data.
	DeliveryRate float64
	// Bandwidth is BBR's estimate in bytes per second. It is 0 during BBR's start-up, and with another congestion control.
	Bandwidth float64
	// UnsentSize is the number of bytes that wait in the socket.
	UnsentSize int
	// IsIdle reports that the peer has acknowledged everything, so that the other fields may be old.
	IsIdle bool
}

// MeasurePath waits for the handshake. It has no measurements if the connection does not use Linux's TCP.
func (c *Conn) MeasurePath() (Path, error) {
	if err := c.waitForHandshake(); err != nil {
		return Path{}, err
	}
	return c.transport.measurePath()
}

func (t *transport) measurePath() (path Path, err error) {
	err = t.controlSocket(func(descriptor int) (err error) {
		path, err = readPath(descriptor)
		return err
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return Path{IsIdle: true}, nil
	}
	return path, err
}

// LimitRate waits for the handshake, and makes the kernel pace this end's packets at no more than bytesPerSecond.
func (c *Conn) LimitRate(bytesPerSecond int) error {
	return c.controlSocket(func(descriptor int) error { return limitRate(descriptor, bytesPerSecond) })
}

// SelectBBR waits for the handshake, and makes this end send with BBR, whose rate does not fall with random packet loss.
func (c *Conn) SelectBBR() error { return c.controlSocket(selectBBR) }

// RestartBBR discards BBR's estimate of the bandwidth, so that the rate doubles with each round trip again. It changes no other congestion control.
func (c *Conn) RestartBBR() error { return c.controlSocket(restartBBR) }

func (c *Conn) waitForHandshake() error {
	select {
	case <-c.established:
		return nil
	case <-c.done:
		return c.Err()
	}
}

func (c *Conn) controlSocket(control func(descriptor int) error) error {
	if err := c.waitForHandshake(); err != nil {
		return err
	}
	return c.transport.controlSocket(control)
}

func (t *transport) controlSocket(control func(descriptor int) error) error {
	socket, hasDescriptor := t.getSocket().(syscall.Conn)
	if !hasDescriptor {
		return errors.ErrUnsupported
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var controlErr error
	err = raw.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return errors.Join(err, controlErr)
}

func (t *transport) getSocket() net.Conn {
	if encrypted, isTLS := t.stream.(*tlsrecord.Conn); isTLS {
		return encrypted.Conn
	}
	return t.stream
}
