package eventloop

import (
	"crypto/tls"
	"errors"
	"iter"
	"net"
	"os"
	"slices"
	"time"
)

// maxKeyUpdateBacklog bounds the backlog of a peer that requests key updates and does not read the answers, which
// is the only output that a handler does not control.
const maxKeyUpdateBacklog = 1 << 20

var errKeyUpdateFlood = errors.New("TLS peer requests key updates but does not read")

// tlsSession adapts crypto/tls, which expects a blocking net.Conn, to the loop. It is that net.Conn.
//
// A handshake cannot be resumed after an error, so it runs as a coroutine that yields when it lacks input. After
// the handshake, crypto/tls treats a timeout as resumable, and a read without input returns one.
type tlsSession struct {
	// Conn is nil: crypto/tls calls only the methods that are defined below.
	net.Conn
	owner   *Conn
	records *tls.Conn
	// input is ciphertext in the loop's buffer that records has not read yet.
	input []byte

	isServer bool
	// hasAnswered means that the peer has received handshake messages from this side.
	hasAnswered    bool
	isScheduled    bool
	resume         func() (struct{}, bool)
	stop           func()
	yield          func(struct{}) bool
	handshakeError error
}

func newTLSServer(owner *Conn, config *tls.Config) *tlsSession {
	session := &tlsSession{owner: owner, isServer: true}
	session.records = tls.Server(session, config)
	return session
}

func newTLSClient(owner *Conn, config *tls.Config) *tlsSession {
	session := &tlsSession{owner: owner}
	session.records = tls.Client(session, config)
	return session
}

// NegotiatedProtocol returns the ALPN protocol of an open connection, or "" if there is none.
func (c *Conn) NegotiatedProtocol() string {
	if c.tls == nil {
		return ""
	}
	return c.tls.records.ConnectionState().NegotiatedProtocol
}

func (s *tlsSession) Read(buffer []byte) (int, error) {
	for s.yield != nil {
		if size := s.owner.readSocket(buffer); size > 0 {
			return size, nil
		}
		if !s.yield(struct{}{}) {
			return 0, net.ErrClosed
		}
	}
	if len(s.input) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	size := copy(buffer, s.input)
	s.input = s.input[size:]
	return size, nil
}

// Write collects records, so that flushRecords sends them with one system call.
func (s *tlsSession) Write(record []byte) (int, error) {
	loop := s.owner.loop
	loop.encryptedOutput = append(loop.encryptedOutput, record...)
	return len(record), nil
}

// SetWriteDeadline is called around the close_notify alert. Write never blocks, so there is nothing to limit.
func (s *tlsSession) SetWriteDeadline(time.Time) error { return nil }

// RemoteAddr is the session cache key of a client that has no server name.
func (s *tlsSession) RemoteAddr() net.Addr { return &net.TCPAddr{} }

func (s *tlsSession) stopHandshake() {
	if s.stop != nil {
		s.stop()
		s.resume, s.stop, s.yield = nil, nil, nil
		s.owner.flushRecords()
	}
}

func (c *Conn) scheduleHandshake() {
	if c.tls.isServer && c.tls.hasAnswered {
		// The expensive step is done, and the client's first request is already waiting behind its last message.
		c.advanceHandshake()
		return
	}
	c.tls.isScheduled = true
	c.updateInterest()
	c.loop.handshakes.push(c)
}

func (c *Conn) advanceHandshake() {
	session := c.tls
	if c.state == stateClosed {
		return
	}
	if session.resume == nil {
		session.resume, session.stop = iter.Pull(func(yield func(struct{}) bool) {
			session.yield = yield
			session.handshakeError = session.records.Handshake()
		})
	}
	_, isWaiting := session.resume()
	session.isScheduled = false
	session.hasAnswered = session.hasAnswered || len(c.loop.encryptedOutput) > 0
	c.flushRecords()
	if isWaiting {
		c.updateInterest()
		return
	}
	session.stopHandshake()
	if session.handshakeError != nil {
		c.fail(session.handshakeError)
	}
	if c.state != stateClosed {
		c.open()
		// The handshake may have read application records along with its last message, and left others unread.
		c.decryptInput()
		c.read()
	}
}

func (c *Conn) readEncrypted() {
	buffer := slices.Grow(c.loop.encryptedInput, readSize)
	c.loop.encryptedInput = buffer
	if size := c.readSocket(buffer[:readSize]); size > 0 {
		c.tls.input = buffer[:size]
		c.decryptInput()
	}
}

func (c *Conn) decryptInput() {
	const maxPlaintextSize = 16 << 10
	input := c.prepareInput()
	var err error
	for err == nil {
		var size int
		input = slices.Grow(input, maxPlaintextSize)
		size, err = c.tls.records.Read(input[len(input):cap(input)])
		input = input[:len(input)+size]
	}
	c.loop.input, c.tls.input = input, nil
	// Reading can produce an alert or the answer to a key update.
	if len(c.loop.encryptedOutput) > 0 && len(c.backlog) > maxKeyUpdateBacklog {
		c.fail(errKeyUpdateFlood)
	}
	c.flushRecords()
	if len(input) > len(c.unconsumedInput) && c.state == stateOpen {
		c.deliver(input)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		c.fail(err)
	}
}

func (c *Conn) writeEncrypted(buffers [][]byte) {
	// Each call of records.Write starts a new record, so the buffers are joined first.
	output := c.loop.output[:0]
	for index, buffer := range buffers {
		output = append(output, buffer...)
		if len(output) == 0 || buffer != nil && index < len(buffers)-1 {
			continue
		}
		if _, err := c.tls.records.Write(output); err != nil {
			c.fail(err)
		}
		output = output[:0]
	}
	c.loop.output = output
	c.flushRecords()
}

func (c *Conn) sendCloseNotify() {
	if err := c.tls.records.CloseWrite(); err != nil {
		c.fail(err)
	}
	c.flushRecords()
}

func (c *Conn) flushRecords() {
	records := c.loop.encryptedOutput
	c.loop.encryptedOutput = records[:0]
	if len(records) > 0 && c.state != stateClosed && !c.isWriteClosed {
		c.writeSocket([][]byte{records})
	}
}
