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
func (s *Service) loadCaptions(ctx context.Context, recording *archive.Recording, segment *archive.Segment) (*httpserver.Response, error) {
	captions, err := recording.ListCaptions(ctx, segment)
	if err != nil {
		return nil, err
	}
	key := captionsKey{mediaKey{id: recording.ID, kind: kindCaptions, rung: hls.CaptionsName, segmentName: getSegmentName(segment), isMissing: segment.IsMissing}, len(captions)}
	return s.loadResponse(ctx, key, func(context.Context) ([]httpserver.Field, []byte, error) {
		fields := buildFields(hls.CaptionsContentType, selectMediaLifetime(segment), httpserver.Field{Name: "X-Content-Type-Options", Value: "nosniff"})
		return fields, hls.RenderCaptions(captions, segment.MediaTime), nil
	})
}

// captionsKey changes when a caption whose record is lost is added to a segment.
type captionsKey struct {
	mediaKey
	captionCount int
}
