package player

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"vaselka/internal/media/hls"
)

// Playlist is a media playlist reduced to what playback needs. It is immutable, so players may share it.
type Playlist struct {
	// NextPart is the only member that is set if the edge has described just the part after the player's playlist.
	NextPart *hls.NextPart
	// Parts is in ascending order of position. It is empty only if the broadcast has ended.
	Parts []Part
	// Hint is the position of the next part.
	Hint     Position
	HasEnded bool
	Cues     []Cue

	partTarget                  time.Duration
	partHoldBack                time.Duration
	sourceDelay                 time.Duration
	isSourceDelayMeasured       bool
	isHostAway, hasDeltaUpdates bool
	// rungCount is the size of the channel's ladder, as the rendition reports show it.
	rungCount int
	// ladderChangeSequence is the newest listed segment at which the ladder changed, or 0.
	ladderChangeSequence uint64
	// segmentDuration and segmentPartCount describe a typical segment, from which future positions are predicted.
	segmentDuration  time.Duration
	segmentPartCount int

	parsed *hls.MediaPlaylist
	// successor caches appendNextPart, so that players who share a playlist share the next one too.
	successor atomic.Pointer[Playlist]
	// appendedPart is the argument from which that method made the playlist.
	appendedPart hls.NextPart
}

// Part is one part of a media playlist.
type Part struct {
	Position Position
	Timeline TimelineID
	InitID   uint64
	// Date is the program date of the first sample, as the time since the Unix epoch.
	Date               time.Duration
	Duration           time.Duration
	DiscontinuityCount uint32
	IsIndependent      bool
	IsGap              bool
}

// maxSegmentPartCount bounds the memory that one segment without part tags expands to.
const maxSegmentPartCount = 1000

// ParsePlaylist parses a media playlist.
func ParsePlaylist(body []byte) (*Playlist, error) {
	parsed, err := hls.ParseMediaPlaylist(body)
	if err != nil {
		return nil, err
	}
	if next := parsed.NextPart; next != nil {
		return &Playlist{NextPart: next}, nil
	}
	return buildPlaylist(parsed)
}

// appendNextPart returns the successor of a playlist whose Hint is next.Position, or the playlist itself if that is invalid.
func (p *Playlist) appendNextPart(next *hls.NextPart) *Playlist {
	if cached := p.successor.Load(); cached != nil && cached.appendedPart == *next {
		return cached
	}
	successor, err := buildPlaylist(p.parsed.AppendPart(next))
	if err != nil {
		return p
	}
	successor.appendedPart = *next
	p.successor.Store(successor)
	return successor
}

func buildPlaylist(parsed *hls.MediaPlaylist) (*Playlist, error) {
	if parsed.PartTarget <= 0 || (len(parsed.Segments) == 0 && !parsed.IsEnded) {
		return nil, errors.New("media playlist has no EXT-X-PART-INF or no segment")
	}
	playlist := &Playlist{
		HasEnded: parsed.IsEnded, Cues: parsed.Cues, partTarget: parsed.PartTarget, partHoldBack: parsed.PartHoldBack,
		sourceDelay: parsed.SourceDelay, isSourceDelayMeasured: parsed.IsSourceDelayMeasured,
		isHostAway: parsed.IsHostAway, hasDeltaUpdates: parsed.SkipBoundary > 0, rungCount: len(parsed.RenditionReports) + 1,
		ladderChangeSequence: parsed.LadderChangeSequence, parsed: parsed,
	}
	for index := range parsed.Segments {
		if err := playlist.appendSegment(&parsed.Segments[index], parsed.HasIndependentSegments); err != nil {
			return nil, err
		}
	}
	playlist.measureSegments(parsed)
	return playlist, nil
}

func (p *Playlist) appendSegment(segment *hls.Segment, hasIndependentSegments bool) error {
	name, _, _ := strings.Cut(segment.MapURI, "?")
	initSection, isValid := hls.ParseResource(name)
	if !isValid || initSection.Kind != hls.ResourceInit {
		return fmt.Errorf("segment %d has EXT-X-MAP %q, expected {timeline}/{rung}/init-{id}.mp4", segment.Sequence, name)
	}
	if segment.Duration <= 0 || segment.Duration > maxSegmentPartCount*p.partTarget {
		return fmt.Errorf("segment %d lasts %v, expected 1 to %d parts", segment.Sequence, segment.Duration, maxSegmentPartCount)
	}
	parts := segment.Parts
	if len(parts) == 0 {
		parts = inferParts(segment, p.partTarget, hasIndependentSegments)
	}
	date := time.Duration(segment.Date.UnixNano())
	for index, part := range parts {
		if part.IsGap {
			part.IsIndependent = index == 0 && !segment.IsOtherDependent // It then describes the other rungs.
		}
		p.Parts = append(p.Parts, Part{
			Position: Position{Sequence: segment.Sequence, Part: index}, Timeline: initSection.Timeline,
			InitID: cmp.Or(segment.OtherInitID, initSection.InitID), Date: date, Duration: part.Duration,
			DiscontinuityCount: uint32(segment.DiscontinuityCount), IsIndependent: part.IsIndependent, IsGap: part.IsGap,
		})
		date += part.Duration
	}
	p.Hint = Position{Sequence: segment.Sequence, Part: len(parts)}
	if segment.IsComplete() {
		p.Hint = Position{Sequence: segment.Sequence + 1}
	}
	return nil
}

// inferParts divides a segment whose part tags have expired. The edge keeps serving those parts.
func inferParts(segment *hls.Segment, partTarget time.Duration, isIndependent bool) []hls.Part {
	parts := make([]hls.Part, (segment.Duration+partTarget-1)/partTarget)
	for index := range parts {
		parts[index] = hls.Part{
			Duration: segment.Duration / time.Duration(len(parts)), IsIndependent: isIndependent && index == 0, IsGap: segment.IsGap,
		}
	}
	return parts
}

// measureSegments takes the longest recent segment as typical, because a loss only ever shortens one.
func (p *Playlist) measureSegments(parsed *hls.MediaPlaylist) {
	for _, segment := range parsed.Segments {
		if segment.IsComplete() && len(segment.Parts) > 0 && segment.Duration > p.segmentDuration {
			p.segmentDuration, p.segmentPartCount = segment.Duration, len(segment.Parts)
		}
	}
	if p.segmentPartCount == 0 {
		p.segmentDuration = time.Duration(parsed.TargetDuration) * time.Second
		p.segmentPartCount = max(1, int(p.segmentDuration/p.partTarget))
	}
}

func (p *Playlist) lastPart() *Part { return &p.Parts[len(p.Parts)-1] }

// findPart returns the first listed part at or after position, which must not follow the last one. It searches
// backwards, because steady playback needs only the newest part.
func (p *Playlist) findPart(position Position) *Part {
	index := len(p.Parts) - 1
	for index > 0 && !p.Parts[index-1].Position.IsBefore(position) {
		index--
	}
	return &p.Parts[index]
}

// part returns the first part at or after position. One that is not listed yet is predicted, on the assumption
// that the channel continues with typical segments.
func (p *Playlist) part(position Position) (part Part, isListed bool) {
	last := p.lastPart()
	if !last.Position.IsBefore(position) {
		return *p.findPart(position), true
	}
	if position.IsBefore(p.Hint) {
		position = p.Hint
	} else if position != p.Hint && position.Part >= p.segmentPartCount {
		position = Position{Sequence: position.Sequence + 1}
	}
	part = *last
	part.Position, part.Duration = position, p.partDuration()
	part.IsIndependent, part.IsGap = position.Part == 0, false
	part.Date = last.Date + last.Duration + time.Duration(position.Sequence-p.Hint.Sequence)*p.segmentDuration +
		time.Duration(position.Part-p.Hint.Part)*part.Duration
	return part, false
}

func (p *Playlist) partDuration() time.Duration {
	return p.segmentDuration / time.Duration(p.segmentPartCount)
}

// findSegmentAt returns the start of the listed or predicted segment that contains date. A date before the playlist
// gives its first segment.
func (p *Playlist) findSegmentAt(date time.Duration) Position {
	next, _ := p.part(Position{Sequence: p.lastPart().Position.Sequence + 1})
	if date >= next.Date {
		return Position{Sequence: next.Position.Sequence + uint64((date-next.Date)/p.segmentDuration)}
	}
	index := len(p.Parts) - 1
	for index > 0 && p.Parts[index].Date > date {
		index--
	}
	return Position{Sequence: p.Parts[index].Position.Sequence}
}

func getFollowingPosition(position Position) Position {
	return Position{Sequence: position.Sequence, Part: position.Part + 1}
}
