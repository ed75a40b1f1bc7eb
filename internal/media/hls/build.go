package hls

import (
	"slices"
	"strings"
	"time"

	"vaselka/internal/media"
)

const (
	// compactPartSpan is the number of target durations from the end of a compact playlist within which parts are listed.
	compactPartSpan = 3
	// partHoldBack is the distance from the live edge at which stock players start.
	partHoldBack = 1500 * time.Millisecond
)

var partTargetTicks = media.DurationToTicks(media.PartTarget)

// GetLastListedPart returns the newest part of a playlist that ends with the given record. It differs from the
// record's own position for a gap segment, which is one record but is listed as several parts.
func GetLastListedPart(last *media.Header) media.Position {
	if last.Kind == media.KindGap {
		return media.Position{Sequence: last.Sequence, Part: int((last.Duration - 1) / partTargetTicks)}
	}
	return last.Position
}

// BuildMediaPlaylist returns the playlist of a rung, given the committed records sorted by position. It returns nil
// if the newest record's ladder has no such rung. It reads only headers, and is a pure function of them.
//
// Every segment lists its parts, because ExoPlayer ends playback if the part that it was loading before an outage is
// no longer listed afterwards.
func BuildMediaPlaylist(records []*media.Record, rung string) *MediaPlaylist {
	return buildMediaPlaylist(records, rung, false)
}

// BuildCompactMediaPlaylist is like BuildMediaPlaylist, but lists only the parts that HLS requires.
func BuildCompactMediaPlaylist(records []*media.Record, rung string) *MediaPlaylist {
	return buildMediaPlaylist(records, rung, true)
}

func buildMediaPlaylist(records []*media.Record, rung string, isCompact bool) *MediaPlaylist {
	if rung == CaptionsName {
		return buildCaptionsPlaylist(records, isCompact)
	}
	listed, _ := media.SelectListedRecords(records)
	if len(listed) == 0 || listed[len(listed)-1].Ladder.FindRung(rung) < 0 {
		return nil
	}
	firstSequence, last := listed[0].Sequence, listed[len(listed)-1]
	var names nameBuffer
	playlist := &MediaPlaylist{
		TargetDuration: last.TargetDuration,
		PartTarget:     media.PartTarget,
		PartHoldBack:   partHoldBack,
		SkipBoundary:   calculateSkipBoundary(last.TargetDuration),
		Cues:           collectCues(listed),
		IsHostAway:     last.Kind == media.KindGap,
		IsEnded:        last.Kind == media.KindEnd,
	}
	for _, record := range slices.Backward(listed) {
		if record.Kind == media.KindPart || record.SourceDelay > 0 {
			playlist.SourceDelay = roundSourceDelay(&record.Header)
			playlist.IsSourceDelayMeasured = record.IsSourceDelayMeasured
			break
		}
	}
	if playlist.IsEnded {
		listed = listed[:len(listed)-1]
	} else {
		playlist.PreloadHint = names.formatPart(last.Timeline, rung, last.NextPosition(), false)
		playlist.RenditionReports = buildRenditionReports(&last.Header, rung)
	}
	// HLS forbids the tag to change, and the host decides where keyframes are. Where all parts are listed, they have that mark.
	playlist.HasIndependentSegments = isCompact && areSegmentsIndependent(listed, rung)
	playlist.LadderChangeSequence = findLadderChange(listed)
	remainingDuration := sumDurations(listed)
	playlist.Segments = slices.Grow(playlist.Segments, min(len(listed), int(last.Sequence-firstSequence)+1))
	for mapURI, mapID := "", uint64(0); len(listed) > 0; {
		segmentRecords := takeFirstSegment(listed)
		segment := buildSegment(&names, segmentRecords, rung, segmentRecords[0].Sequence < last.NextPosition().Sequence)
		if source := listed[max(FindInitSource(listed, rung), 0)]; mapURI == "" || source.InitID != mapID {
			mapURI, mapID = Resource{Kind: ResourceInit, Timeline: source.Timeline, Rung: rung, InitID: source.InitID}.String(), source.InitID
		}
		if segment.MapURI = mapURI; listed[0].InitID != mapID {
			segment.OtherInitID = listed[0].InitID
		}
		listed = listed[len(segmentRecords):]
		remainingDuration -= sumDurations(segmentRecords)
		if !isCompact || remainingDuration < int64(compactPartSpan*last.TargetDuration*media.Timescale) {
			segment.Parts = buildParts(&names, segmentRecords, rung)
		}
		playlist.Segments = append(playlist.Segments, segment)
	}
	return playlist
}

func takeFirstSegment(records []*media.Record) []*media.Record {
	count := 1
	for count < len(records) && records[count].Sequence == records[0].Sequence {
		count++
	}
	return records[:count]
}

func sumDurations(records []*media.Record) int64 {
	var total int64
	for _, record := range records {
		total += record.Duration
	}
	return total
}

func buildSegment(names *nameBuffer, records []*media.Record, rung string, isComplete bool) Segment {
	first := records[0]
	segment := Segment{
		Sequence:            first.Sequence,
		DiscontinuityCount:  first.DiscontinuityCount,
		FollowsLostTimeline: first.FollowsLostTimeline(),
		Date:                first.CaptureDate.Truncate(time.Millisecond),
		Duration:            convertTicks(sumDurations(records)),
	}
	segment.IsOtherDependent = findRungPart(first, rung).Size == 0 &&
		slices.ContainsFunc(first.Parts, func(other media.RungPart) bool { return other.Size > 0 && !other.IsIndependent })
	if isComplete {
		segment.IsGap = !slices.ContainsFunc(records, func(record *media.Record) bool {
			return findRungPart(record, rung).Size > 0
		})
		segment.URI = names.format(Resource{Kind: ResourceSegment, Timeline: first.Timeline, Rung: rung, Position: first.Position, IsGap: segment.IsGap})
	}
	return segment
}

// areSegmentsIndependent reports whether the first media of each segment is a keyframe.
func areSegmentsIndependent(records []*media.Record, rung string) bool {
	isAtSegmentStart := false
	for _, record := range records {
		isAtSegmentStart = isAtSegmentStart || record.Part == 0
		if !isAtSegmentStart {
			continue
		}
		part := findRungPart(record, rung)
		if isAtSegmentStart = part.Size == 0; !isAtSegmentStart && !part.IsIndependent {
			return false
		}
	}
	return true
}

// findLadderChange returns MediaPlaylist.LadderChangeSequence.
func findLadderChange(records []*media.Record) uint64 {
	for index := len(records) - 1; index > 0; index-- {
		if !isSameLadder(records[index].Ladder, records[index-1].Ladder) {
			return records[index].Sequence
		}
	}
	return 0
}

func isSameLadder(a, b media.Ladder) bool {
	return slices.EqualFunc(a, b, func(a, b media.Rung) bool { return a.Name == b.Name && a.Bitrate == b.Bitrate })
}

func roundSourceDelay(header *media.Header) time.Duration {
	return max(0, header.SourceDelay.Round(time.Millisecond))
}

func buildParts(names *nameBuffer, records []*media.Record, rung string) []Part {
	if records[0].Kind == media.KindGap {
		return buildGapParts(names, records[0], rung)
	}
	parts := make([]Part, len(records))
	for index, record := range records {
		rungPart := findRungPart(record, rung)
		parts[index] = Part{
			URI:           names.formatPart(record.Timeline, rung, record.Position, rungPart.Size == 0),
			Duration:      convertTicks(record.Duration),
			IsIndependent: rungPart.IsIndependent && rungPart.Size > 0,
			IsGap:         rungPart.Size == 0,
		}
	}
	return parts
}

// buildGapParts lists a gap segment as gap parts. Clients derive their next blocking request from the newest listed
// part, so without these they would name a part in the past and reload without blocking.
func buildGapParts(names *nameBuffer, gap *media.Record, rung string) []Part {
	parts := make([]Part, GetLastListedPart(&gap.Header).Part+1)
	for index := range parts {
		parts[index] = Part{
			URI:      names.formatPart(gap.Timeline, rung, media.Position{Sequence: gap.Sequence, Part: index}, true),
			Duration: convertTicks(min(partTargetTicks, gap.Duration-int64(index)*partTargetTicks)),
			IsGap:    true,
		}
	}
	return parts
}

// findRungPart returns a zero RungPart, which means absent, if the record has no media for the rung.
func findRungPart(record *media.Record, rung string) media.RungPart {
	if rungIndex := record.Ladder.FindRung(rung); rungIndex >= 0 && record.Kind == media.KindPart {
		return record.Parts[rungIndex]
	}
	return media.RungPart{}
}

func buildRenditionReports(last *media.Header, rung string) []RenditionReport {
	var reports []RenditionReport
	for _, other := range last.Ladder {
		if other.Name != rung {
			reports = append(reports, RenditionReport{URI: other.Name + playlistSuffix, LastPart: GetLastListedPart(last)})
		}
	}
	if rung != CaptionsName && last.Ladder.GetCaptionLanguage() != "" {
		reports = append(reports, RenditionReport{URI: CaptionsName + playlistSuffix, LastPart: GetLastListedPart(last)})
	}
	return reports
}

// FindInitSource returns the index of the record whose init section applies to the rung in the segment of records[0],
// or -1. A segment from before the rung was added has none of its own, and players load the init section of a gap too.
// It gets that of the rung's next media, because ffmpeg keeps the first one that it has loaded.
func FindInitSource(records []*media.Record, rung string) int {
	return slices.IndexFunc(records, func(record *media.Record) bool {
		return record.Timeline == records[0].Timeline && record.Ladder.FindRung(rung) >= 0
	})
}

// nameBuffer holds many names in one allocation.
type nameBuffer struct{ builder strings.Builder }

func (b *nameBuffer) format(resource Resource) string {
	name := resource.AppendName(make([]byte, 0, 64))
	if b.builder.Cap()-b.builder.Len() < len(name) {
		b.builder.Reset()
		b.builder.Grow(1024)
	}
	b.builder.Write(name)
	return b.builder.String()[b.builder.Len()-len(name):]
}

func (b *nameBuffer) formatPart(timeline media.TimelineID, rung string, position media.Position, isGap bool) string {
	return b.format(Resource{Kind: ResourcePart, Timeline: timeline, Rung: rung, Position: position, IsGap: isGap})
}

// convertTicks rounds to the microsecond precision with which durations are rendered.
func convertTicks(ticks int64) time.Duration {
	return media.TicksToDuration(ticks).Round(time.Microsecond)
}

// BuildMultivariantPlaylist lists every rung under each base URL in turn. Players treat the later lists as backups.
// A base URL ends with "/live/{channel}/", or is empty for URIs relative to the multivariant playlist.
func BuildMultivariantPlaylist(ladder media.Ladder, baseURLs ...string) *MultivariantPlaylist {
	playlist := &MultivariantPlaylist{Variants: make([]Variant, 0, len(ladder)*len(baseURLs))}
	for _, baseURL := range baseURLs {
		for _, rung := range ladder {
			playlist.Variants = append(playlist.Variants, Variant{Rung: rung, URI: baseURL + rung.Name + playlistSuffix})
		}
	}
	return playlist
}
