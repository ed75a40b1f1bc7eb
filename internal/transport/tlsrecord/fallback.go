package tlsrecord

import (
	"bufio"
	"sync"
)

var recordWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxPlaintextSize) }}

// WriteBuffers is the counterpart of Layer.Seal for a connection that crypto/tls keeps. Each call of Write starts a
// record, so it joins the buffers first.
func (h *Handshake) WriteBuffers(buffers [][]byte) error {
	writer := recordWriterPool.Get().(*bufio.Writer)
	defer recordWriterPool.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(h.Conn)
	for _, buffer := range buffers {
		// The last Flush returns the first error.
		if _, _ = writer.Write(buffer); buffer == nil {
			_ = writer.Flush()
		}
	}
	return writer.Flush()
}
