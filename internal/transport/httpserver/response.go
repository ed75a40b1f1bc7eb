package httpserver

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http2/hpack"
)

// streamedSize is the body size of a response whose length is unknown.
const streamedSize = -1

// Field is a header field. Its value must not come from a client.
type Field struct {
	Name  string
	Value string
}

// Head is a status and header fields, encoded once for any number of responses.
type Head struct {
	status int
	fields []Field
	// http1Head lacks the fields that depend on the connection or the time, and the final empty line. http2Head is a
	// header block that uses no dynamic table, so it is valid on every connection.
	http1Head []byte
	http2Head []byte
	// slotted and http2Literals replace http2Head in a head of NewFrequentHead.
	slotted       []slottedField
	http2Literals []byte
}

// NewHead returns a head that keeps fields. They must not include Content-Length.
func NewHead(status int, fields []Field) *Head {
	code := strconv.Itoa(status)
	head := &Head{status: status, fields: fields, http1Head: []byte("HTTP/1.1 " + code + " " + http.StatusText(status) + "\r\n")}
	for _, field := range fields {
		head.http1Head = appendHTTP1Field(head.http1Head, field)
	}
	head.http2Head = encodeHTTP2Fields(append([]Field{{":status", code}}, fields...)...)
	return head
}

// Response is an immutable response, for any number of streams.
type Response struct {
	*Head
	body     [][]byte
	bodySize int
	// buffers are the allocations that contain body. Without any, each chunk is its own.
	buffers []*SharedBuffer
	// contentLength is empty if the response has no such field.
	contentLength string
	// closesConnection makes the server refuse further requests on the connection, and close it.
	closesConnection bool
	// hasEarlyField gives the HTTP/2 header a TLS record of its own.
	hasEarlyField bool
}

// NewResponse returns a response whose body is the concatenation of body. It keeps the chunks.
func (h *Head) NewResponse(body ...[]byte) *Response {
	response := &Response{Head: h}
	for _, chunk := range body {
		if len(chunk) > 0 {
			response.body = append(response.body, chunk)
			response.bodySize += len(chunk)
		}
	}
	if h.status != http.StatusNoContent && h.status != http.StatusNotModified {
		response.contentLength = strconv.Itoa(response.bodySize)
	}
	return response
}

// NewSharedResponse is NewResponse for chunks that are slices of buffers.
func (h *Head) NewSharedResponse(buffers []*SharedBuffer, body ...[]byte) *Response {
	response := h.NewResponse(body...)
	response.buffers = slices.Clip(buffers)
	return response
}

// NewResponse returns a response with a head of its own.
func NewResponse(status int, fields []Field, body ...[]byte) *Response {
	return NewHead(status, fields).NewResponse(body...)
}

// NewClosingResponse is like NewResponse, but the server closes the connection after it.
func NewClosingResponse(status int, fields []Field, body ...[]byte) *Response {
	response := NewResponse(status, fields, body...)
	response.closesConnection = true
	return response
}

// NewBodilessResponse returns the answer to a HEAD request for a body of bodySize bytes.
func (h *Head) NewBodilessResponse(bodySize int) *Response {
	return &Response{Head: h, contentLength: strconv.Itoa(bodySize)}
}

// NewStreamedResponse returns a response for Stream.Begin.
func (h *Head) NewStreamedResponse() *Response { return &Response{Head: h, bodySize: streamedSize} }

// WithEarlyField returns a copy of the response with one more field, which the client can read before the body. A full
// TLS record exceeds TCP's initial window, and so would delay the header by a round trip.
func (r *Response) WithEarlyField(field Field) *Response {
	extended := *r
	extended.Head, extended.hasEarlyField = NewHead(r.status, append(slices.Clip(r.fields), field)), true
	return &extended
}

// HasReleasedBuffer reports that the response keeps an allocation alive that its application has dropped.
func (r *Response) HasReleasedBuffer() bool {
	return slices.ContainsFunc(r.buffers, (*SharedBuffer).IsReleased)
}

// Response implements ResponseSource.
func (r *Response) Response() *Response { return r }

// Status returns the status code.
func (h *Head) Status() int { return h.status }

// Body returns the body's non-empty chunks, which the caller must not modify.
func (r *Response) Body() [][]byte { return r.body }

func appendHTTP1Field(head []byte, field Field) []byte {
	return append(append(append(append(head, field.Name...), ": "...), field.Value...), "\r\n"...)
}

// disableDynamicTable is the HPACK instruction that sets the dynamic table's size to 0.
const disableDynamicTable = 0x20

func encodeHTTP2Fields(fields ...Field) []byte {
	block := bytes.NewBuffer(make([]byte, 0, 160))
	encoder := hpack.NewEncoder(block)
	encoder.SetMaxDynamicTableSize(0)
	for _, field := range fields {
		// Writing to a bytes.Buffer cannot fail.
		_ = encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(field.Name), Value: field.Value})
	}
	// The encoder starts with disableDynamicTable, which a connection sends only if its client asks.
	return block.Bytes()[1:]
}

// encodeInsertion returns the representation that adds field to the dynamic table, and depends on no entry of that.
func encodeInsertion(field Field) []byte {
	name := strings.ToLower(field.Name)
	block := append(make([]byte, 0, maxEntrySize), insertedField)
	return appendHuffmanString(appendHuffmanString(block, name), field.Value)
}

// appendHuffmanString appends an HPACK string literal of fewer than 127 bytes, with Huffman coding if that is shorter.
func appendHuffmanString(block []byte, text string) []byte {
	if length := hpack.HuffmanEncodeLength(text); length < uint64(len(text)) {
		return hpack.AppendHuffmanString(append(block, prefixFlag|byte(length)), text)
	}
	return appendShortString(block, text)
}

// BodySize returns the total size of Body.
func (r *Response) BodySize() int { return r.bodySize }
