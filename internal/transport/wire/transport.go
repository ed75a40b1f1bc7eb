package wire

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/transport/tlsrecord"
)

const (
	// writeBufferSize holds a record that starts with keyframes, so that a record is one write.
	writeBufferSize = 512 << 10
	// maxDirectWriteSize bounds the time of a Flush to about a millisecond, and the bytes that it may have to copy.
	maxDirectWriteSize = 1 << 20
	// maxDeadlineLateness is how late a silence timeout may fire before this process is taken to have been stalled.
	maxDeadlineLateness = 20 * time.Millisecond
	// stallGracePeriod is how long a read continues after such a stall, during which data may have arrived unread.
	stallGracePeriod = 100 * time.Millisecond
)

// writerPool holds the buffers of other streams than a tlsrecord.Conn, which are needed only during a write.
var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

// deferringSocket is a socket whose Write, while it is deferring, keeps the bytes that the kernel does not take instead of blocking.
type deferringSocket interface {
	setDeferring(isDeferring bool)
	hasDeferredBytes() bool
	// writeDeferredBytes blocks.
	writeDeferredBytes() error
}

// findDeferringSocket returns nil unless stream is a deferringSocket, or wraps one and has the NetConn method of tls.Conn.
func findDeferringSocket(stream net.Conn) deferringSocket {
	switch stream := stream.(type) {
	case deferringSocket:
		return stream
	case *tlsrecord.Conn:
		return findDeferringSocket(stream.Conn)
	case interface{ NetConn() net.Conn }:
		return findDeferringSocket(stream.NetConn())
	}
	return nil
}

// transport is the byte stream under a Conn.
type transport struct {
	stream net.Conn
	// socket is nil if every write may block.
	socket                   deferringSocket
	silenceTimeout           time.Duration
	minTimeoutRoundTripCount int
	// silenceExtension applies to the next Read.
	silenceExtension time.Duration
	// longestSilence is the longest duration of a Read. It is measured only with a silence timeout.
	longestSilence time.Duration
	// readEndOffset is the time from createdAt to the end of the last Read, with the same condition.
	readEndOffset atomic.Int64
	createdAt     time.Time
}

// NewTLSClient is like tls.Client, with the record layer of package tlsrecord.
func NewTLSClient(socket net.Conn, config *tls.Config) *tlsrecord.Conn {
	return tlsrecord.NewConn(wrapRawSocket(socket), config, tlsrecord.Client)
}

func newTransport(stream net.Conn) *transport {
	t := &transport{stream: wrapRawSocket(stream), createdAt: time.Now()}
	if t.socket = findDeferringSocket(t.stream); t.socket != nil {
		t.socket.setDeferring(true)
	}
	return t
}

func (t *transport) Read(buffer []byte) (int, error) {
	if t.silenceTimeout == 0 {
		return t.stream.Read(buffer)
	}
	startTime := time.Now().Add(t.silenceExtension)
	t.silenceExtension = 0
	size, err := t.readUntil(buffer, startTime.Add(t.silenceTimeout))
	if size == 0 && errors.Is(err, os.ErrDeadlineExceeded) && time.Since(startTime) > t.silenceTimeout+maxDeadlineLateness {
		size, err = t.readUntil(buffer, time.Now().Add(stallGracePeriod))
	}
	if size == 0 && errors.Is(err, os.ErrDeadlineExceeded) && t.minTimeoutRoundTripCount > 0 {
		if path, pathErr := t.measurePath(); pathErr == nil {
			size, err = t.readUntil(buffer, startTime.Add(time.Duration(t.minTimeoutRoundTripCount)*path.RoundTrip))
		}
	}
	endOffset := time.Since(t.createdAt)
	t.readEndOffset.Store(int64(endOffset))
	t.longestSilence = max(t.longestSilence, endOffset-startTime.Sub(t.createdAt))
	return size, err
}

func (t *transport) readUntil(buffer []byte, deadline time.Time) (int, error) {
	if err := t.stream.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	return t.stream.Read(buffer)
}

// writeSlicesAndWait returns once the kernel has slices and all earlier bytes.
func (t *transport) writeSlicesAndWait(slices [][]byte) error {
	if t.socket == nil {
		return t.writeSlices(slices)
	}
	t.socket.setDeferring(false)
	err := t.writeSlices(slices)
	t.socket.setDeferring(true)
	// This also waits for a write of TLS's own that has blocked meanwhile.
	return cmp.Or(err, t.socket.writeDeferredBytes())
}

func (t *transport) writeSlices(slices [][]byte) error {
	if encrypted, isTLS := t.stream.(*tlsrecord.Conn); isTLS {
		return encrypted.WriteBuffers(slices)
	}
	// Small slices are joined, so that each does not cost a system call. What exceeds the buffer is not copied.
	writer := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(t.stream)
	for _, slice := range slices {
		_, _ = writer.Write(slice) // Flush returns the first error.
	}
	return writer.Flush()
}
