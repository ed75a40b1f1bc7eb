package checker

import (
	"cmp"
	"fmt"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/m3u8"
)

// P2: a viewer sees media sequence and part numbers only move forward, and one number means one capture interval
// on every replica and rung.
var (
	rulePlaylistBackwards      = rule{P2, "playlist went backwards"}
	ruleDisplayBackwards       = rule{P2, "display went backwards"}
	ruleListingChanged         = rule{P2, "number changed meaning"}
	ruleDiscontinuityBackwards = rule{P2, "discontinuity sequence went backwards"}
	ruleRungsDiverge           = rule{P2, "rungs diverge"}
)

// durationTolerance covers the rounding of durations in playlists and players. A frame is at least 16 ms.
const durationTolerance = 2 * time.Millisecond

func (c *checker) checkPlaylistOrder(e *exchange, playlist *m3u8.Playlist) {
	seen := c.findNewestBefore(e.viewer.newest, e.sendInstant())
	if e.isBlocking && e.position.IsBefore(seen.position) {
		return // The viewer asked for less than it had seen.
	}
	if !e.isBlocking {
		// The edge cannot know which viewer asks, so a plain request must not fall behind any of them.
		limit := instant{e.source, e.SendTime.Add(-c.options.CacheLifetime)}
		if other := c.findNewestBefore(e.channel.newest, limit); seen.position.IsBefore(other.position) {
			seen = other
		}
	}
	c.report.countCheck(P2)
	if newest := playlist.NewestPart(); newest.IsBefore(seen.position) {
		c.reportExchange(rulePlaylistBackwards, e, "newest part is %v, but %v was seen at %v", newest, seen.position, seen.time)
	}
}

func (c *checker) checkDisplayOrder(viewer *viewerState, display *history.Display) {
	previous := viewer.lastDisplay
	if previous == nil {
		return
	}
	c.report.countCheck(P2)
	position, previousPosition := getDisplayPosition(display), getDisplayPosition(previous)
	previousEnd := previous.Offset + previous.MediaDuration
	if position.IsBefore(previousPosition) || position == previousPosition && display.Offset < previousEnd-durationTolerance {
		c.reportViolation(ruleDisplayBackwards, display.StartTime, "viewer %d of %s displayed %v+%v after %v+%v",
			viewer.ID, display.Channel, position, display.Offset, previousPosition, previousEnd)
	}
}

func getDisplayPosition(display *history.Display) m3u8.Position {
	return m3u8.Position{Sequence: display.Sequence, Part: display.Part}
}

// addListings records what a playlist says about each number, and compares it with every earlier playlist.
func (c *checker) addListings(e *exchange, playlist *m3u8.Playlist) {
	for index := range playlist.Segments {
		listed := &playlist.Segments[index]
		if segment := c.segment(e.channel, listed.Sequence); segment != nil {
			c.addSegmentListing(e, segment, listed)
			if playlist.IsEnded && index == len(playlist.Segments)-1 {
				segment.addEnd(e, listed)
			}
		}
	}
}

// addUpdate records an update as the listing of its part on the request's rung. Its text names no channel, so it is never
// taken for one that has been seen.
func (c *checker) addUpdate(e *exchange, update *m3u8.Update) {
	if !e.hasPart || update.Position != e.position {
		c.reportExchange(ruleMalformedPlaylist, e, "update is for part %v, expected the requested one", update.Position)
	}
	segment := c.segment(e.channel, update.Sequence)
	if previous := c.segment(e.channel, update.Sequence-1); segment != nil && update.Part == 0 && previous != nil && previous.isListed {
		c.addSegmentListing(e, segment, &m3u8.Segment{Sequence: update.Sequence, Discontinuity: previous.discontinuity, Date: update.Date})
		c.checkTimeline(e, segment, previous.timeline)
	}
	if segment == nil || !segment.isListed {
		return
	}
	segment.part(update.Part).update = e
	name := fmt.Sprintf("%s/%s/%d", segment.timeline, e.rung, update.Sequence)
	c.addPartListing(e, segment, update.Position, m3u8.Part{
		URI: fmt.Sprintf("%s.%d.m4s", name, update.Part), Duration: update.Duration, IsIndependent: update.Part == 0,
	})
	if update.SegmentDuration > 0 {
		segment.partCount = cmp.Or(segment.partCount, update.Part+1)
		c.addSegmentListing(e, segment, &m3u8.Segment{
			Sequence: update.Sequence, Discontinuity: segment.discontinuity, Date: segment.date, URI: name + ".m4s", Duration: update.SegmentDuration,
		})
	}
}

func (c *checker) addSegmentListing(e *exchange, segment *segmentState, listed *m3u8.Segment) {
	if !segment.isListed {
		segment.isListed, segment.listTime, segment.discontinuity, segment.date = true, e.EndTime, listed.Discontinuity, listed.Date
	}
	if listed.URI != "" {
		c.checkListedName(e, segment, listed.URI, m3u8.Position{Sequence: listed.Sequence}, listed.IsGap)
		c.addRenditionListing(e, segment.rendition(e.rung), listed.URI, listed.IsGap)
		segment.windowStart = cmp.Or(segment.windowStart, findWindowStart(e, segment.part(max(len(segment.parts)-1, 0))))
		segment.duration = cmp.Or(segment.duration, listed.Duration)
		segment.partCount = cmp.Or(segment.partCount, len(listed.Parts))
	}
	if listed.Discontinuity != segment.discontinuity || listed.Date != segment.date ||
		listed.URI != "" && listed.Duration != segment.duration {
		c.reportExchange(ruleListingChanged, e, "segment %d has discontinuity number %d, date %s and duration %v, but had %d, %s and %v",
			listed.Sequence, listed.Discontinuity, listed.Date, listed.Duration, segment.discontinuity, segment.date, segment.duration)
	}
	if init, isValid := parseMediaName(listed.MapURI); isValid && !listed.IsGap {
		own := segment.rendition(e.rung)
		if own.initName = cmp.Or(own.initName, init.name); init.rung != e.rung || init.name != own.initName {
			c.reportExchange(ruleListingChanged, e, "segment %d has the init section %s, expected one of its rung, and first had %s", listed.Sequence, init.name, own.initName)
		}
		// An init section's window starts again with each listing.
		rendition := e.channel.init(init.name)
		rendition.isListed, rendition.listInstant = true, e.endInstant()
		getInitSectionGroup(e.channel, init.name).isListed = true
		c.checkInitSectionUse(e, init.name)
	}
	for index, part := range listed.Parts {
		c.addPartListing(e, segment, m3u8.Position{Sequence: listed.Sequence, Part: index}, part)
	}
}

func (c *checker) addPartListing(e *exchange, segment *segmentState, position m3u8.Position, listed m3u8.Part) {
	part := segment.part(position.Part)
	part.windowStart = cmp.Or(part.windowStart, findWindowStart(e, part))
	part.duration = cmp.Or(part.duration, listed.Duration)
	if listed.Duration != part.duration {
		c.reportExchange(ruleListingChanged, e, "part %v has duration %v, but had %v", position, listed.Duration, part.duration)
	}
	if segment.partCount > 0 && position.Part >= segment.partCount {
		c.reportExchange(ruleListingChanged, e, "part %v is listed, but its segment ended after %d parts", position, segment.partCount)
	}
	c.checkListedName(e, segment, listed.URI, position, listed.IsGap)
	rendition := part.rendition(e.rung)
	c.addRenditionListing(e, rendition, listed.URI, listed.IsGap)
	rendition.isIndependent = rendition.isIndependent || listed.IsIndependent
	if !listed.IsGap {
		c.markAdvertised(e, part, position)
	}
}

func (c *checker) addRenditionListing(e *exchange, rendition *rendition, uri string, isGap bool) {
	if !rendition.isListed {
		rendition.isListed, rendition.listInstant, rendition.isGap = true, e.endInstant(), isGap
	} else if isGap != rendition.isGap {
		c.reportExchange(ruleListingChanged, e, "%s has gap mark %t, but had %t", uri, isGap, rendition.isGap)
	}
}

// checkListedName requires that a URI names the position at which the playlist lists it, and a gap only if it is one.
func (c *checker) checkListedName(e *exchange, segment *segmentState, uri string, position m3u8.Position, isGap bool) {
	if named, isValid := parseMediaName(uri); !isValid || named.position != position || named.rung != e.rung || named.isGapName && !isGap {
		c.reportExchange(ruleListingChanged, e, "%s is listed at position %v", uri, position)
	} else {
		c.checkTimeline(e, segment, named.timeline)
	}
}

func (c *checker) checkTimeline(e *exchange, segment *segmentState, timeline string) bool {
	segment.timeline = cmp.Or(segment.timeline, timeline)
	if timeline != segment.timeline {
		c.reportExchange(ruleListingChanged, e, "segment %d is in timeline %s, but was in %s", segment.sequence, timeline, segment.timeline)
	}
	return timeline == segment.timeline
}

// checkAlignment requires that a part holds the same frames on every rung.
func (c *checker) checkAlignment(e *exchange, part *partState) {
	if len(e.Media.Runs) != 1 {
		return // checkContent has reported it.
	}
	c.report.countCheck(P2)
	frames := &e.Media.Runs[0]
	part.frames = cmp.Or(part.frames, frames)
	if !isSameInterval(*frames, *part.frames) {
		c.reportExchange(ruleRungsDiverge, e, "it holds %s, but rung %s holds %s",
			describeRuns(*frames), part.frames.Rung, describeRuns(*part.frames))
	}
}

func isSameInterval(a, b history.FrameRun) bool {
	return a.Session == b.Session && a.FirstIndex == b.FirstIndex && a.FrameCount == b.FrameCount && a.DecodeTime == b.DecodeTime
}
