package replay

import (
	"context"

	"vaselka/internal/archive"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// findRendition is findRung, but also knows the WebVTT rendition of a recording that has captions.
func findRendition(recording *archive.Recording, name string) (media.Rung, error) {
	if name == hls.CaptionsName && recording.Ladder.GetCaptionLanguage() != "" {
		return media.Rung{Name: hls.CaptionsName}, nil
	}
	return findRung(recording, name)
}

// loadCaptions returns a segment's WebVTT file, for which the index suffices.
func (s *Service) loadCaptions(ctx context.Context, id archive.RecordingID, segment *archive.Segment) (*httpserver.Response, error) {
	key := mediaKey{id, kindCaptions, hls.CaptionsName, getSegmentName(segment), segment.IsMissing}
	return s.loadResponse(ctx, key, func(context.Context) ([]httpserver.Field, []byte, error) {
		fields := buildFields(hls.CaptionsContentType, selectMediaLifetime(segment), httpserver.Field{Name: "X-Content-Type-Options", Value: "nosniff"})
		return fields, hls.RenderCaptions(segment.Captions, segment.MediaTime), nil
	})
}
