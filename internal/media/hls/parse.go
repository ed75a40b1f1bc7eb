package hls

import (
	"cmp"
	"path"
	"strings"

	"vaselka/internal/media"
)

// mediaParser accumulates the tags that precede a segment's URI line in current.
type mediaParser struct {
	scanner
	playlist MediaPlaylist
	current  Segment
}

// ParseMediaPlaylist parses a media playlist. Unknown tags are ignored.
func ParseMediaPlaylist(text []byte) (*MediaPlaylist, error) {
	var parser mediaParser
	for tag, value := range parser.scanLines(text) {
		parser.parseLine(tag, value)
	}
	if parser.playlist.TargetDuration == 0 && parser.playlist.NextPart == nil {
		parser.fail("EXT-X-TARGETDURATION is missing or 0")
	}
	if parser.err != nil {
		return nil, parser.err
	}
	if len(parser.current.Parts) > 0 {
		parser.finishSegment("")
	}
	return &parser.playlist, nil
}

func (p *mediaParser) parseLine(tag, value string) {
	switch tag {
	case "":
		p.finishSegment(value)
	case "#EXT-X-PART":
		p.parsePart(value)
	case nextPartTag:
		p.parseNextPart(value)
	case "#EXTINF":
		duration, _, _ := strings.Cut(value, ",")
		p.current.Duration = p.parseSeconds(duration)
	case "#EXT-X-PROGRAM-DATE-TIME":
		p.current.Date = p.parseDate(value)
	case "#EXT-X-MAP":
		p.current.MapURI = p.findAttribute(value, "URI")
	case "#EXT-X-VASELKA-OTHER-INIT-ID":
		var isValid bool
		if p.current.OtherInitID, isValid = parseHexID(value); !isValid {
			p.fail("EXT-X-VASELKA-OTHER-INIT-ID is %q, expected %d hexadecimal digits", value, hexIDLength)
		}
	case "#EXT-X-VASELKA-OTHER-DEPENDENT":
		p.current.IsOtherDependent = true
	case "#EXT-X-GAP":
		p.current.IsGap = true
	case "#EXT-X-DISCONTINUITY":
		p.current.DiscontinuityCount++
	case "#EXT-X-MEDIA-SEQUENCE":
		p.current.Sequence = p.parseUint(value)
	case "#EXT-X-DISCONTINUITY-SEQUENCE":
		p.current.DiscontinuityCount = p.parseUint(value)
	case "#EXT-X-TARGETDURATION":
		p.playlist.TargetDuration = p.parseCount(value)
	case "#EXT-X-PART-INF":
		p.playlist.PartTarget = p.parseSeconds(p.findAttribute(value, "PART-TARGET"))
	case "#EXT-X-SERVER-CONTROL":
		p.playlist.PartHoldBack = p.parseSeconds(cmp.Or(p.findAttribute(value, "PART-HOLD-BACK"), "0"))
		p.playlist.SkipBoundary = p.parseSeconds(cmp.Or(p.findAttribute(value, "CAN-SKIP-UNTIL"), "0"))
	case "#EXT-X-SKIP":
		p.playlist.SkippedCount = p.parseCount(p.findAttribute(value, "SKIPPED-SEGMENTS"))
		p.current.Sequence += uint64(p.playlist.SkippedCount)
	case "#EXT-X-INDEPENDENT-SEGMENTS":
		p.playlist.HasIndependentSegments = true
	case "#EXT-X-DATERANGE":
		p.parseCue(value)
	case "#EXT-X-PRELOAD-HINT":
		if p.findAttribute(value, "TYPE") == "PART" {
			p.playlist.PreloadHint = p.findAttribute(value, "URI")
		}
	case "#EXT-X-RENDITION-REPORT":
		p.parseRenditionReport(value)
	case "#EXT-X-VASELKA-SOURCE-DELAY":
		p.playlist.SourceDelay = p.parseSeconds(p.findAttribute(value, "DURATION"))
		p.playlist.IsSourceDelayMeasured = p.findAttribute(value, "MEASURED") == "YES"
	case "#EXT-X-VASELKA-LADDER-CHANGE":
		p.playlist.LadderChangeSequence = p.parseUint(value)
	case "#EXT-X-VASELKA-HOST-AWAY":
		p.playlist.IsHostAway = true
	case "#EXT-X-ENDLIST":
		p.playlist.IsEnded = true
	}
}

func (p *mediaParser) finishSegment(uri string) {
	finished := p.current
	finished.URI = uri
	p.playlist.Segments = append(p.playlist.Segments, finished)
	p.current = Segment{
		Sequence:           finished.Sequence + 1,
		DiscontinuityCount: finished.DiscontinuityCount,
		MapURI:             finished.MapURI,
		Date:               finished.Date.Add(finished.Duration),
	}
}

func (p *mediaParser) parsePart(attributes string) {
	var part Part
	for name, value := range p.scanAttributes(attributes) {
		switch name {
		case "URI":
			part.URI = value
		case "DURATION":
			part.Duration = p.parseSeconds(value)
		case "INDEPENDENT":
			part.IsIndependent = value == "YES"
		case "GAP":
			part.IsGap = value == "YES"
		}
	}
	if part.URI == "" || part.Duration == 0 {
		p.fail("EXT-X-PART needs URI and DURATION, found %q", attributes)
	}
	p.current.Parts = append(p.current.Parts, part)
	p.current.Duration += part.Duration
}

func (p *mediaParser) parseRenditionReport(attributes string) {
	var report RenditionReport
	for name, value := range p.scanAttributes(attributes) {
		switch name {
		case "URI":
			report.URI = value
		case "LAST-MSN":
			report.LastPart.Sequence = p.parseUint(value)
		case "LAST-PART":
			report.LastPart.Part = p.parseCount(value)
		}
	}
	if !strings.HasPrefix(report.URI, CaptionsName+playlistSuffix) { // Players count the rungs by their reports.
		p.playlist.RenditionReports = append(p.playlist.RenditionReports, report)
	}
}

// ParseMultivariantPlaylist parses a multivariant playlist. A rung's name is its URI's file name without ".m3u8".
func ParseMultivariantPlaylist(text []byte) (*MultivariantPlaylist, error) {
	var lines scanner
	var playlist MultivariantPlaylist
	var rung media.Rung
	for tag, value := range lines.scanLines(text) {
		switch {
		case tag == "#EXT-X-STREAM-INF":
			rung = parseStreamInfo(&lines, value)
		case tag == "" && rung.Bitrate == 0:
			lines.fail("URI %q has no preceding EXT-X-STREAM-INF with BANDWIDTH", value)
		case tag == "":
			rung.Name, _, _ = strings.Cut(path.Base(value), playlistSuffix)
			playlist.Variants = append(playlist.Variants, Variant{Rung: rung, URI: value})
			rung = media.Rung{}
		}
	}
	if len(playlist.Variants) == 0 {
		lines.fail("the playlist has no EXT-X-STREAM-INF")
	}
	if lines.err != nil {
		return nil, lines.err
	}
	return &playlist, nil
}

func parseStreamInfo(lines *scanner, attributes string) media.Rung {
	var rung media.Rung
	var peakBitrate int
	for name, value := range lines.scanAttributes(attributes) {
		switch name {
		case "BANDWIDTH":
			peakBitrate = lines.parseCount(value)
		case "AVERAGE-BANDWIDTH":
			rung.Bitrate = lines.parseCount(value)
		case "RESOLUTION":
			width, height, _ := strings.Cut(value, "x")
			rung.Width, rung.Height = lines.parseCount(width), lines.parseCount(height)
		case "CODECS":
			rung.Codecs = value
		}
	}
	rung.Bitrate = cmp.Or(rung.Bitrate, peakBitrate)
	return rung
}
