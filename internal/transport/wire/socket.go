package wire

import (
	"bufio"
	"net"
	"sync"
)

const (
	socketReadBufferSize = 64 << 10
	// socketWriteBufferSize holds a record that starts with keyframes, so that a record is one write.
	socketWriteBufferSize = 512 << 10
)

// Write buffers are pooled because a connection needs one only during a write.
var socketWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, socketWriteBufferSize) }}

// batchingConn reduces system calls under crypto/tls, which otherwise makes one per 16 KiB record.
type batchingConn struct {
	net.Conn
	reader *bufio.Reader

	// mutex guards writer, because crypto/tls also writes alerts and key updates from Read.
	mutex  sync.Mutex
	writer *bufio.Writer
}

func newBatchingConn(socket net.Conn) *batchingConn {
	socket = wrapRawSocket(socket)
	return &batchingConn{Conn: socket, reader: bufio.NewReaderSize(socket, socketReadBufferSize)}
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
