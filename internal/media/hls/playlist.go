// Package hls models Low-Latency HLS playlists and URLs. It builds a media playlist from the records of a channel
// log, renders it, and parses it back. It has no HTTP dependency.
package hls

import (
	"time"

	"vaselka/internal/media"
)

// ContentType is the media type of a playlist.
const ContentType = "application/vnd.apple.mpegurl"

// MediaPlaylist is the playlist of one rung. Its URIs are relative to the playlist's URL.
type MediaPlaylist struct {
	// TargetDuration is in seconds.
	TargetDuration int
	PartTarget     time.Duration
	PartHoldBack   time.Duration
	// SkipBoundary is CAN-SKIP-UNTIL, or 0 if the playlist offers no delta updates.
	SkipBoundary time.Duration
	// SkippedCount is the number of segments that a delta update omits before Segments.
	SkippedCount int
	// HasIndependentSegments reports that every listed segment, a skipped one too, starts with a keyframe.
	HasIndependentSegments bool
	// Segments have consecutive sequence numbers. The last one may be in progress.
	Segments []Segment
	// OmitsDates leaves out EXT-X-PROGRAM-DATE-TIME. Cues must then be empty.
	OmitsDates bool
	// Cues holds every revision that runs or overlaps a listed segment.
	Cues []media.Cue
	// LadderChangeSequence is the newest segment whose rungs differ from the previous listed segment's in a name or a
	// bitrate, or 0. It is in a tag of our own.
	LadderChangeSequence uint64
	// IsHostAway reports that the newest segment is a gap on every rung.
	IsHostAway bool
	// PreloadHint is the URI of the next part. It is empty once the playlist has ended.
	PreloadHint      string
	RenditionReports []RenditionReport
	// MarksOldestPart renders the first listed part as independent. If no other part is, hls.js loads whole segments. With the parts of
	// subtitles, it stops loading them for good in some sessions, whereas Shaka shows none without parts (journal/captions.md).
	MarksOldestPart bool
	IsEnded         bool
	// SourceDelay, with millisecond precision, and IsSourceDelayMeasured are those of the newest part or gap. They are
	// in a tag of our own, which stock players ignore (RFC 8216, section 6.3.1).
	SourceDelay           time.Duration
	IsSourceDelayMeasured bool
	// NextPart is the only member that is set in a parsed answer to NextPartDirective.
	NextPart *NextPart
}

// Segment is one media segment.
type Segment struct {
	Sequence uint64
	// DiscontinuityCount is the segment's discontinuity sequence number.
	DiscontinuityCount uint64
	// FollowsLostTimeline puts EXT-X-DISCONTINUITY before the segment, although it is the playlist's first.
	FollowsLostTimeline bool
	MapURI              string
	// OtherInitID, unless it is 0, names the other rungs' init sections. It is set in a segment from before this rung
	// was added, whose MapURI has a later ID.
	OtherInitID uint64
	// IsOtherDependent reports that the segment starts with a gap on this rung, and without a keyframe on another.
	IsOtherDependent bool
	// Date is the capture time of the first sample, with millisecond precision.
	Date time.Time
	// URI is empty while the segment is in progress, and Duration is then the sum of the parts so far.
	URI      string
	Duration time.Duration
	IsGap    bool
	// Parts is empty for a segment that is more than three target durations from the end of a compact playlist.
	Parts []Part
}

// IsComplete reports whether the segment has all of its parts.
func (s *Segment) IsComplete() bool { return s.URI != "" }

// Part is one partial segment.
type Part struct {
	URI           string
	Duration      time.Duration
	IsIndependent bool
	IsGap         bool
}

// RenditionReport gives the newest part of another rung.
type RenditionReport struct {
	URI      string
	LastPart media.Position
}

// FindLastPart returns the position of the newest listed part, and false if the playlist lists none.
func (p *MediaPlaylist) FindLastPart() (media.Position, bool) {
	for index := len(p.Segments) - 1; index >= 0; index-- {
		if segment := &p.Segments[index]; len(segment.Parts) > 0 {
			return media.Position{Sequence: segment.Sequence, Part: len(segment.Parts) - 1}, true
		}
	}
	return media.Position{}, false
}

// FindSegment returns the listed segment with the given sequence number, or nil.
func (p *MediaPlaylist) FindSegment(sequence uint64) *Segment {
	if len(p.Segments) == 0 || sequence < p.Segments[0].Sequence {
		return nil
	}
	if offset := sequence - p.Segments[0].Sequence; offset < uint64(len(p.Segments)) {
		return &p.Segments[offset]
	}
	return nil
}

// MultivariantPlaylist lists a channel's rungs, once for each edge that serves them.
type MultivariantPlaylist struct {
	// OmitsSubtitles leaves out the WebVTT rendition that the rungs declare.
	OmitsSubtitles bool
	Variants       []Variant
	// SteeringURI locates a SteeringManifest, or is empty. The first variant's pathway is the initial one.
	SteeringURI string
}

// Variant is one EXT-X-STREAM-INF entry.
type Variant struct {
	Rung media.Rung
	URI  string
	// PathwayID is empty without content steering.
	PathwayID string
}
