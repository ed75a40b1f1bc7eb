package eventloop

import (
	"cmp"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"vaselka/internal/transport/tlsrecord"
)

// Handler receives the events of one connection. The loop never calls it from inside a Conn method.
type Handler interface {
	// HandleOpen is called once the connection is established and its TLS handshake, if any, is complete.
	HandleOpen(conn *Conn)
	// HandleData returns the number of bytes that it consumed. The remainder is passed again, followed by newer
	// bytes, when more arrive; the handler must bound it. data is valid only during the call.
	HandleData(data []byte) (consumedSize int)
	// HandleWritable is called when a blocked connection has sent its backlog, and after ScheduleWrite or AwaitWritable.
	HandleWritable()
	// HandleClose is the last call, and is made even if the connection never opened. err is nil after Close, and
	// io.EOF if the peer closed the connection.
	HandleClose(err error)
}

type connState uint8

const (
	stateConnecting connState = iota
	stateHandshaking
	stateOpen
	stateClosed
)

// Conn is a non-blocking connection that belongs to one loop.
type Conn struct {
	loop    *Loop
	handler Handler
	// prefetcher is the handler, or nil.
	prefetcher Prefetcher
	descriptor int
	// A TLS connection has tls during its handshake, and then either that or records.
	tls     *tlsSession
	records *tlsrecord.Layer
	// partialRecord is ciphertext that records cannot open yet.
	partialRecord      []byte
	negotiatedProtocol string
	// unconsumedInput is plaintext that HandleData left. backlog is output that the kernel has not accepted.
	unconsumedInput []byte
	backlog         []byte
	closeError      error
	writtenSize     int64
	// lastBurst is the number of the last burst that finished writing to the connection.
	lastBurst uint64
	// writeStart is when the pending write was scheduled, or zero. It tells its entry in the queue from canceled ones.
	writeStart time.Time
	// answerStart is the arrival of the oldest request whose answer is scheduled, or zero.
	answerStart time.Time
	// inputStart is a lower bound of the arrival of the unread input.
	inputStart time.Time
	// lastEventTime is the end of the last poll that reported the connection.
	lastEventTime time.Time
	// conditions holds the events that are queued.
	conditions conditions

	// readLimit is 0 for the loop's readSize.
	readLimit   int32
	cipherSuite uint16

	// remainingSetupEventCount is the number of further events that may use the loop's setup credit.
	remainingSetupEventCount uint8

	state              connState
	hasArrivalTimes    bool
	interest           interest
	isReadingPaused    bool
	hasUnreadInput     bool
	hasYielded         bool
	isReadDeferred     bool
	hasInputEnded      bool
	isAwaitingWritable bool
	isWriteUrgent      bool
	isWriteClosed      bool
}

// Descriptor returns the socket, for setting options. It is valid until HandleClose.
func (c *Conn) Descriptor() int { return c.descriptor }

// IsBlocked reports that the kernel has not accepted all earlier output. HandleWritable follows when it has.
func (c *Conn) IsBlocked() bool { return len(c.backlog) > 0 }

// WrittenSize returns the size of all output so far, after TLS and with the backlog.
func (c *Conn) WrittenSize() int64 { return c.writtenSize }

// InputStart returns a lower bound of the arrival of the last input, or of the peer's close.
func (c *Conn) InputStart() time.Time { return c.inputStart }

// BacklogSize returns the size of the output that the kernel has not accepted.
func (c *Conn) BacklogSize() int { return len(c.backlog) }

// IsClosed reports that the connection has failed or that Close was called.
func (c *Conn) IsClosed() bool { return c.state == stateClosed }

// Write sends the concatenation of buffers with one system call, and keeps no reference to them. What the kernel
// does not accept is copied to a backlog, which the caller bounds by not writing while IsBlocked. It may be called
// from HandleOpen on; a failure is reported by HandleClose. A nil buffer ends a TLS record, so that the peer can
// decrypt what precedes it before the rest has arrived.
func (c *Conn) Write(buffers ...[]byte) {
	switch {
	case c.state != stateOpen || c.isWriteClosed:
	case c.isEncrypted():
		c.writeEncrypted(buffers)
	default:
		c.writeSocket(buffers)
	}
}

// AwaitWritable requests a call of HandleWritable when the kernel reports that the socket accepts more output.
func (c *Conn) AwaitWritable() {
	c.isAwaitingWritable = true
	c.updateInterest()
}

// YieldInput ends the connection's turn. Only HandleData may call it. The remainder of its data is passed again in the
// next turn, before any more is read.
func (c *Conn) YieldInput() {
	c.hasYielded = true
	c.loop.continueRead(c)
}

// SetReadingPaused stops or resumes reading from the socket, which applies TCP backpressure to the peer. A reset
// still closes a paused connection.
func (c *Conn) SetReadingPaused(isPaused bool) {
	c.isReadingPaused = isPaused
	c.updateInterest()
}

// CloseWrite ends the output after the backlog, and keeps reading. Closing a socket with unread input resets it,
// which can destroy a last response before the peer has read it.
func (c *Conn) CloseWrite() {
	if c.state != stateOpen || c.isWriteClosed {
		return
	}
	if c.isEncrypted() {
		c.sendCloseNotify()
	}
	c.isWriteClosed = true
	c.shutDownIfSent()
}

// Close discards the backlog and closes the connection. HandleClose follows, after more urgent work.
func (c *Conn) Close() { c.fail(nil) }

// Reset is like Close, but also discards the kernel's unsent bytes and leaves no TIME-WAIT state.
func (c *Conn) Reset() { c.reset(nil) }

func (c *Conn) reset(err error) {
	if c.state != stateClosed {
		// The connection is closed either way.
		_ = unix.SetsockoptLinger(c.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		c.fail(err)
	}
}

func (c *Conn) fail(err error) {
	if c.state != stateClosed {
		c.state, c.closeError = stateClosed, err
		c.loop.closedConns.push(c)
	}
}

func (c *Conn) release() {
	if c.tls != nil {
		c.tls.stopHandshake()
	}
	c.loop.poller.remove(c.descriptor)
	c.loop.connections[c.descriptor] = nil
	c.loop.connectionCount--
	_ = unix.Close(c.descriptor)
	c.unconsumedInput, c.partialRecord, c.backlog = nil, nil, nil
	c.handler.HandleClose(c.closeError)
}

func (c *Conn) handleEvent() {
	reported := c.conditions
	c.conditions = 0
	if c.state == stateConnecting {
		c.finishConnect()
	}
	switch {
	case c.state == stateClosed:
	case reported&conditionFailed != 0 && c.interest&interestRead == 0:
		c.fail(c.socketError(io.EOF))
	default:
		// Reading comes first, so that a cancellation takes effect before more is written.
		if c.hasUnreadInput {
			c.read()
		}
		if reported&conditionWritable != 0 && c.state != stateClosed && (c.IsBlocked() || c.isAwaitingWritable) {
			c.resumeOutput()
		}
	}
}

func (c *Conn) open() {
	c.state = stateOpen
	c.updateInterest()
	c.handler.HandleOpen(c)
}

func (c *Conn) notifyWritable() {
	c.answerStart = time.Time{}
	if c.state == stateOpen && !c.IsBlocked() {
		c.handler.HandleWritable()
	}
}

func (c *Conn) read() {
	c.hasUnreadInput, c.loop.earliestArrival, c.loop.eventTime = false, c.inputStart, c.lastEventTime
	switch {
	case c.state == stateClosed || c.interest&interestRead == 0:
	case c.state == stateHandshaking:
		c.scheduleHandshake()
	case c.hasYielded:
		c.hasYielded = false
		c.deliver(c.prepareInput())
		c.loop.continueRead(c) // The socket has not been read in this turn.
	case c.isEncrypted():
		c.deliverCiphertext(c.readCiphertext())
	default:
		c.readCleartext()
		c.continueLimitedRead()
	}
}

func (c *Conn) readCleartext() {
	input := c.prepareInput()
	if size := c.readSocket(input[len(input) : len(input)+cmp.Or(int(c.readLimit), c.loop.readSize)]); size > 0 {
		c.deliver(input[:len(input)+size])
	}
}

// prepareInput returns the loop's input buffer, holding the unconsumed input and with room for one read.
func (c *Conn) prepareInput() []byte {
	c.loop.input = slices.Grow(append(c.loop.input[:0], c.unconsumedInput...), c.loop.readSize)
	return c.loop.input
}

func (c *Conn) deliver(input []byte) {
	if remainder := input[c.handler.HandleData(input):]; len(remainder) > 0 {
		c.unconsumedInput = append(c.unconsumedInput[:0], remainder...)
	} else {
		c.unconsumedInput = nil
	}
}

// readSocket returns 0 if no data is available or the connection has failed.
func (c *Conn) readSocket(buffer []byte) int {
	size, err := c.receiveInput(buffer)
	switch {
	case err == nil && size > 0:
		// No new event will report the input that did not fit, or an end of input that has been reported once.
		if c.state == stateOpen && (size == len(buffer) || c.hasInputEnded) {
			c.loop.continueRead(c)
		}
		return size
	case err == nil:
		c.fail(io.EOF)
	case !isTransient(err):
		c.fail(os.NewSyscallError("read", err))
	}
	return 0
}

func (c *Conn) writeSocket(buffers [][]byte) {
	sentSize := 0
	if !c.IsBlocked() {
		sentSize = c.send(buffers)
	}
	for _, buffer := range buffers {
		c.writtenSize += int64(len(buffer))
		skippedSize := min(sentSize, len(buffer))
		sentSize -= skippedSize
		c.backlog = append(c.backlog, buffer[skippedSize:]...)
	}
	c.updateInterest()
}

func (c *Conn) resumeOutput() {
	if c.IsBlocked() {
		c.backlog = c.backlog[c.send([][]byte{c.backlog}):]
	}
	if !c.IsBlocked() {
		c.backlog, c.isAwaitingWritable = nil, false
		c.updateInterest()
		c.shutDownIfSent()
		c.notifyWritable()
	}
}

func (c *Conn) send(buffers [][]byte) int {
	size, err := c.loop.writer.send(c.descriptor, buffers)
	if err == nil {
		c.loop.pacer.addOutput(size, c.loop.now)
		c.loop.window.addWrite(queuedWrite{c, c.writtenSize - int64(len(c.backlog)), size, c.loop.now})
		return size
	}
	if !isTransient(err) {
		c.fail(os.NewSyscallError("write", err))
	}
	return 0
}

func (c *Conn) shutDownIfSent() {
	if c.isWriteClosed && !c.IsBlocked() && c.state != stateClosed {
		if err := unix.Shutdown(c.descriptor, unix.SHUT_WR); err != nil {
			c.fail(os.NewSyscallError("shutdown", err))
		}
	}
}

func (c *Conn) updateInterest() {
	var required interest
	if c.state != stateConnecting && !c.isReadingPaused && (c.tls == nil || !c.tls.isScheduled) {
		required |= interestRead
	}
	if c.state == stateConnecting || c.IsBlocked() || c.isAwaitingWritable {
		required |= interestWrite
	}
	if required == c.interest || c.state == stateClosed {
		return
	}
	c.interest = required
	if err := c.loop.poller.modify(c.descriptor, required); err != nil {
		c.fail(err)
	}
}

// socketError returns the socket's pending error, or fallback if it has none.
func (c *Conn) socketError(fallback error) error {
	code, err := unix.GetsockoptInt(c.descriptor, unix.SOL_SOCKET, unix.SO_ERROR)
	switch {
	case err != nil:
		return os.NewSyscallError("getsockopt", err)
	case code != 0:
		return unix.Errno(code)
	}
	return fallback
}

func isTransient(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }
