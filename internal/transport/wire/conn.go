// Package wire carries typed, length-prefixed messages between nodes.
//
// A node has one mutual TLS port, and the ALPN name selects a service on it. A message is a 4-byte big-endian body
// length, a type byte and the body.
package wire

import (
	"bufio"
	"cmp"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"time"
)

// MessageType identifies a message within a service. Services number their types from 1.
type MessageType uint8

const (
	typeHeartbeat  MessageType = 0
	prefixSize                 = 5
	readBufferSize             = 16 << 10
)

var (
	// ErrQueueOverflow closes a connection whose peer reads more slowly than messages are sent.
	ErrQueueOverflow = errors.New("send queue overflow")
	// ErrMessageTooLarge closes a connection whose peer announces a body above Options.MaxMessageSize.
	ErrMessageTooLarge = errors.New("message too large")
)

// Message is one received message. The receiver owns Body.
type Message struct {
	Type MessageType
	Body []byte
}

// Options configures one end of a connection.
type Options struct {
	// MaxMessageSize bounds a received body. The default is 64 MiB.
	MaxMessageSize int
	// MaxQueuedBytes bounds the bytes that are sent but not yet written. The default is 128 MiB.
	MaxQueuedBytes int
	// HeartbeatInterval is the longest time without a write. Zero disables heartbeats.
	HeartbeatInterval time.Duration
	// SilenceTimeout fails a Receive that reads no byte for this long. Zero disables it.
	SilenceTimeout time.Duration
	// MinTimeoutRoundTripCount keeps SilenceTimeout and the TLS handshake of Connect from timing out in fewer round trips than this. A queue
	// in the network lengthens those, and a partition does not.
	MinTimeoutRoundTripCount int
}

// Conn is one connection. Send and Close are safe for concurrent use; one goroutine calls Receive.
type Conn struct {
	// AcceptTime precedes the handshake of a Server, and thus the return of the peer's Dial. It is zero for other connections.
	AcceptTime time.Time
	// PeerCertificates is the verified chain of a client, in a connection that a Server has accepted.
	PeerCertificates []*x509.Certificate
	// onClose is nil, or guarded by mutex.
	onClose func()

	options Options
	// established is closed once transport and reader are set.
	established    chan struct{}
	transport      *transport
	reader         *bufio.Reader
	wakeWriter     chan struct{}
	done           chan struct{}
	heartbeatTimer *time.Timer
	// batch belongs to the goroutine that writes.
	batch sendQueue

	mutex       sync.Mutex
	queue       sendQueue
	queuedBytes int
	writer      writerState
	isFinishing bool
	err         error
	heartbeats  heartbeatHistory
	// heartbeatExtension applies after the last queued message.
	heartbeatExtension time.Duration
}

// NewConn runs the message protocol on an established connection, which it then owns.
func NewConn(socket net.Conn, options Options) *Conn {
	conn := newPendingConn(options)
	conn.establish(newTransport(socket))
	return conn
}

func newPendingConn(options Options) *Conn {
	options.MaxMessageSize = cmp.Or(options.MaxMessageSize, 64<<20)
	options.MaxQueuedBytes = cmp.Or(options.MaxQueuedBytes, 128<<20)
	return &Conn{
		options:     options,
		established: make(chan struct{}),
		wakeWriter:  make(chan struct{}, 1),
		done:        make(chan struct{}),
	}
}

func (c *Conn) establish(transport *transport) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		_ = transport.stream.Close()
		return
	}
	transport.silenceTimeout, transport.minTimeoutRoundTripCount = c.options.SilenceTimeout, c.options.MinTimeoutRoundTripCount
	c.transport = transport
	c.reader = bufio.NewReaderSize(transport, readBufferSize)
	c.heartbeatTimer = time.NewTimer(math.MaxInt64)
	c.restartHeartbeatTimer(0)
	close(c.established)
	go c.runWriter()
}

// Send queues a message whose body is the concatenation of slices, and never blocks. The slices are not copied, so
// the caller must not modify them afterwards. Send returns the connection's error if it is closed.
func (c *Conn) Send(messageType MessageType, slices ...[]byte) error {
	return c.SendShared(0, messageType, slices...)
}

// SendShared is Send for slices that keep an allocation of bufferSize bytes alive, which counts as queued.
func (c *Conn) SendShared(bufferSize int, messageType MessageType, slices ...[]byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.queueLocked(bufferSize, messageType, slices)
	if err == nil {
		c.signalWriter()
	}
	return err
}

// Queue is Send, except that the message may wait for the next Flush. Many messages thus share one system call.
func (c *Conn) Queue(messageType MessageType, slices ...[]byte) error {
	return c.QueueShared(0, messageType, slices...)
}

// QueueShared is to Queue what SendShared is to Send.
func (c *Conn) QueueShared(bufferSize int, messageType MessageType, slices ...[]byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queueLocked(bufferSize, messageType, slices)
}

func (c *Conn) queueLocked(bufferSize int, messageType MessageType, slices [][]byte) error {
	if c.err != nil {
		return c.err
	}
	c.heartbeatExtension = 0
	c.queuedBytes += max(c.queue.add(messageType, slices), bufferSize)
	if c.queuedBytes > c.options.MaxQueuedBytes {
		c.closeLocked(fmt.Errorf("%w: %d bytes queued, limit %d", ErrQueueOverflow, c.queuedBytes, c.options.MaxQueuedBytes))
	}
	return c.err
}

// Receive returns the next message other than a heartbeat. Any error closes the connection.
func (c *Conn) Receive() (Message, error) {
	select {
	case <-c.established:
	case <-c.done:
		return Message{}, c.Err()
	}
	for {
		message, err := c.readMessage()
		if err != nil {
			c.closeWithError(err)
			return Message{}, c.Err()
		}
		if message.Type != typeHeartbeat {
			return message, nil
		}
	}
}

// ReceiveAll passes each message to handle until the connection fails or handle returns an error, which closes it.
// It returns the reason for which the connection closed.
func (c *Conn) ReceiveAll(handle func(Message) error) error {
	for {
		message, err := c.Receive()
		if err == nil {
			err = handle(message)
		}
		if err != nil {
			c.closeWithError(err)
			return c.Err()
		}
	}
}

// HasBufferedMessage reports whether the next Receive returns a message without reading the socket. It has the conditions of
// SetSilenceTimeout.
func (c *Conn) HasBufferedMessage() bool {
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	return len(buffered) >= prefixSize && MessageType(buffered[4]) != typeHeartbeat &&
		int64(binary.BigEndian.Uint32(buffered)) <= int64(len(buffered)-prefixSize)
}

func (c *Conn) readMessage() (Message, error) {
	prefix, err := c.reader.Peek(prefixSize)
	if err != nil {
		return Message{}, err
	}
	size, messageType := binary.BigEndian.Uint32(prefix), MessageType(prefix[4])
	if int64(size) > int64(c.options.MaxMessageSize) {
		return Message{}, fmt.Errorf("%w: type %d has %d bytes, limit %d",
			ErrMessageTooLarge, messageType, size, c.options.MaxMessageSize)
	}
	_, _ = c.reader.Discard(prefixSize) // Peek has buffered these bytes.
	body := make([]byte, size)
	_, err = io.ReadFull(c.reader, body)
	return Message{Type: messageType, Body: body}, err
}

// SetMaxMessageSize changes Options.MaxMessageSize, so that a peer has a small limit until it is authenticated. Only
// the goroutine that calls Receive may call it.
func (c *Conn) SetMaxMessageSize(size int) { c.options.MaxMessageSize = size }

// SetSilenceTimeout changes a nonzero Options.SilenceTimeout. Only the goroutine that calls Receive may call it, and
// only after a message has arrived.
func (c *Conn) SetSilenceTimeout(timeout time.Duration) { c.transport.silenceTimeout = timeout }

// TakeLongestSilence returns the longest wait for a byte since the previous call. It has the conditions of
// SetSilenceTimeout.
func (c *Conn) TakeLongestSilence() time.Duration {
	silence := c.transport.longestSilence
	c.transport.longestSilence = 0
	return silence
}

// MeasureSilence returns the time since the last read, also of a heartbeat. It needs an Options.SilenceTimeout, and any goroutine may
// call it once a message has arrived.
func (c *Conn) MeasureSilence() time.Duration {
	return time.Since(c.transport.createdAt) - time.Duration(c.transport.readEndOffset.Load())
}

// Done is closed when the connection closes.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Err returns the reason for which the connection closed, or nil while it is open.
func (c *Conn) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

// Close closes the connection at once and discards queued messages.
func (c *Conn) Close() { c.closeWithError(net.ErrClosed) }

// FlushAndClose writes the queued messages, waiting at most timeout, and closes the connection.
func (c *Conn) FlushAndClose(timeout time.Duration) {
	c.mutex.Lock()
	c.isFinishing = true
	c.signalWriter()
	c.mutex.Unlock()
	select {
	case <-c.done:
	case <-time.After(timeout):
		c.Close()
	}
}

// callOnClose takes a function that does not block, and does not use the connection.
func (c *Conn) callOnClose(onClose func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.onClose = onClose; c.err != nil {
		onClose()
	}
}

func (c *Conn) closeWithError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(err)
}

func (c *Conn) closeLocked(err error) {
	if c.err != nil {
		return
	}
	c.err = err
	c.heartbeats.recordWrite(time.Now(), 0)
	c.queue = sendQueue{}
	close(c.done)
	if c.onClose != nil {
		c.onClose()
	}
	if c.transport != nil {
		// Closing a socket waits for its pending reads and writes to return, and Send must not wait.
		go c.transport.stream.Close()
	}
}
