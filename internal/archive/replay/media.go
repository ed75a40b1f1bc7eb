package replay

import (
	"context"
	"net/http"
	"slices"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/aac"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

const mediaType = "video/mp4"

type mediaKey struct {
	id   archive.RecordingID
	kind resourceKind
	rung string
	segmentName
	// isMissing separates an estimate from the segment that may replace it.
	isMissing bool
	// object separates loads, so that none fails for a deleted object of an older state.
	object  archive.ObjectID
	silence audioConfig
}

// loadMedia returns the requested range of a segment, its init section or its placeholder. It consults the index first, so the cache serves nothing that has expired.
func (s *Service) loadMedia(ctx context.Context, recording *archive.Recording, request *request) (*httpserver.Response, error) {
	if endNumber := recording.GetEndNumber(); !recording.IsEnded && request.number >= endNumber {
		return nil, errNotRecordedYet
	} else if request.number >= endNumber || request.number < recording.FirstNumber {
		return nil, errNotRecorded
	}
	segment, err := recording.FindSegment(ctx, request.number)
	if err != nil {
		return nil, err
	}
	if request.kind.isCurrent() {
		return redirectToSegment(recording, segment, request)
	}
	if segment = findNamedSegment(recording, segment, request); segment == nil {
		return nil, errNotRecorded
	}
	if request.kind == kindCaptions {
		return s.loadCaptions(ctx, recording, segment)
	}
	selected := source{request.rung, segment.FindInitSection(request.rung), segment.FindExtent(request.rung)}
	whole, err := s.loadSource(ctx, recording.ID, segment, selected, request.kind, request.silence)
	if err != nil {
		return nil, err
	}
	response := whole.SelectRange(request.Range)
	if (request.kind == kindSegment || request.kind == kindInBandSegment) && !request.IsHead && response.Status() < http.StatusBadRequest {
		s.usage.addSegment(recording.ID.ChannelID, segment, response.BodySize(), whole.BodySize(), time.Now())
	}
	return response, nil
}

// findNamedSegment returns the state of a stored segment that a request names, or nil. A player can hold a playlist from before a repair.
func findNamedSegment(recording *archive.Recording, stored *archive.Segment, request *request) *archive.Segment {
	if request.duration == stored.Duration || request.kind == kindInit {
		return stored
	} else if shorter := stored.FindShorterCopy(request.duration); shorter != nil {
		return shorter
	}
	// The duration of a gap was an estimate, which the index does not keep.
	isGap := request.kind == kindGap || request.kind == kindInBandGap || request.kind == kindCaptions
	if !isGap || !mayChangeName(stored) || request.duration < 0 || request.duration > int64(recording.TargetDuration+1)*media.Timescale {
		return nil
	}
	gap := new(*stored)
	gap.Duration, gap.IsMissing, gap.Extents, gap.Captions = request.duration, true, nil, nil
	return gap
}

// mayChangeName reports whether a playlist that grows has listed, or may yet list, other media under the segment's number.
func mayChangeName(segment *archive.Segment) bool {
	return segment.IsMissing || segment.IsSpare() || segment.IsReplaceable
}

// redirectToSegment answers the name under which a playlist that grows lists such a segment. hls.js rejects a playlist that changes
// a URI, and caches never revalidate the bytes under one.
func redirectToSegment(recording *archive.Recording, segment *archive.Segment, request *request) (*httpserver.Response, error) {
	kind, rungName := kindCaptions, hls.CaptionsName
	if request.kind != kindCurrentCaptions {
		rung, err := findRung(recording, request.rung)
		if err != nil {
			return nil, err
		}
		selected := selectSource(segment, rung)
		kind, rungName = selectMediaKind(selected, request.kind == kindCurrentInBand), selected.rung
	}
	location := httpserver.Field{Name: "Location", Value: string(appendMediaName([]byte("../"), kind, rungName, request.silence, getSegmentName(segment)))}
	return httpserver.NewResponse(http.StatusFound, []httpserver.Field{location, frontend.NoStoreField, frontend.AllowOriginField}), nil
}

// selectMediaKind returns the kind of the name that has the bytes of selected.
func selectMediaKind(selected source, isInBand bool) resourceKind {
	switch isGap := selected.extent.Size == 0; {
	case isGap && isInBand:
		return kindInBandGap
	case isGap:
		return kindGap
	case isInBand:
		return kindInBandSegment
	}
	return kindSegment
}

func (s *Service) loadSource(
	ctx context.Context, id archive.RecordingID, segment *archive.Segment, selected source, kind resourceKind, silence audioConfig,
) (*httpserver.Response, error) {
	if selected.initSection == nil || selected.extent.Size == 0 && (kind == kindSegment || kind == kindInBandSegment) {
		return nil, errNotRecorded
	}
	key := mediaKey{id, kind, selected.rung, getSegmentName(segment), segment.IsMissing, selected.extent.Object, silence}
	return s.loadResponse(ctx, key, func(ctx context.Context) (fields []httpserver.Field, body []byte, err error) {
		initSection := selected.initSection
		if silence != "" {
			if initSection, err = fmp4.AddAudioTrack(initSection, []byte(silence)); err != nil {
				return nil, nil, errNotRecorded
			}
		}
		var splice fmp4.Splice
		switch kind {
		case kindInit:
			body = initSection
		case kindSegment, kindInBandSegment:
			if body, err = s.archive.ReadMedia(ctx, id, selected.extent); silence != "" {
				splice.SilentFrame = aac.BuildSilentFrame([]byte(silence))
			}
		default:
			body, err = s.buildGap(ctx, segment, initSection)
		}
		if err == nil && (kind == kindInBandSegment || kind == kindInBandGap) {
			splice.ParameterSets, err = readParameterSets(initSection)
		}
		if err == nil && (splice.ParameterSets != nil || splice.SilentFrame.Data != nil) {
			body, err = splice.RewriteSegment(initSection, body)
		}
		return buildFields(mediaType, selectMediaLifetime(segment)), body, err
	})
}

func selectMediaLifetime(segment *archive.Segment) int {
	if segment.IsMissing {
		return finalLifetime
	}
	return mediaLifetime
}

// readSegment returns the bytes of a source that has media, through the cache.
func (s *Service) readSegment(ctx context.Context, id archive.RecordingID, segment *archive.Segment, selected source) ([]byte, error) {
	response, err := s.loadSource(ctx, id, segment, selected, kindSegment, "")
	if err != nil {
		return nil, err
	}
	return response.Body()[0], nil
}

// readParameterSets returns what makes a segment decodable by a client that keeps the first init section of a playlist, as ffmpeg does.
func readParameterSets(initSection []byte) ([]byte, error) {
	format, err := fmp4.ReadFormat(initSection)
	if err != nil {
		return nil, err
	}
	return fmp4.ReadParameterSets(format), nil
}

// buildGap returns a gray picture and silence. Some players request a gap in spite of its mark, and stop after an error.
func (s *Service) buildGap(ctx context.Context, segment *archive.Segment, initSection []byte) ([]byte, error) {
	placeholder, err := s.loadPlaceholder(ctx, initSection)
	if err != nil {
		return nil, errNotRecorded
	}
	return slices.Concat(listGapChunks(placeholder, segment)...), nil
}

type placeholderKey struct{ initSection string }

// loadPlaceholder fails for a format that has none, such as interlaced video.
func (s *Service) loadPlaceholder(ctx context.Context, initSection []byte) (*fmp4.Placeholder, error) {
	const placeholderSize = 32 << 10
	return loadCached(ctx, s.responses, placeholderKey{string(initSection)}, func(context.Context) (*fmp4.Placeholder, int, error) {
		placeholder, err := fmp4.NewPlaceholder(initSection)
		return placeholder, placeholderSize, err
	})
}

func listGapChunks(placeholder *fmp4.Placeholder, segment *archive.Segment) (chunks [][]byte) {
	position, endTime, partTicks := media.Position{Sequence: segment.Sequence}, segment.MediaTime+segment.Duration, media.DurationToTicks(media.PartTarget)
	for startTime := segment.MediaTime; startTime < endTime; startTime += partTicks {
		chunks = placeholder.AppendPart(chunks, position, startTime, min(startTime+partTicks, endTime))
		position.Part++
	}
	return chunks
}
