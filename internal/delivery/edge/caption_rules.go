package edge

import (
	"net/http"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

var captionsHead = httpserver.NewHead(http.StatusOK, []httpserver.Field{
	{Name: "Content-Type", Value: hls.CaptionsContentType}, {Name: "Cache-Control", Value: "max-age=60, immutable"},
	{Name: "X-Content-Type-Options", Value: "nosniff"}, frontend.AllowOriginField,
})

// evaluateCaptions answers a segment or part of the WebVTT rendition. It needs only headers, and so no rung's payload.
func (w *waiter) evaluateCaptions(current *snapshot) outcome {
	index, isFound := current.findRecord(w.resource.Timeline, w.resource.Position)
	if !isFound && index > 0 {
		// A gap is one record, which playlists list as several parts.
		gap := current.Window[index-1]
		isListed := gap.Timeline == w.resource.Timeline && !hls.GetLastListedPart(&gap.Header).IsBefore(w.resource.Position)
		if isFound = isListed; isListed {
			index--
		}
	}
	if !isFound {
		return w.evaluateMissingRecord(current, index)
	}
	records, cached := current.Window[index:index+1], &current.responses[index].captionPart
	if w.resource.Kind == hls.ResourceSegment {
		var isComplete bool
		if records, isComplete = takeSegmentHeaders(current.Window[index:]); !isComplete {
			return outcomeHeld
		}
		cached = &current.responses[index].captionSegment
	}
	if cached.Load() == nil {
		cached.Store(captionsHead.NewResponse(hls.RenderCaptions(media.ListDisplayedCaptions(records...), records[0].MediaTime)))
	}
	return w.serveMedia(cached.Load())
}
