// Package m3u8 reads HLS playlists as draft-pantos-hls-rfc8216bis defines them. It serves the checker and the
// minimal client, and deliberately shares no code with the server's playlist package.
package m3u8

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"strconv"
	"strings"
	"time"
)

// Position is a media sequence number and a part index.
type Position struct {
	Sequence uint64
	Part     int
}

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.Sequence, other.Sequence), cmp.Compare(p.Part, other.Part)) < 0
}

// String returns "sequence.part".
func (p Position) String() string { return fmt.Sprintf("%d.%d", p.Sequence, p.Part) }

// Part is one EXT-X-PART tag.
type Part struct {
	URI           string
	Duration      time.Duration
	IsIndependent bool
	IsGap         bool
}

// Segment is a media segment. URI is empty and Duration is 0 while it is in progress.
type Segment struct {
	Sequence      uint64
	Discontinuity uint64
	MapURI        string
	// Date is the text of EXT-X-PROGRAM-DATE-TIME.
	Date     string
	URI      string
	Duration time.Duration
	IsGap    bool
	Parts    []Part
}

// DateRange is one EXT-X-DATERANGE tag, with its dates as text.
type DateRange struct {
	ID, StartDate, EndDate string
	// Attributes holds the others, by name.
	Attributes map[string]string
}

// Playlist is a media playlist, or a multivariant playlist if it has VariantURIs.
type Playlist struct {
	VariantURIs []string
	// SubtitlesURI is that of the last rendition of subtitles.
	SubtitlesURI string
	Segments     []Segment
	DateRanges   []DateRange
	IsEnded      bool
	// CanSkip reports that the server offers delta updates.
	CanSkip bool
	// Update is set instead of Segments in the answer to _HLS_skip=NEXT that describes one part.
	Update *Update
}

// Update is one EXT-X-VASELKA-NEXT-PART tag. SegmentDuration is 0 unless the part completes its segment.
type Update struct {
	Position
	Duration, SegmentDuration time.Duration
	// Date is set if the part starts a segment.
	Date string
}

// NewestPart returns the position of the last part. A segment whose parts are not listed counts as its part 0.
func (p *Playlist) NewestPart() Position {
	if p.Update != nil {
		return p.Update.Position
	}
	if len(p.Segments) == 0 {
		return Position{}
	}
	last := &p.Segments[len(p.Segments)-1]
	return Position{last.Sequence, max(len(last.Parts)-1, 0)}
}

// NextPart returns the position that a blocking reload names to wait for new media.
func (p *Playlist) NextPart() Position {
	newest := p.NewestPart()
	isInProgress := p.Update != nil && p.Update.SegmentDuration == 0 || len(p.Segments) > 0 && p.Segments[len(p.Segments)-1].URI == ""
	if !isInProgress {
		return Position{Sequence: newest.Sequence + 1}
	}
	return Position{newest.Sequence, newest.Part + 1}
}

type parser struct {
	playlist Playlist
	// segment collects the tags that precede the next URI line.
	segment       Segment
	isVariantNext bool
}

// Parse reads a playlist. It ignores unknown tags, as the specification requires.
func Parse(text string) (*Playlist, error) {
	if !strings.HasPrefix(text, "#EXTM3U") {
		return nil, errors.New("playlist does not start with #EXTM3U")
	}
	var state parser
	for index, line := range strings.Split(text, "\n") {
		if err := state.parseLine(strings.TrimSuffix(line, "\r")); err != nil {
			return nil, fmt.Errorf("playlist line %d %q: %w", index+1, line, err)
		}
	}
	if len(state.segment.Parts) > 0 {
		state.playlist.Segments = append(state.playlist.Segments, state.segment)
	}
	return &state.playlist, nil
}

func (p *parser) parseLine(line string) (err error) {
	switch tag, value, _ := strings.Cut(line, ":"); tag {
	case "#EXT-X-STREAM-INF":
		p.isVariantNext = true
	case "#EXT-X-MEDIA":
		if findAttribute(value, "TYPE") == "SUBTITLES" {
			p.playlist.SubtitlesURI = findAttribute(value, "URI")
		}
	case "#EXT-X-MEDIA-SEQUENCE":
		p.segment.Sequence, err = strconv.ParseUint(value, 10, 64)
	case "#EXT-X-DISCONTINUITY-SEQUENCE":
		p.segment.Discontinuity, err = strconv.ParseUint(value, 10, 64)
	case "#EXT-X-SERVER-CONTROL":
		p.playlist.CanSkip = findAttribute(value, "CAN-SKIP-UNTIL") != ""
	case "#EXT-X-SKIP":
		// A skipped discontinuity would change the numbers of the later segments, which the checker reports.
		var skippedCount uint64
		skippedCount, err = strconv.ParseUint(findAttribute(value, "SKIPPED-SEGMENTS"), 10, 64)
		p.segment.Sequence += skippedCount
	case "#EXT-X-DISCONTINUITY":
		p.segment.Discontinuity++
	case "#EXT-X-MAP":
		p.segment.MapURI = findAttribute(value, "URI")
	case "#EXT-X-PROGRAM-DATE-TIME":
		p.segment.Date = value
	case "#EXT-X-GAP":
		p.segment.IsGap = true
	case "#EXTINF":
		seconds, _, _ := strings.Cut(value, ",")
		p.segment.Duration, err = parseSeconds(seconds)
	case "#EXT-X-PART":
		part := Part{
			URI:           findAttribute(value, "URI"),
			IsIndependent: findAttribute(value, "INDEPENDENT") == "YES",
			IsGap:         findAttribute(value, "GAP") == "YES",
		}
		part.Duration, err = parseSeconds(findAttribute(value, "DURATION"))
		p.segment.Parts = append(p.segment.Parts, part)
	case "#EXT-X-VASELKA-NEXT-PART":
		p.playlist.Update, err = parseUpdate(value)
	case "#EXT-X-DATERANGE":
		p.playlist.DateRanges = append(p.playlist.DateRanges, parseDateRange(value))
	case "#EXT-X-ENDLIST":
		p.playlist.IsEnded = true
	default:
		if line != "" && line[0] != '#' {
			p.addURI(line)
		}
	}
	return err
}

func parseDateRange(list string) DateRange {
	attributes := maps.Collect(splitAttributes(list))
	dateRange := DateRange{attributes["ID"], attributes["START-DATE"], attributes["END-DATE"], attributes}
	for _, name := range []string{"ID", "START-DATE", "END-DATE"} {
		delete(attributes, name)
	}
	return dateRange
}

func parseUpdate(attributes string) (*Update, error) {
	sequence, sequenceError := strconv.ParseUint(findAttribute(attributes, "MSN"), 10, 64)
	part, partError := strconv.ParseUint(findAttribute(attributes, "PART"), 10, 15)
	duration, durationError := parseSeconds(findAttribute(attributes, "DURATION"))
	segmentDuration, segmentError := parseSeconds(cmp.Or(findAttribute(attributes, "SEGMENT"), "0"))
	return &Update{Position{sequence, int(part)}, duration, segmentDuration, findAttribute(attributes, "DATE")},
		errors.Join(sequenceError, partError, durationError, segmentError)
}

func (p *parser) addURI(uri string) {
	if p.isVariantNext {
		p.playlist.VariantURIs, p.isVariantNext = append(p.playlist.VariantURIs, uri), false
		return
	}
	p.segment.URI = uri
	p.playlist.Segments = append(p.playlist.Segments, p.segment)
	p.segment = Segment{Sequence: p.segment.Sequence + 1, Discontinuity: p.segment.Discontinuity, MapURI: p.segment.MapURI}
}

// findAttribute returns a value from an attribute list without its quotes, or "" if it is absent.
func findAttribute(list, name string) string {
	for key, value := range splitAttributes(list) {
		if key == name {
			return value
		}
	}
	return ""
}

func splitAttributes(list string) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for list != "" {
			key, rest, _ := strings.Cut(list, "=")
			var value string
			if quoted, isQuoted := strings.CutPrefix(rest, `"`); isQuoted {
				value, rest, _ = strings.Cut(quoted, `"`)
				list = strings.TrimPrefix(rest, ",")
			} else {
				value, list, _ = strings.Cut(rest, ",")
			}
			if !yield(key, value) {
				return
			}
		}
	}
}

func parseSeconds(text string) (time.Duration, error) {
	seconds, err := strconv.ParseFloat(text, 64)
	return time.Duration(math.Round(seconds * float64(time.Second))), err
}
