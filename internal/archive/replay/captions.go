package replay

import (
	"cmp"
	"context"
	"slices"

	"vaselka/internal/archive"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// findRendition is findRung, but also knows the WebVTT rendition. That is empty without captions, but a player may have opened it while they could still follow.
func findRendition(recording *archive.Recording, name string) (media.Rung, error) {
	if name == hls.CaptionsName {
		return media.Rung{Name: hls.CaptionsName}, nil
	}
	return findRung(recording, name)
}

// declareCaptions returns a copy of ladder that has a WebVTT rendition. A stock player cannot gain one while it plays.
func declareCaptions(ladder media.Ladder) media.Ladder {
	ladder = slices.Clone(ladder)
	ladder.InheritCaptions(media.Ladder{{CaptionLanguage: media.UnknownLanguage}})
	return ladder
}

// findCaptionEnd takes the range of the host's last absence. It returns the end of the gaps that a playlist needs as gray media,
// to show the captions that have started in them.
func (s *Service) findCaptionEnd(ctx context.Context, recording *archive.Recording, firstNumber, endNumber uint64) (uint64, error) {
	captionEnd := firstNumber
	var first *archive.Segment
	for segment, err := range recording.Segments(ctx, firstNumber, endNumber) {
		if err != nil {
			return 0, err
		}
		first = cmp.Or(first, segment)
		captions, err := recording.ListCaptions(ctx, segment)
		if err != nil {
			return 0, err
		}
		if !slices.ContainsFunc(captions, func(caption media.Caption) bool { return caption.MediaTime >= first.MediaTime }) {
			continue
		}
		// Without a placeholder, the playlist would end in marked gaps.
		if _, err := s.loadPlaceholder(ctx, selectSource(segment, recording.Ladder[0]).initSection); err == nil {
			captionEnd = segment.Number + 1
		}
	}
	return captionEnd, ctx.Err()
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
