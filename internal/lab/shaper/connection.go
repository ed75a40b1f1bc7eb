package shaper

import (
	"time"

	"vaselka/internal/lab/ring"
)

// CongestionControl is the kernel's name of an algorithm.
type CongestionControl string

// The algorithms that the stream level implements.
const (
	CongestionControlBBR   CongestionControl = "bbr"
	CongestionControlCUBIC CongestionControl = "cubic"
)

// TCPConfig describes the edge's side of a connection.
type TCPConfig struct {
	// CongestionControl is BBR by default.
	CongestionControl CongestionControl
	// UnsentLimit is the number of bytes that wait in the socket, where a cancel cannot remove them
	// (TCP_NOTSENT_LOWAT). With 0, the socket accepts every response at once.
	UnsentLimit int
	// HasTLS adds the TLS 1.3 handshake, and delivers bytes only in whole records.
	HasTLS bool
}

const (
	// packetHeaderSize counts IPv4, TCP and the timestamp option.
	packetHeaderSize = 52
	segmentSize      = MaxPacketSize - packetHeaderSize
	// tlsHandshakeSize is a server's first flight: a hybrid key share and a chain of two certificates.
	tlsHandshakeSize  = 4000
	tlsRecordSize     = 16384
	tlsRecordOverhead = 22
)

// Handler receives the events of a Connection. It may call the connection's methods.
type Handler interface {
	// HandleEstablished reports that the client has finished the handshakes.
	HandleEstablished()
	// HandleRequest reports that the oldest request has reached the server.
	HandleRequest()
	// HandleDelivery reports that the client can read byteCount bytes in total of the oldest incomplete message.
	HandleDelivery(byteCount int, isComplete bool)
}

// message is the range of the byte stream that one Write occupies.
type message struct {
	stream     uint32
	start, end int64
}

// Connection models both ends of one TCP connection: small requests go up, and messages of any size come down.
// It knows only sizes, so its owner keeps the contents of both in the same order.
type Connection struct {
	scheduler *Scheduler
	timer     Timer
	config    TCPConfig
	handler   Handler
	sender    sender
	uplink    uplink
	// messages holds what the client has not read completely.
	messages ring.Queue[message]
	// reportedOffset is the stream offset up to which HandleDelivery has been called.
	reportedOffset                      int64
	isInTLSHandshake, isRunning, isOpen bool
}

// Connect sends the SYN of a new connection over path.
func Connect(scheduler *Scheduler, path *Path, config TCPConfig, handler Handler) *Connection {
	c := &Connection{scheduler: scheduler, config: config, handler: handler, isOpen: true}
	c.timer = scheduler.NewTimer(c.run)
	c.uplink.start(scheduler.Now(), path)
	c.sender.initialize(path, &c.uplink, &c.messages, config)
	c.schedule()
	return c
}

// IsEstablished reports whether HandleEstablished has been called.
func (c *Connection) IsEstablished() bool { return c.uplink.isEstablished && !c.isInTLSHandshake }

// SendRequest sends one small packet to the server. The connection must be established.
func (c *Connection) SendRequest() {
	c.uplink.send(c.scheduler.Now())
	c.schedule()
}

// Write queues a message of size bytes at the server, on the given HTTP/2 stream.
func (c *Connection) Write(stream uint32, size int) {
	if c.config.HasTLS {
		size += (size/tlsRecordSize + 1) * tlsRecordOverhead
	}
	start := c.sender.endOffset
	c.messages.Push(message{stream: stream, start: start, end: start + int64(max(1, size))})
	c.sender.append(c.scheduler.Now(), max(1, size))
	c.schedule()
}

// Cancel shortens the messages of stream to the bytes that the socket has accepted. They still complete in order.
func (c *Connection) Cancel(stream uint32) {
	if c.config.UnsentLimit == 0 {
		return
	}
	acceptedOffset := c.sender.nextOffset + int64(c.config.UnsentLimit)
	var removedSize int64
	for index := range c.messages.Len() {
		m := c.messages.At(index)
		m.start, m.end = m.start-removedSize, m.end-removedSize
		if end := max(m.start+1, acceptedOffset); m.stream == stream && end < m.end {
			removedSize += m.end - end
			m.end = end
		}
	}
	c.sender.endOffset -= removedSize
}

// Close resets the connection. Its packets keep their room in the path's queues.
func (c *Connection) Close() {
	c.isOpen = false
	c.timer.Set(Never)
}

func (c *Connection) schedule() {
	if c.isOpen && !c.isRunning {
		c.timer.Set(min(c.uplink.getNextTime(), c.sender.getNextTime()))
	}
}

// run handles everything that is due.
func (c *Connection) run() {
	now := c.scheduler.Now()
	c.isRunning = true
	if c.uplink.getNextTime() <= now {
		c.runUplink(now)
	}
	if c.sender.receiveBursts(now) {
		c.deliver()
	}
	if c.isOpen {
		c.sender.run(now)
	}
	c.isRunning = false
	c.schedule()
}

func (c *Connection) runUplink(now time.Duration) {
	if c.uplink.runTimers(now) {
		c.sender.establish(now, c.uplink.handshakeRTT)
		if c.isInTLSHandshake = c.config.HasTLS; c.isInTLSHandshake {
			c.SendRequest()
		} else {
			c.handler.HandleEstablished()
		}
	}
	for c.isOpen && c.uplink.receiveRequest(now) {
		if c.isInTLSHandshake {
			c.Write(0, tlsHandshakeSize)
		} else {
			c.handler.HandleRequest()
		}
	}
}

// deliver reports the bytes that have arrived in order.
func (c *Connection) deliver() {
	receivedOffset := c.sender.receiver.nextOffset
	for c.isOpen && c.messages.Len() > 0 {
		m := *c.messages.At(0)
		size, isComplete := min(receivedOffset, m.end)-m.start, receivedOffset >= m.end
		if c.config.HasTLS && !isComplete {
			size -= size % (tlsRecordSize + tlsRecordOverhead)
		}
		if m.start+size <= c.reportedOffset {
			return
		}
		c.reportedOffset = m.start + size
		if isComplete {
			c.messages.Pop()
		}
		switch {
		case !c.isInTLSHandshake:
			c.handler.HandleDelivery(int(size), isComplete)
		case isComplete:
			c.isInTLSHandshake = false
			c.handler.HandleEstablished()
		}
	}
}
