package eventloop

import (
	"crypto/tls"
	"errors"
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
// During the handshake, a read without input yields. Afterwards it returns a timeout, which crypto/tls treats as resumable.
type tlsSession struct {
	// Conn is nil: crypto/tls calls only the methods that are defined below.
	net.Conn
	owner    *Conn
	isServer bool
	// hasAnswered means that the peer has received handshake messages from this side.
	hasAnswered bool
	// isScheduled means that a step of the handshake waits or runs, and isStarted that it has a coroutine.
	isScheduled, isStarted bool
	// thread is nil if the loop computes the handshake itself.
	thread *handshakeThread

	// The remaining members belong to that thread while a step runs.
	stream *tlsrecord.Handshake
	// input is ciphertext that stream has not read yet, and output what the step has written.
	input, output []byte
	resume        func() (struct{}, bool)
	stop          func()
	yield         func(struct{}) bool
	needsInput    bool
	// These are the result of the handshake.
	handshakeError     error
	negotiatedProtocol string
	cipherSuite        uint16
	records            *tlsrecord.Layer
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

// Write collects records, so that they leave with one system call.
func (s *tlsSession) Write(record []byte) (int, error) {
	output := &s.output
	if s.yield == nil {
		output = &s.owner.loop.encryptedOutput
	}
	*output = append(*output, record...)
	return len(record), nil
}

// SetWriteDeadline is called around the close_notify alert. Write never blocks, so there is nothing to limit.
func (s *tlsSession) SetWriteDeadline(time.Time) error { return nil }

// RemoteAddr is the session cache key of a client that has no server name.
func (s *tlsSession) RemoteAddr() net.Addr { return &net.TCPAddr{} }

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
