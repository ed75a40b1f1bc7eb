package httpserver

import (
	"bytes"
	"net/http"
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

// Response is an immutable response, encoded once for any number of streams.
type Response struct {
	status   int
	fields   []Field
	body     [][]byte
	bodySize int
	// closesConnection makes the server refuse further requests on the connection, and close it.
	closesConnection bool
	// http1Head lacks the fields that depend on the connection or the time, and the final empty line. http2Head is a
	// header block that uses no dynamic table, so it is valid on every connection.
	http1Head []byte
	http2Head []byte
}

// NewResponse returns a response whose body is the concatenation of body. It keeps fields and body.
func NewResponse(status int, fields []Field, body ...[]byte) *Response {
	response := &Response{status: status, fields: fields}
	for _, chunk := range body {
		if len(chunk) > 0 {
			response.body = append(response.body, chunk)
			response.bodySize += len(chunk)
		}
	}
	response.encodeHeads()
	return response
}

// NewClosingResponse is like NewResponse, but the server closes the connection after it.
func NewClosingResponse(status int, fields []Field, body ...[]byte) *Response {
	response := NewResponse(status, fields, body...)
	response.closesConnection = true
	return response
}

// NewStreamedResponse returns a head for Stream.Begin.
func NewStreamedResponse(status int, fields []Field) *Response {
	response := &Response{status: status, fields: fields, bodySize: streamedSize}
	response.encodeHeads()
	return response
}

// GetResponse implements ResponseSource.
func (r *Response) GetResponse() *Response { return r }

// GetStatus returns the status code.
func (r *Response) GetStatus() int { return r.status }

// GetBody returns the body's non-empty chunks, which the caller must not modify.
func (r *Response) GetBody() [][]byte { return r.body }

func (r *Response) hasContentLength() bool {
	return r.bodySize != streamedSize && r.status != http.StatusNoContent
}

func (r *Response) encodeHeads() {
	status := strconv.Itoa(r.status)
	http1Head := append(make([]byte, 0, 320), "HTTP/1.1 "+status+" "+http.StatusText(r.status)+"\r\n"...)
	fields := make([]Field, 0, 12)
	fields = append(append(fields, Field{":status", status}), r.fields...)
	if r.hasContentLength() {
		fields = append(fields, Field{"Content-Length", strconv.Itoa(r.bodySize)})
	}
	for _, field := range fields[1:] {
		http1Head = appendHTTP1Field(http1Head, field)
	}
	r.http1Head, r.http2Head = http1Head, encodeHTTP2Fields(fields...)
}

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
	// The encoder starts with disableDynamicTable, which a connection sends only in its first block.
	return block.Bytes()[1:]
}
