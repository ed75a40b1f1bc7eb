// Package frontend holds what the HTTP handlers of the edge and the router share: the form of their errors, CORS, and
// the treatment of requests that are not for playback.
package frontend

import (
	"bytes"
	"net/http"
	"sync"

	"github.com/klauspost/compress/gzip"

	"vaselka/internal/transport/httpserver"
)

// ReasonHeader names the cause of an error.
const ReasonHeader = "Vaselka-Reason"

// The values of ReasonHeader in a 503. Only ReasonNotReady means that the node is healthy.
const (
	ReasonNotReady       = "not-ready"
	ReasonUnconfirmed    = "unconfirmed"
	ReasonOverloaded     = "overloaded"
	ReasonBusy           = "busy"
	ReasonSuspended      = "suspended"
	ReasonDraining       = "draining"
	ReasonRungShed       = "rung-shed"
	ReasonNoPlaybackKeys = "no-playback-keys"
)

// The values of ReasonHeader in a 404 for a channel. Only a router tells them apart; an edge sends ReasonNotLive.
const (
	ReasonNotLive       = "not-live"
	ReasonNoSuchChannel = "no-such-channel"
)

// Header fields of many responses.
var (
	AllowOriginField = httpserver.Field{Name: "Access-Control-Allow-Origin", Value: "*"}
	NoStoreField     = httpserver.Field{Name: "Cache-Control", Value: "no-store"}
	// PrivateField is NoStoreField for the caches that obey only "private" or a lifetime.
	PrivateField   = httpserver.Field{Name: "Cache-Control", Value: "private, no-store, max-age=0"}
	VaryField      = httpserver.Field{Name: "Vary", Value: "Accept-Encoding"}
	GzipField      = httpserver.Field{Name: "Content-Encoding", Value: "gzip"}
	PlainTextField = httpserver.Field{Name: "Content-Type", Value: "text/plain; charset=utf-8"}
	allowField     = httpserver.Field{Name: "Allow", Value: "GET, HEAD, OPTIONS"}
)

// UnknownPathResponse answers a path that names no resource.
var UnknownPathResponse = NewError(http.StatusNotFound, "unknown path: expected /live/{channel}/index.m3u8")

var (
	unknownMethodResponse = NewError(http.StatusMethodNotAllowed, "expected GET, HEAD or OPTIONS", allowField)
	preflightResponse     = httpserver.NewResponse(http.StatusNoContent, []httpserver.Field{
		allowField,
		AllowOriginField,
		{Name: "Access-Control-Allow-Headers", Value: "*"},
		{Name: "Access-Control-Max-Age", Value: "86400"},
	})
)

// NewError returns a response whose body is one line of text.
func NewError(status int, message string, fields ...httpserver.Field) *httpserver.Response {
	return httpserver.NewResponse(status, buildErrorFields(fields), []byte(message+"\n"))
}

// NewNotFound returns a 404 for a channel.
func NewNotFound(reason, message string) *httpserver.Response {
	return NewError(http.StatusNotFound, message, httpserver.Field{Name: ReasonHeader, Value: reason})
}

// NewRetryLater returns a 503.
func NewRetryLater(reason, message string) *httpserver.Response {
	return NewError(http.StatusServiceUnavailable, message, buildRetryFields(reason)...)
}

// NewRefusal returns a 503 after which the connection closes.
func NewRefusal(reason, message string) *httpserver.Response {
	return httpserver.NewClosingResponse(http.StatusServiceUnavailable, buildErrorFields(buildRetryFields(reason)), []byte(message+"\n"))
}

func buildErrorFields(fields []httpserver.Field) []httpserver.Field {
	return append(fields, AllowOriginField, NoStoreField, PlainTextField,
		httpserver.Field{Name: "Access-Control-Expose-Headers", Value: "Retry-After, " + ReasonHeader},
		httpserver.Field{Name: "X-Content-Type-Options", Value: "nosniff"})
}

func buildRetryFields(reason string) []httpserver.Field {
	return []httpserver.Field{{Name: "Retry-After", Value: "1"}, {Name: ReasonHeader, Value: reason}}
}

var gzipWriters = sync.Pool{New: func() any {
	// The level is valid, so there is no error.
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed)
	return writer
}}

// Compress returns the gzip encoding of a playlist.
func Compress(text []byte) []byte {
	writer := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	buffer := bytes.NewBuffer(make([]byte, 0, len(text)/3))
	writer.Reset(buffer)
	// Writing to a bytes.Buffer cannot fail.
	_, _ = writer.Write(text)
	_ = writer.Close()
	return buffer.Bytes()
}
