package hls

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

const (
	// playlistPreamble declares version 6, which EXT-X-MAP requires. Parts add no requirement.
	playlistPreamble = "#EXTM3U\n#EXT-X-VERSION:6\n"
	// deltaPreamble declares version 9, which EXT-X-SKIP requires.
	deltaPreamble = "#EXTM3U\n#EXT-X-VERSION:9\n"
	dateLayout    = "2006-01-02T15:04:05.000Z07:00"
	// peakBitratePercent relates BANDWIDTH, which bounds any one segment, to the nominal mean bitrate.
	peakBitratePercent = 125
)

// Render returns the playlist's text.
func (p *MediaPlaylist) Render() []byte {
	previous := new(Segment)
	if len(p.Segments) > 0 {
		*previous = Segment{Sequence: p.Segments[0].Sequence, DiscontinuityCount: p.Segments[0].DiscontinuityCount}
		if p.Segments[0].FollowsLostTimeline {
			previous.DiscontinuityCount--
		}
	}
	const typicalLineSize = 80
	lineCount := 8 + len(p.RenditionReports)
	for index := range p.Segments {
		lineCount += 2 + len(p.Segments[index].Parts)
	}
	text := p.appendHead(make([]byte, 0, lineCount*typicalLineSize), previous)
	for index := range p.Segments {
		text, previous = p.appendSegment(text, &p.Segments[index], previous), &p.Segments[index]
	}
	for _, cue := range p.Cues {
		text = appendCue(text, cue)
	}
	text = p.appendSourceDelay(text)
	if p.LadderChangeSequence != 0 {
		text = append(strconv.AppendUint(append(text, "#EXT-X-VASELKA-LADDER-CHANGE:"...), p.LadderChangeSequence, 10), '\n')
	}
	if p.IsHostAway {
		text = append(text, "#EXT-X-VASELKA-HOST-AWAY\n"...)
	}
	if p.PreloadHint != "" {
		text = appendStrings(text, `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`, p.PreloadHint, "\"\n")
	}
	for _, report := range p.RenditionReports {
		text = strconv.AppendUint(appendStrings(text, `#EXT-X-RENDITION-REPORT:URI="`, report.URI, `",LAST-MSN=`), report.LastPart.Sequence, 10)
		text = append(strconv.AppendInt(append(text, ",LAST-PART="...), int64(report.LastPart.Part), 10), '\n')
	}
	if p.IsEnded {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	return text
}

// appendHead appends the tags that precede the first segment.
func (p *MediaPlaylist) appendHead(text []byte, first *Segment) []byte {
	preamble := playlistPreamble
	if p.SkippedCount > 0 {
		preamble = deltaPreamble
	}
	text = fmt.Appendf(text, "%s#EXT-X-TARGETDURATION:%d\n", preamble, p.TargetDuration)
	text = appendSeconds(append(text, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK="...), p.PartHoldBack)
	if p.SkipBoundary > 0 {
		text = appendSeconds(append(text, ",CAN-SKIP-UNTIL="...), p.SkipBoundary)
	}
	text = appendSeconds(append(text, "\n#EXT-X-PART-INF:PART-TARGET="...), p.PartTarget)
	text = fmt.Appendf(text, "\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		first.Sequence-uint64(p.SkippedCount), first.DiscontinuityCount)
	if p.HasIndependentSegments {
		text = append(text, "#EXT-X-INDEPENDENT-SEGMENTS\n"...)
	}
	if p.SkippedCount > 0 {
		text = fmt.Appendf(text, "#EXT-X-SKIP:SKIPPED-SEGMENTS=%d\n", p.SkippedCount)
	}
	return text
}

func (p *MediaPlaylist) appendSourceDelay(text []byte) []byte {
	if p.SourceDelay == 0 && !p.IsSourceDelayMeasured {
		return text
	}
	text = appendSeconds(append(text, "#EXT-X-VASELKA-SOURCE-DELAY:DURATION="...), p.SourceDelay)
	if p.IsSourceDelayMeasured {
		text = append(text, ",MEASURED=YES"...)
	}
	return append(text, '\n')
}

func (p *MediaPlaylist) appendSegment(text []byte, segment, previous *Segment) []byte {
	for count := previous.DiscontinuityCount; count < segment.DiscontinuityCount; count++ {
		text = append(text, "#EXT-X-DISCONTINUITY\n"...)
	}
	if segment.MapURI != previous.MapURI {
		text = appendStrings(text, `#EXT-X-MAP:URI="`, segment.MapURI, "\"\n")
	}
	if segment.OtherInitID != 0 {
		text = append(appendHexID(append(text, "#EXT-X-VASELKA-OTHER-INIT-ID:"...), segment.OtherInitID), '\n')
	}
	if segment.IsOtherDependent {
		text = append(text, "#EXT-X-VASELKA-OTHER-DEPENDENT\n"...)
	}
	if !p.OmitsDates {
		text = append(segment.Date.UTC().AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), dateLayout), '\n')
	}
	for index, part := range segment.Parts {
		part.IsIndependent = part.IsIndependent || p.MarksOldestPart && index == 0 && len(previous.Parts) == 0
		text = appendPart(text, part)
	}
	if !segment.IsComplete() {
		return text
	}
	if segment.IsGap {
		text = append(text, "#EXT-X-GAP\n"...)
	}
	return appendStrings(appendSeconds(append(text, "#EXTINF:"...), segment.Duration), ",\n", segment.URI, "\n")
}

func appendPart(text []byte, part Part) []byte {
	text = appendStrings(appendSeconds(append(text, "#EXT-X-PART:DURATION="...), part.Duration), `,URI="`, part.URI, `"`)
	if part.IsIndependent {
		text = append(text, ",INDEPENDENT=YES"...)
	}
	if part.IsGap {
		text = append(text, ",GAP=YES"...)
	}
	return append(text, '\n')
}

// appendSeconds takes no negative duration.
func appendSeconds(text []byte, duration time.Duration) []byte {
	microseconds := duration.Microseconds()
	text = strconv.AppendInt(text, microseconds/1e6, 10)
	if microseconds %= 1e6; microseconds > 0 {
		text = append(text, '.')
	}
	for ; microseconds > 0; microseconds = microseconds % 1e5 * 10 {
		text = append(text, '0'+byte(microseconds/1e5))
	}
	return text
}

func appendStrings(text []byte, values ...string) []byte {
	for _, value := range values {
		text = append(text, value...)
	}
	return text
}

// Render returns the playlist's text.
func (p *MultivariantPlaylist) Render() []byte {
	text := append(make([]byte, 0, 2048), playlistPreamble...)
	if p.SteeringURI != "" {
		text = appendStrings(text, `#EXT-X-CONTENT-STEERING:SERVER-URI="`, p.SteeringURI, `",PATHWAY-ID="`, p.Variants[0].PathwayID, "\"\n")
	}
	// RFC 8216 section 4.3.4.2 warns against captions that only some variants have.
	hasCaptions := slices.ContainsFunc(p.Variants, func(variant Variant) bool { return variant.Rung.HasCaptions })
	if hasCaptions {
		text = append(text, `#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="captions",NAME="Captions",INSTREAM-ID="CC1",AUTOSELECT=YES`+"\n"...)
	}
	text, subtitleGroupIDs := p.appendSubtitleGroups(text)
	for index, variant := range p.Variants {
		rung := variant.Rung
		text = fmt.Appendf(text, `#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d,RESOLUTION=%dx%d,CODECS="%s"`,
			rung.Bitrate*peakBitratePercent/100, rung.Bitrate, rung.Width, rung.Height, rung.Codecs)
		if rung.FrameRate > 0 {
			text = strconv.AppendFloat(append(text, ",FRAME-RATE="...), rung.FrameRate, 'f', 3, 64)
		}
		if hasCaptions {
			text = append(text, `,CLOSED-CAPTIONS="captions"`...)
		}
		if subtitleGroupIDs != nil {
			text = appendStrings(text, `,SUBTITLES="`, subtitleGroupIDs[index], `"`)
		}
		if variant.PathwayID != "" {
			text = appendStrings(text, `,PATHWAY-ID="`, variant.PathwayID, `",STABLE-VARIANT-ID="`, rung.Name, `"`)
		}
		text = appendStrings(text, "\n", variant.URI, "\n")
	}
	return text
}
