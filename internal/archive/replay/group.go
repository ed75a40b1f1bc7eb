package replay

import (
	"bytes"
	"context"
	"slices"

	"vaselka/internal/archive"
	"vaselka/internal/media"
	"vaselka/internal/transport/httpserver"
)

// A stock player that seeks takes every segment for a keyframe's. So a final playlist lists a group of pictures that spans several
// segments as one.

const (
	// maxGroupSeconds exceeds x264's default interval of 250 frames. It is the target duration of a playlist that can have groups.
	maxGroupSeconds = 12
	// maxGroupSize, in bytes, bounds the memory of a load.
	maxGroupSize = 8 << 20
)

// segmentGroup is consecutive segments of one rung, of which only the first can start with a keyframe.
type segmentGroup struct {
	segments []*archive.Segment
	// source is the first segment's. size and duration, in ticks, are of all.
	source   source
	size     int
	duration int64
}

// addSegment reports whether the group was empty or can be continued by segment, and then adds it.
func (g *segmentGroup) addSegment(segment *archive.Segment, selected source) bool {
	if len(g.segments) == 0 {
		g.source = selected
	} else if last := g.segments[len(g.segments)-1]; segment.Number != last.Number+1 || segment.FollowsDiscontinuity(last) || segment.FollowsOmission ||
		selected.rung != g.source.rung || !bytes.Equal(selected.initSection, g.source.initSection) ||
		g.size == 0 || selected.extent.Size == 0 || selected.extent.IsIndependent ||
		g.size+selected.extent.Size > maxGroupSize || g.duration+segment.Duration > maxGroupSeconds*media.Timescale {
		return false
	}
	g.segments, g.size, g.duration = append(g.segments, segment), g.size+selected.extent.Size, g.duration+segment.Duration
	return true
}

// describeAsSegment returns the first segment with the group's duration.
func (g *segmentGroup) describeAsSegment() *archive.Segment {
	if len(g.segments) == 1 {
		return g.segments[0]
	}
	joined := *g.segments[0]
	joined.Duration = g.duration
	return &joined
}

// hasDependentSegments reports whether a segment within listed starts without a keyframe on any rung.
func hasDependentSegments(ctx context.Context, recording *archive.Recording, listed segmentRange) (bool, error) {
	for segment, err := range recording.Segments(ctx, listed.firstNumber, listed.endNumber) {
		if err != nil || !isAccessPoint(segment) {
			return err == nil, err
		}
	}
	return false, nil
}

// loadGroup returns the requested range of the concatenation of a group's segments.
func (s *Service) loadGroup(ctx context.Context, recording *archive.Recording, request *request) (*httpserver.Response, error) {
	var group segmentGroup
	for segment, err := range recording.Segments(ctx, request.number, recording.GetEndNumber()) {
		if err != nil {
			return nil, err
		}
		if group.duration >= request.duration || !group.addSegment(segment, findSource(segment, request.rung)) {
			break
		}
	}
	if len(group.segments) < 2 || group.duration != request.duration {
		return nil, errNotRecorded
	}
	key := mediaKey{recording.ID, kindGroup, request.rung, request.segmentName, false, group.source.extent.Object, request.silence}
	whole, err := s.loadResponse(ctx, key, func(ctx context.Context) ([]httpserver.Field, []byte, error) {
		var chunks [][]byte
		for _, segment := range group.segments {
			response, err := s.loadSource(ctx, recording.ID, segment, findSource(segment, request.rung), kindSegment, request.silence)
			if err != nil {
				return nil, nil, err
			}
			chunks = append(chunks, response.Body()...)
		}
		return buildFields(mediaType, mediaLifetime), slices.Concat(chunks...), nil
	})
	if err != nil {
		return nil, err
	}
	return s.selectMediaRange(whole, group.describeAsSegment(), request), nil
}
