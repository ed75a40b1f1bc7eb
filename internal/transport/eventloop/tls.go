package eventloop

import (
	"crypto/tls"
	"errors"
	"iter"
	"net"
	"os"
	"slices"
	"time"

	"vaselka/internal/transport/tlsrecord"
)

// maxKeyUpdateBacklog bounds the backlog of a peer that requests key updates and does not read the answers, which
// is the only output that a handler does not control.
const maxKeyUpdateBacklog = 1 << 20

var errKeyUpdateFlood = errors.New("TLS peer requests key updates but does not read")

// tlsSession adapts crypto/tls, which expects a blocking net.Conn, to the loop. It is that net.Conn. It ends with the
// handshake if a tlsrecord.Layer takes over.
//
// A handshake cannot be resumed after an error, so it runs as a coroutine that yields when it lacks input. After
// the handshake, crypto/tls treats a timeout as resumable, and a read without input returns one.
type tlsSession struct {
	// Conn is nil: crypto/tls calls only the methods that are defined below.
	net.Conn
	owner  *Conn
	stream *tlsrecord.Handshake
	// input is ciphertext in the loop's buffer that stream has not read yet.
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
	session.stream = tlsrecord.Server(session, config)
	return session
}

func newTLSClient(owner *Conn, config *tls.Config) *tlsSession {
	session := &tlsSession{owner: owner}
	session.stream = tlsrecord.Client(session, config)
	return session
}

// NegotiatedProtocol returns the ALPN protocol of an open connection, or "" if there is none.
func (c *Conn) NegotiatedProtocol() string { return c.negotiatedProtocol }

// CipherSuite returns the TLS cipher suite of an open connection, or 0 for cleartext.
func (c *Conn) CipherSuite() uint16 { return c.cipherSuite }

func (s *tlsSession) Read(buffer []byte) (int, error) {
	for s.yield != nil && len(s.input) == 0 {
		if s.input = s.owner.readCiphertext(); len(s.input) == 0 && !s.yield(struct{}{}) {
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

// openRecords appends the plaintext of ciphertext to output. crypto/tls keeps an incomplete record.
func (s *tlsSession) openRecords(output, ciphertext []byte) (extended []byte, err error) {
	for s.input = ciphertext; err == nil; {
		var size int
		output = slices.Grow(output, tlsrecord.MaxRecordSize)
		size, err = s.stream.Read(output[len(output):cap(output)])
		output = output[:len(output)+size]
	}
	switch s.input = nil; {
	case len(s.owner.loop.encryptedOutput) > 0 && len(s.owner.backlog) > maxKeyUpdateBacklog:
		return output, errKeyUpdateFlood
	case errors.Is(err, os.ErrDeadlineExceeded):
		return output, nil
	}
	return output, err
}

func (c *Conn) scheduleHandshake() {
	if c.tls.isServer && c.tls.hasAnswered {
		// The expensive step is done, and the client's first request is already waiting behind its last message.
		c.advanceHandshake()
		return
	}
	c.tls.isScheduled = true
	c.updateInterest()
	c.loop.handshakes.push(queuedConn{c, c.inputStart})
}

func (c *Conn) advanceHandshake() {
	session := c.tls
	if c.state == stateClosed {
		return
	}
	if session.resume == nil {
		session.resume, session.stop = iter.Pull(func(yield func(struct{}) bool) {
			session.yield = yield
			session.handshakeError = session.stream.Handshake()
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
		c.finishHandshake()
	}
}

func (c *Conn) finishHandshake() {
	session := c.tls
	state := session.stream.ConnectionState()
	c.negotiatedProtocol, c.cipherSuite = state.NegotiatedProtocol, state.CipherSuite
	if c.records = session.stream.TakeOver(); c.records != nil {
		c.tls = nil
	}
	c.open()
	// The handshake may have read application records along with its last message, and left others unread.
	c.deliverCiphertext(session.input)
	c.read()
}
