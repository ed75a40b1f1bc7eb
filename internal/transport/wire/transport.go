package wire

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

const (
	maxTLSRecordSize = 16 << 10
	// maxDeadlineLateness is how late a silence timeout may fire before this process is taken to have been stalled.
	maxDeadlineLateness = 20 * time.Millisecond
	// stallGracePeriod is how long a read continues after such a stall, during which data may have arrived unread.
	stallGracePeriod = 100 * time.Millisecond
)

var recordWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxTLSRecordSize) }}

// transport is the byte stream under a Conn.
type transport struct {
	stream net.Conn
	socket net.Conn
	// batcher is the layer between TLS and the socket. It is nil if this package has not set up TLS.
	batcher        *batchingConn
	silenceTimeout time.Duration
	// longestSilence is the longest duration of a Read. It is measured only with a silence timeout.
	longestSilence time.Duration
}

// newTLSTransport layers TLS on socket. wrap is tls.Client or tls.Server.
func newTLSTransport(socket net.Conn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) (*transport, *tls.Conn) {
	stream := wrap(newBatchingConn(socket), config)
	return newTransport(stream), stream
}

// NewTLSClient is tls.Client, except that a Conn on the result makes one system call for many TLS records.
func NewTLSClient(socket net.Conn, config *tls.Config) *tls.Conn {
	return tls.Client(newBatchingConn(socket), config)
}

func newTransport(stream net.Conn) *transport {
	if tlsStream, isTLS := stream.(*tls.Conn); isTLS {
		if batcher, isBatching := tlsStream.NetConn().(*batchingConn); isBatching {
			return &transport{stream: stream, socket: batcher.Conn, batcher: batcher}
		}
	}
	return &transport{stream: wrapRawSocket(stream), socket: stream}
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
	if err := t.socket.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	return t.stream.Read(buffer)
}

func (t *transport) writeSlices(slices [][]byte) error {
	if t.batcher == nil {
		return writeCoalesced(t.stream, slices, &socketWriterPool)
	}
	return t.batcher.batchWrites(func() error { return writeCoalesced(t.stream, slices, &recordWriterPool) })
}

// writeCoalesced joins small slices in a buffer from writerPool, so that each does not cost a TLS record or a system
// call. What exceeds the buffer is not copied.
func writeCoalesced(destination io.Writer, slices [][]byte, writerPool *sync.Pool) error {
	writer := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(destination)
	for _, slice := range slices {
		_, _ = writer.Write(slice) // Flush returns the first error.
	}
	return writer.Flush()
}
