package wire

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"
)

const (
	maxTLSRecordSize      = 16 << 10
	socketReadBufferSize  = 64 << 10
	socketWriteBufferSize = 256 << 10
)

// Write buffers are pooled because a connection needs one only during a write.
var (
	streamWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 4*maxTLSRecordSize) }}
	socketWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, socketWriteBufferSize) }}
)

// transport is the byte stream under a Conn.
type transport struct {
	stream net.Conn
	socket net.Conn
	// batcher is the layer between TLS and the socket. It is nil for a connection made by NewConn.
	batcher        *batchingConn
	silenceTimeout time.Duration
}

// newTLSTransport layers TLS on socket. wrap is tls.Client or tls.Server.
func newTLSTransport(socket net.Conn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) (*transport, *tls.Conn) {
	batcher := &batchingConn{Conn: socket, reader: bufio.NewReaderSize(socket, socketReadBufferSize)}
	stream := wrap(batcher, config)
	return &transport{stream: stream, socket: socket, batcher: batcher}, stream
}

func (t *transport) Read(buffer []byte) (int, error) {
	if t.silenceTimeout > 0 {
		if err := t.socket.SetReadDeadline(time.Now().Add(t.silenceTimeout)); err != nil {
			return 0, err
		}
	}
	return t.stream.Read(buffer)
}

func (t *transport) writeSlices(slices [][]byte) error {
	if t.batcher == nil {
		return writeCoalesced(t.stream, slices)
	}
	return t.batcher.batchWrites(func() error { return writeCoalesced(t.stream, slices) })
}

// writeCoalesced joins small slices, so that each does not cost a TLS record or a system call.
func writeCoalesced(destination io.Writer, slices [][]byte) error {
	writer := streamWriterPool.Get().(*bufio.Writer)
	defer streamWriterPool.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(destination)
	for _, slice := range slices {
		_, _ = writer.Write(slice) // Flush returns the first error.
	}
	return writer.Flush()
}

// batchingConn reduces system calls under crypto/tls, which otherwise makes one per 16 KiB record.
type batchingConn struct {
	net.Conn
	reader *bufio.Reader

	// mutex guards writer, because crypto/tls also writes alerts and key updates from Read.
	mutex  sync.Mutex
	writer *bufio.Writer
}

func (c *batchingConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *batchingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer == nil {
		return c.Conn.Write(data)
	}
	return c.writer.Write(data)
}

// batchWrites buffers the writes that function makes, and flushes them when it returns.
func (c *batchingConn) batchWrites(function func() error) error {
	writer := socketWriterPool.Get().(*bufio.Writer)
	defer socketWriterPool.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(c.Conn)
	c.mutex.Lock()
	c.writer = writer
	c.mutex.Unlock()

	err := function()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writer = nil
	if err != nil {
		return err
	}
	return writer.Flush()
}
