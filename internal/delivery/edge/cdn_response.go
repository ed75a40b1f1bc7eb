package edge

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// The values of Cache-Control below cdn.PathPrefix (journal/cdn-responses.md). Varnish serves an object for 10 s after
// its expiry unless stale-while-revalidate says otherwise, and Fastly obeys "private" but not "no-store".
const (
	neverStale = ", must-revalidate, stale-while-revalidate=0, stale-if-error=0"
	// noLifetime is for the errors that CloudFront keeps for 10 s if they have any max-age, and otherwise not at all.
	noLifetime = "private, no-store"
	// shortLifetime is the least with which a cache coalesces requests.
	shortLifetime = "public, max-age=1" + neverStale
	// mediaLifetime bounds the time for which each tier still serves the media of a channel that was taken down.
	mediaLifetime = "public, max-age=10, immutable" + neverStale
)

// mediaEntityTag is valid for all media, because the bytes under a name never change.
const mediaEntityTag = `"immutable"`

// playlistTypeField marks the only responses whose bodies may be rewritten.
var playlistTypeField = httpserver.Field{Name: "Content-Type", Value: hls.ContentType}

// leaveDuration is the time over which the viewers of a closed CDN spread their moves.
const leaveDuration = 10 * time.Second

// sharedStream gives each response the head that makes an ordinary cache keep the promises.
type sharedStream struct {
	httpserver.Stream
	shard   *shard
	prefix  cdn.Prefix
	cdnName string
	// channel is nil until the request has reached it.
	channel *channel
	// arrivalPosition is that of the channel's last record when the request reached it.
	arrivalPosition media.Position
	report          cdn.Report
	// hasValidator reports that If-None-Match has mediaEntityTag.
	hasReport, hasAttempt, hasValidator bool
	// isReusable reports a playlist whose URL says how new it must be. Any other must be newer than its request.
	isMedia, isReusable bool
	// needsVariables makes a playlist pass on the signed query, after which needsGzip compresses it.
	needsVariables, needsGzip bool
}

// sharedHeadKey holds everything that the head of a shared response depends on.
type sharedHeadKey struct {
	head                                              *httpserver.Head
	status                                            int
	cacheControl                                      string
	hasEntityTag, isMediaPlaylist, isClosed, addsGzip bool
	reportInterval                                    time.Duration
	ceilingKbps                                       int
}

func (s *sharedStream) classifyRequest(kind hls.ResourceKind, isBlocking bool) {
	s.isMedia = kind != hls.ResourcePlaylist && kind != hls.ResourceMultivariant
	// All viewers ask for a changed ladder at once, and give the segment of the change as their attempt.
	s.isReusable = kind == hls.ResourcePlaylist && isBlocking || kind == hls.ResourceMultivariant && s.hasAttempt
}

// Respond implements httpserver.Stream.
func (s *sharedStream) Respond(source httpserver.ResponseSource, priority httpserver.Priority) {
	s.Stream.Respond(httpserver.ConvertSource(source, s), priority)
}

// SetGuard implements httpserver.Stream.
func (s *sharedStream) SetGuard(guard httpserver.Guard) {
	s.Stream.SetGuard(httpserver.ConvertGuard(guard, s))
}

// Begin implements httpserver.Stream. Only a HEAD request for a segment in progress gets here.
func (s *sharedStream) Begin(response *httpserver.Response) {
	s.isMedia = false
	s.Stream.Begin(s.ConvertResponse(response))
}

// ConvertResponse implements httpserver.ResponseConverter.
func (s *sharedStream) ConvertResponse(response *httpserver.Response) *httpserver.Response {
	key := sharedHeadKey{head: response.Head, status: response.Status(), cacheControl: frontend.PrivateField.Value}
	switch status := response.Status(); {
	case status < http.StatusMultipleChoices && s.isMedia:
		if key.cacheControl, key.hasEntityTag = mediaLifetime, true; s.hasValidator {
			key.status = http.StatusNotModified
			return s.shard.useSharedHead(key).NewResponse()
		}
	case status == http.StatusOK:
		if s.isReusable && !s.hasReport {
			key.cacheControl = shortLifetime
		}
		if s.describePathway(&key); s.needsVariables && slices.Contains(response.Fields(), playlistTypeField) {
			body := hls.PassOnQueryParameters(string(bytes.Join(response.Body(), nil)), cdn.SignedQueryNames[:])
			if key.addsGzip = s.needsGzip; s.needsGzip {
				body = frontend.Compress(body)
			}
			return s.shard.useSharedHead(key).NewResponse(body)
		}
	case status == http.StatusBadRequest || status == http.StatusForbidden || status == http.StatusMethodNotAllowed:
		key.cacheControl = noLifetime
	case s.hasReport || !s.isMedia && !s.isReusable:
	case status == http.StatusNotFound || status == http.StatusGone:
		key.cacheControl = shortLifetime
	case status == http.StatusServiceUnavailable && s.hasAttempt && !s.isMedia && !s.isPremature(response):
		// Any other retry has the same URL, under which a cached 503 would hide a part or a playlist that exists by then.
		// Varnish and Fastly share no 503, and so send every waiting viewer to the edge whenever a part is late.
		if key.cacheControl = shortLifetime; isWaitingForSource(response) {
			key.status = http.StatusNotFound
		}
	}
	return response.WithHead(s.shard.useSharedHead(key))
}

// isPremature reports that a request has outlasted its hold although parts were arriving, and so says nothing about the source.
func (s *sharedStream) isPremature(response *httpserver.Response) bool {
	return response == notReadyResponse && s.channel.snapshot.Load().getLastPosition() != s.arrivalPosition
}

func (s *snapshot) getLastPosition() media.Position {
	if last := s.Window.Last(); last != nil {
		return last.Position
	}
	return media.Position{}
}

// isWaitingForSource reports a 503 that other edges probably give too, so that a CDN gains nothing by trying them.
func isWaitingForSource(response *httpserver.Response) bool {
	return response == notReadyResponse || response == unconfirmedResponse || response == suspendedResponse || response == lateWriterResponse
}

// describePathway sets what a playlist tells all viewers of the CDN.
func (s *sharedStream) describePathway(key *sharedHeadKey) {
	edge := s.shard.edge
	if s.channel == nil {
		return
	}
	viewerCount, _ := s.channel.cdnAudience.Summarize(time.Since(s.channel.createdAt))
	isClosed := edge.channels.config.CDN.IsClosed
	key.isMediaPlaylist, key.reportInterval = true, cdn.SelectReportInterval(viewerCount)
	key.isClosed = isClosed != nil && s.cdnName != "" && isClosed(s.cdnName)
	if ceiling := edge.admission.Status().CacheCeiling; !math.IsInf(ceiling, 1) {
		key.ceilingKbps = int(ceiling / 1000)
	}
}

// maxSharedHeadCount bounds a shard's cache, which the heads of per-request errors would fill.
const maxSharedHeadCount = 4096

func (s *shard) useSharedHead(key sharedHeadKey) *httpserver.Head {
	head := s.sharedHeads[key]
	if head == nil {
		if s.sharedHeads == nil || len(s.sharedHeads) == maxSharedHeadCount {
			s.sharedHeads = map[sharedHeadKey]*httpserver.Head{}
		}
		head = key.buildHead(s.edge.channels.config.Name)
		s.sharedHeads[key] = head
	}
	return head
}

func (k sharedHeadKey) buildHead(edgeName string) *httpserver.Head {
	fields := slices.DeleteFunc(slices.Clone(k.head.Fields()), func(field httpserver.Field) bool {
		// CMSD-Dynamic is the ceiling of one direct viewer. drainingResponse has no CORS field, which would make a page leave the whole CDN.
		return field.Name == "Cache-Control" || field.Name == "CMSD-Dynamic" || field == frontend.AllowOriginField
	})
	fields = append(fields, frontend.AllowOriginField)
	addField := func(name, value string) { fields = append(fields, httpserver.Field{Name: name, Value: value}) }
	addField("Cache-Control", k.cacheControl)
	if k.addsGzip {
		fields = append(fields, frontend.GzipField)
	}
	if k.hasEntityTag {
		addField("ETag", mediaEntityTag)
	}
	if k.isMediaPlaylist {
		timing := fmt.Sprintf("report;dur=%d", k.reportInterval.Milliseconds())
		if k.isClosed {
			timing += fmt.Sprintf(", leave;dur=%d", leaveDuration.Milliseconds())
		}
		addField("Server-Timing", timing)
		addField("Access-Control-Expose-Headers", "Age")
	}
	if k.ceilingKbps > 0 {
		addField("CMSD-Dynamic", fmt.Sprintf("%q;mb=%d", edgeName, k.ceilingKbps))
	}
	return httpserver.NewHead(k.status, fields)
}
