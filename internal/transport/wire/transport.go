package wire

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"vaselka/internal/transport/tlsrecord"
)

const (
	// writeBufferSize holds a record that starts with keyframes, so that a record is one write.
	writeBufferSize = 512 << 10
	// maxDeadlineLateness is how late a silence timeout may fire before this process is taken to have been stalled.
	maxDeadlineLateness = 20 * time.Millisecond
	// stallGracePeriod is how long a read continues after such a stall, during which data may have arrived unread.
	stallGracePeriod = 100 * time.Millisecond
)

// writerPool holds the buffers of other streams than a tlsrecord.Conn, which are needed only during a write.
var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

// transport is the byte stream under a Conn.
type transport struct {
	stream         net.Conn
	silenceTimeout time.Duration
	// longestSilence is the longest duration of a Read. It is measured only with a silence timeout.
	longestSilence time.Duration
}

// NewTLSClient is like tls.Client, with the record layer of package tlsrecord.
func NewTLSClient(socket net.Conn, config *tls.Config) *tlsrecord.Conn {
	return tlsrecord.NewConn(wrapRawSocket(socket), config, tlsrecord.Client)
}

func newTransport(stream net.Conn) *transport {
	return &transport{stream: wrapRawSocket(stream)}
}

func (t *transport) Read(buffer []byte) (int, error) {
	if t.silenceTimeout == 0 {
		return t.stream.Read(buffer)
	}
	startTime := time.Now()
	size, err := t.readUntil(buffer, startTime.Add(t.silenceTimeout))
	if size == 0 && errors.Is(err, os.ErrDeadlineExceeded) && time.Since(startTime) > t.silenceTimeout+maxDeadlineLateness {
		size, err = t.readUntil(buffer, time.Now().Add(stallGracePeriod))
	}
	t.longestSilence = max(t.longestSilence, time.Since(startTime))
	return size, err
}

func (t *transport) readUntil(buffer []byte, deadline time.Time) (int, error) {
	if err := t.stream.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	return t.stream.Read(buffer)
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
