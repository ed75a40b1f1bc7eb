package tlsrecord

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
)

const (
	readBufferSize = 64 << 10
	// maxWriteSize bounds the plaintext of one system call. It holds the keyframes of all rungs of a channel.
	maxWriteSize = 512 << 10
)

// outputPool holds the buffers for ciphertext, which a connection needs only during a write.
var outputPool = sync.Pool{New: func() any { return new([]byte) }}

// Conn is a blocking TLS connection that makes one system call for many records, with or without a Layer. One
// goroutine may read while another writes. It sends no close_notify, so its protocol must delimit messages itself.
type Conn struct {
	// Conn is the socket.
	net.Conn
	socket bufferedSocket

	handshakeOnce  sync.Once
	handshakeError error
	state          tls.ConnectionState
	// stream is nil once layer has taken over.
	stream *Handshake
	layer  *Layer
	// plaintext[readOffset:] has been opened but not read.
	plaintext  []byte
	readOffset int
}

// NewConn returns a connection whose handshake has not started. newStream is Client or Server.
func NewConn(socket net.Conn, config *tls.Config, newStream func(net.Conn, *tls.Config) *Handshake) *Conn {
	c := &Conn{Conn: socket, socket: bufferedSocket{Conn: socket, reader: bufio.NewReaderSize(socket, readBufferSize)}}
	c.stream = newStream(&c.socket, config)
	return c
}

// HandshakeContext runs the handshake once. The first read or write calls it.
func (c *Conn) HandshakeContext(ctx context.Context) error {
	c.handshakeOnce.Do(func() {
		if c.handshakeError = c.stream.HandshakeContext(ctx); c.handshakeError != nil {
			return
		}
		c.state = c.stream.ConnectionState()
		if c.layer = c.stream.TakeOver(); c.layer != nil {
			c.stream = nil
		}
	})
	return c.handshakeError
}

// ConnectionState returns the result of a successful handshake.
func (c *Conn) ConnectionState() tls.ConnectionState { return c.state }

// Read can be called again after a timeout.
func (c *Conn) Read(buffer []byte) (int, error) {
	if err := c.HandshakeContext(context.Background()); err != nil {
		return 0, err
	}
	if c.layer == nil {
		return c.stream.Read(buffer)
	}
	for c.readOffset == len(c.plaintext) && len(buffer) > 0 {
		input, err := c.peekRecords()
		if err != nil {
			return 0, err
		}
		// A record that fits is opened in the caller's buffer.
		if firstSize := min(readRecordSize(input), len(input)); len(buffer) < firstSize {
			c.plaintext, c.readOffset = c.openRecords(c.plaintext[:0], input[:firstSize]), 0
		} else if opened := c.openRecords(buffer[:0], input[:min(len(input), len(buffer))]); len(opened) > 0 {
			return len(opened), nil
		}
	}
	size := copy(buffer, c.plaintext[c.readOffset:])
	c.readOffset += size
	return size, nil
}

// peekRecords waits for a whole record, and returns all buffered input.
func (c *Conn) peekRecords() ([]byte, error) {
	if c.layer.openError != nil {
		return nil, c.layer.openError
	}
	reader := c.socket.reader
	input, err := reader.Peek(headerSize)
	if size := readRecordSize(input); err == nil && size <= MaxRecordSize {
		input, err = reader.Peek(size)
	}
	switch {
	case errors.Is(err, io.EOF) && len(input) > 0:
		return nil, io.ErrUnexpectedEOF
	case err != nil:
		return nil, err
	}
	return reader.Peek(reader.Buffered())
}

func (c *Conn) openRecords(output, input []byte) []byte {
	output, remainder, _ := c.layer.Open(output, input) // The next peekRecords returns the error.
	_, _ = c.socket.reader.Discard(len(input) - len(remainder))
	return output
}

func (c *Conn) Write(data []byte) (int, error) {
	if err := c.WriteBuffers([][]byte{data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// WriteBuffers writes the concatenation of buffers. It changes the elements of buffers, but not their bytes.
func (c *Conn) WriteBuffers(buffers [][]byte) error {
	if err := c.HandshakeContext(context.Background()); err != nil {
		return err
	}
	output := outputPool.Get().(*[]byte)
	defer outputPool.Put(output)
	for len(buffers) > 0 {
		lastIndex, room := 0, maxWriteSize
		for ; lastIndex < len(buffers)-1 && len(buffers[lastIndex]) < room; lastIndex++ {
			room -= len(buffers[lastIndex])
		}
		last := buffers[lastIndex]
		buffers[lastIndex] = last[:min(len(last), room)]
		if err := c.writeRecords(output, buffers[:lastIndex+1]); err != nil {
			return err
		}
		if buffers = buffers[lastIndex:]; len(last) > room {
			buffers[0] = last[room:]
		} else {
			buffers = buffers[1:]
		}
	}
	return nil
}

func (c *Conn) writeRecords(output *[]byte, buffers [][]byte) error {
	if c.layer == nil {
		return c.socket.batchWrites(output, func() error { return c.stream.WriteBuffers(buffers) })
	}
	*output = c.layer.Seal((*output)[:0], buffers)
	_, err := c.socket.Conn.Write(*output)
	return err
}

// bufferedSocket reduces the system calls of crypto/tls, which makes one per record.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader

	// mutex guards batch, because crypto/tls also writes alerts and key updates from Read.
	mutex sync.Mutex
	batch *[]byte
}

func (s *bufferedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	*s.batch = append(*s.batch, data...)
	return len(data), nil
}

// batchWrites collects the writes that function makes in batch, and writes them when it returns.
func (s *bufferedSocket) batchWrites(batch *[]byte, function func() error) error {
	s.mutex.Lock()
	s.batch, *batch = batch, (*batch)[:0]
	s.mutex.Unlock()

	err := function()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch = nil; err == nil {
		_, err = s.Conn.Write(*batch)
	}
	return err
}
