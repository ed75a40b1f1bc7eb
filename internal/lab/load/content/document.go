package content

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// MaxTextSize bounds a playlist, compressed or not.
const MaxTextSize = 1 << 20

var gzipMagic = []byte{0x1f, 0x8b}

// gzipReaders saves the allocation of a 32 KiB window per playlist.
var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

// Document is a parsed playlist. It is immutable.
type Document[T any] struct {
	// Text is the decompressed body.
	Text  string
	Value T
	// Err is set if the body is invalid.
	Err error
}

// FindOrParse returns the document under key, which must include body. For a new key, it decompresses body if that
// is in gzip format, and passes the text to parse.
func FindOrParse[T any](table *Table[Document[T]], key, body []byte, parse func(text []byte) (T, error)) *Document[T] {
	if document := table.Find(key); document != nil {
		return document
	}
	return table.Insert(key, parseDocument(body, parse))
}

func parseDocument[T any](body []byte, parse func(text []byte) (T, error)) *Document[T] {
	text, err := decompress(body)
	if err != nil {
		return &Document[T]{Err: fmt.Errorf("decompress a playlist of %d bytes: %w", len(body), err)}
	}
	if len(text) > MaxTextSize {
		return &Document[T]{Err: fmt.Errorf("the playlist has over %d bytes", MaxTextSize)}
	}
	value, err := parse(text)
	return &Document[T]{Text: string(text), Value: value, Err: err}
}

func decompress(body []byte) ([]byte, error) {
	if !bytes.HasPrefix(body, gzipMagic) {
		return body, nil
	}
	reader := gzipReaders.Get().(*gzip.Reader)
	defer gzipReaders.Put(reader)
	if err := reader.Reset(bytes.NewReader(body)); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reader, MaxTextSize+1))
}

// AppendText appends data to the body of a playlist or an error, and drops what FindOrParse would refuse anyway.
func AppendText(body, data []byte) []byte {
	return append(body, data[:min(len(data), MaxTextSize+1-len(body))]...)
}
