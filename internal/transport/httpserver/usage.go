package httpserver

import (
	"net/netip"
	"time"
)

// Connection tells a Session what its connection has cost. Its methods must be called on the session's worker, and
// before Session.Close.
type Connection interface {
	Output() Output
	// ReadSocketState makes a system call.
	ReadSocketState() SocketState
	// ReadPeerAddress makes a system call. It returns the zero value if the client has gone.
	ReadPeerAddress() netip.Addr
	// ShortenIdleTimeout selects Options.ServedIdleTimeout, if the connection uses HTTP/2 on the event loop.
	ShortenIdleTimeout()
}

// Output holds the totals that have been written to one connection, before TLS.
type Output struct {
	// MediaSize is the part of Size that the bodies of responses with PriorityNormal took.
	Size, MediaSize int64
	// ResponseCount counts each chunk of a streamed response too.
	ResponseCount int64
}

// SocketState is what TCP knows of a connection's path. Only the event loop on Linux knows it.
type SocketState struct {
	// WrittenSize is the size of all output after TLS, and AcknowledgedSize the part that has reached the client.
	WrittenSize, AcknowledgedSize int64
	// OutOfOrderSize is the further output that has reached the client behind a lost segment.
	OutOfOrderSize int64
	// QueueDelay is the excess of the smoothed round-trip time over MinRoundTripTime.
	QueueDelay, MinRoundTripTime time.Duration
	// RetransmissionCount excludes the segments that the client has reported as duplicates.
	RetransmissionCount int64
	// IsCongested reports that TCP is repairing a loss, or holds back data that the client's window admits.
	IsCongested bool
}

// Usage holds a worker's totals.
type Usage struct {
	// SentSize is the number of bytes written, before TLS.
	SentSize int64
	// WriteCount is the number of writes outside of SetupDuration. net/http does not know it.
	WriteCount int
	// SpareDuration is the time spent waiting for work, and SetupDuration that spent on opening and closing connections.
	// net/http knows neither.
	SpareDuration, SetupDuration time.Duration
	IsSpareDurationKnown         bool
	// InterfaceWaitDuration is the time for which the machine's network interface has held back output.
	InterfaceWaitDuration time.Duration
	// IsInterfaceShared reports that other programs keep a queue there, so that it holds back nothing.
	IsInterfaceShared bool
	// IsOverloaded reports that the oldest task has waited for longer than a part lasts.
	IsOverloaded bool
}

// Link describes the network that all of a server's clients share.
type Link struct {
	// PacingBitrate limits the output of all workers together, in bit/s of TCP payload. It may be infinite.
	PacingBitrate float64
	// IsCongested makes the server count the answers that TCP delays as late, because no client is at fault.
	IsCongested bool
}

func (c *connection) Output() Output { return c.output }

func (c *connection) ReadPeerAddress() netip.Addr {
	if c.proxiedClient != nil {
		return *c.proxiedClient
	}
	return readPeerAddress(c.conn.Descriptor())
}

func (w *loopWorker) Usage() Usage {
	return Usage{
		SentSize: w.sentSize, WriteCount: w.writeCount, SpareDuration: w.loop.SpareDuration(), SetupDuration: w.loop.SetupDuration(),
		IsSpareDurationKnown: true, IsOverloaded: w.isOverloaded, InterfaceWaitDuration: w.loop.InterfaceWaitDuration(),
		IsInterfaceShared: w.loop.IsInterfaceShared(),
	}
}

func (w *loopWorker) SetLink(link Link) {
	w.pacer.SetBitrate(link.PacingBitrate)
	w.answers.isLinkCongested = link.IsCongested
}
