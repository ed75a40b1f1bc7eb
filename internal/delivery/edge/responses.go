package edge

import (
	"net/http"

	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// ReasonHeader names the cause of a 503. Only ReasonNotReady means that this edge is healthy.
const ReasonHeader = "Vaselka-Reason"

// The values of ReasonHeader.
const (
	ReasonNotReady    = "not-ready"
	ReasonUnconfirmed = "unconfirmed"
	ReasonOverloaded  = "overloaded"
)

var (
	allowOriginField = httpserver.Field{Name: "Access-Control-Allow-Origin", Value: "*"}
	noStoreField     = httpserver.Field{Name: "Cache-Control", Value: "no-store"}
	mediaHead        = httpserver.NewHead(http.StatusOK, []httpserver.Field{
		{Name: "Content-Type", Value: "video/mp4"},
		{Name: "Cache-Control", Value: "max-age=60, immutable"},
		allowOriginField,
	})
)

var playlistHeads = func() (heads [variantCount]*httpserver.Head) {
	for variant := range playlistVariant(variantCount) {
		fields := []httpserver.Field{
			noStoreField, allowOriginField, {Name: "Content-Type", Value: hls.ContentType}, {Name: "Vary", Value: "Accept-Encoding"},
		}
		if variant&variantBlocking != 0 {
			fields[0].Value = "max-age=1"
		}
		if variant&variantGzip != 0 {
			fields = append(fields, httpserver.Field{Name: "Content-Encoding", Value: "gzip"})
		}
		heads[variant] = httpserver.NewHead(http.StatusOK, fields)
	}
	return heads
}()

var (
	notReadyResponse = newError(http.StatusServiceUnavailable,
		"the requested part is not available yet", buildRetryFields(ReasonNotReady)...)
	unconfirmedResponse = newError(http.StatusServiceUnavailable,
		"this edge cannot confirm that the channel is current", buildRetryFields(ReasonUnconfirmed)...)
	overloadedResponse = newError(http.StatusServiceUnavailable,
		"this edge has too many requests of this kind in progress", buildRetryFields(ReasonOverloaded)...)
	refusedResponse = httpserver.NewClosingResponse(http.StatusServiceUnavailable,
		buildErrorFields(buildRetryFields(ReasonOverloaded)), []byte("this edge is at its viewer limit\n"))

	unknownPathResponse     = newError(http.StatusNotFound, "unknown path: expected /live/{channel}/index.m3u8")
	absentChannelResponse   = newError(http.StatusNotFound, "the channel does not exist or is not broadcasting")
	unknownRungResponse     = newError(http.StatusNotFound, "the channel has no such rung: index.m3u8 lists its rungs")
	missingMediaResponse    = newError(http.StatusNotFound, "this media was lost, has expired or never existed")
	tooFarAheadResponse     = newError(http.StatusBadRequest, "_HLS_msn and _HLS_part are too far beyond the live edge")
	unknownMethodResponse   = newError(http.StatusMethodNotAllowed, "expected GET, HEAD or OPTIONS", allowField)
	streamedSegmentResponse = mediaHead.NewStreamedResponse()
	allowField              = httpserver.Field{Name: "Allow", Value: "GET, HEAD, OPTIONS"}

	preflightResponse = httpserver.NewResponse(http.StatusNoContent, []httpserver.Field{
		allowField,
		allowOriginField,
		{Name: "Access-Control-Allow-Headers", Value: "CMCD-Object, CMCD-Request, CMCD-Session, CMCD-Status, Range"},
		{Name: "Access-Control-Max-Age", Value: "86400"},
	})
)

func newError(status int, message string, fields ...httpserver.Field) *httpserver.Response {
	return httpserver.NewResponse(status, buildErrorFields(fields), []byte(message+"\n"))
}

func buildErrorFields(fields []httpserver.Field) []httpserver.Field {
	return append(fields, allowOriginField, noStoreField,
		httpserver.Field{Name: "Content-Type", Value: "text/plain; charset=utf-8"},
		httpserver.Field{Name: "X-Content-Type-Options", Value: "nosniff"})
}

func buildRetryFields(reason string) []httpserver.Field {
	return []httpserver.Field{
		{Name: "Retry-After", Value: "1"},
		{Name: ReasonHeader, Value: reason},
		{Name: "Access-Control-Expose-Headers", Value: "Retry-After, " + ReasonHeader},
	}
}
