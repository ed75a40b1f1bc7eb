package hls

import (
	"slices"
	"strconv"
	"time"

	"vaselka/internal/media"
)

// NextPartDirective is the value of _HLS_skip with which a client accepts a NextPart, if that is the part which its
// blocking request names. Any other answer is as for ALL.
const NextPartDirective = "NEXT"

const nextPartTag = "#EXT-X-VASELKA-NEXT-PART"

// refreshPeriod is the number of segments of 1 s after which a player gets a playlist again, and so learns what has expired.
// Its oldest segment is then still within media.Retention.
const refreshPeriod = 5

// NextPart is all that a playlist has beyond the previous one, for most parts. It applies to every rung that has
// media in the part.
type NextPart struct {
	Position media.Position
	Duration time.Duration
	// Date is that of the segment, if the part starts one. It is then independent.
	Date time.Time
	// SegmentDuration is 0 unless the part completes its segment.
	SegmentDuration time.Duration
	// SourceDelay is 0 unless it has changed.
	SourceDelay time.Duration
}

// BuildNextPart describes the last of the listed records. It returns false if that changes more in a playlist.
func BuildNextPart(records []*media.Record) (NextPart, bool) {
	last := records[len(records)-1]
	if max(last.Part, 1) >= len(records) || !isContinuation(&records[len(records)-2].Header, &last.Header) {
		return NextPart{}, false
	}
	next := NextPart{Position: last.Position, Duration: convertTicks(last.Duration)}
	if last.Part == 0 {
		next.Date = last.CaptureDate.Truncate(time.Millisecond).UTC()
	}
	if last.EndsSegment {
		next.SegmentDuration = convertTicks(sumDurations(records[len(records)-1-last.Part:]))
	}
	if delay := roundSourceDelay(&last.Header); delay != roundSourceDelay(&records[len(records)-2].Header) {
		next.SourceDelay = delay
		return next, delay > 0
	}
	return next, true
}

func isContinuation(previous, last *media.Header) bool {
	isSegmentStart := last.Part == 0
	if isSegmentStart && (last.TargetDuration > 1 || last.Sequence%refreshPeriod == 0 ||
		last.InitID != previous.InitID || last.DiscontinuityCount != previous.DiscontinuityCount) {
		return false
	}
	isSimilar := func(a, b media.RungPart) bool {
		return (a.Size > 0) == (b.Size > 0) && (b.Size == 0 || b.IsIndependent == isSegmentStart)
	}
	return last.Kind == media.KindPart && previous.Kind == media.KindPart && previous.NextPosition() == last.Position &&
		last.IsSourceDelayMeasured == previous.IsSourceDelayMeasured && isSameLadder(previous.Ladder, last.Ladder) &&
		slices.EqualFunc(previous.Parts, last.Parts, isSimilar) &&
		slices.EqualFunc(previous.Cues, last.Cues, isSameListedCue)
}

func isSameListedCue(a, b media.Cue) bool {
	return a.ID == b.ID && a.Revision == b.Revision && a.StartDate.Equal(b.StartDate) && a.Duration == b.Duration &&
		a.EndDate.Equal(b.EndDate) && a.EndReason == b.EndReason && slices.Equal(a.Attributes, b.Attributes)
}

// GetFollowingPosition returns the position of the part after n.
func (n NextPart) GetFollowingPosition() media.Position {
	if n.SegmentDuration > 0 {
		return media.Position{Sequence: n.Position.Sequence + 1}
	}
	return media.Position{Sequence: n.Position.Sequence, Part: n.Position.Part + 1}
}

// Render returns the text that takes the place of a playlist.
func (n NextPart) Render() []byte {
	text := strconv.AppendUint(append(make([]byte, 0, 128), "#EXTM3U\n"+nextPartTag+":MSN="...), n.Position.Sequence, 10)
	text = strconv.AppendInt(append(text, ",PART="...), int64(n.Position.Part), 10)
	text = appendSeconds(append(text, ",DURATION="...), n.Duration)
	if n.Position.Part == 0 {
		text = n.Date.AppendFormat(append(text, ",DATE="...), dateLayout)
	}
	if n.SegmentDuration > 0 {
		text = appendSeconds(append(text, ",SEGMENT="...), n.SegmentDuration)
	}
	if n.SourceDelay > 0 {
		text = appendSeconds(append(text, ",SOURCE-DELAY="...), n.SourceDelay)
	}
	return append(text, '\n')
}

func (p *mediaParser) parseNextPart(attributes string) {
	next := new(NextPart)
	for name, value := range p.scanAttributes(attributes) {
		switch name {
		case "MSN":
			next.Position.Sequence = p.parseUint(value)
		case "PART":
			next.Position.Part = p.parseCount(value)
		case "DURATION":
			next.Duration = p.parseSeconds(value)
		case "DATE":
			next.Date = p.parseDate(value)
		case "SEGMENT":
			next.SegmentDuration = p.parseSeconds(value)
		case "SOURCE-DELAY":
			next.SourceDelay = p.parseSeconds(value)
		}
	}
	if next.Position.Part == 0 && next.Date.IsZero() || next.Duration == 0 {
		p.fail("%s needs a DURATION above 0, and a DATE in part 0, found %q", nextPartTag[1:], attributes)
	}
	p.playlist.NextPart = next
}

// AppendPart returns a copy of the playlist with next, which must be the part that PreloadHint names. The copy has no
// hint, and keeps the rendition reports and the oldest segment.
func (p *MediaPlaylist) AppendPart(next *NextPart) *MediaPlaylist {
	extended := *p
	extended.Segments, extended.PreloadHint = slices.Clone(p.Segments), ""
	if last := &p.Segments[len(p.Segments)-1]; next.Position.Part == 0 {
		extended.Segments = append(extended.Segments, Segment{
			Sequence: next.Position.Sequence, DiscontinuityCount: last.DiscontinuityCount, MapURI: last.MapURI, Date: next.Date,
		})
	}
	segment := &extended.Segments[len(extended.Segments)-1]
	resource, _ := ParseResource(segment.MapURI)
	resource.Kind, resource.Position = ResourcePart, next.Position
	segment.Parts = append(slices.Clip(segment.Parts), Part{URI: resource.String(), Duration: next.Duration, IsIndependent: next.Position.Part == 0})
	if segment.Duration += next.Duration; next.SegmentDuration > 0 {
		resource.Kind = ResourceSegment
		segment.URI, segment.Duration = resource.String(), next.SegmentDuration
	}
	if next.SourceDelay > 0 {
		extended.SourceDelay = next.SourceDelay
	}
	return &extended
}
