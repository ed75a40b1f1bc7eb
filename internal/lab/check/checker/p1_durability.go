package checker

import (
	"net/http"
	"slices"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/m3u8"
)

// P1: a part is advertised only after two nodes store it, and the bytes under a name never change.
var (
	ruleChangedBytes   = rule{P1, "bytes changed"}
	ruleSegmentDiffers = rule{P1, "segment differs from its parts"}
	ruleFalseAbsence   = rule{P1, "404 for a name that exists"}
	ruleNotRetrievable = rule{P1, "advertised name not retrievable"}
)

// retrievalWindow is how long after its first listing a name must be retrievable, in elapsed time.
const retrievalWindow = 16 * time.Second

// maxQueueingTime is how long a slow answer may have waited for its edge to run, while its name expired.
const maxQueueingTime = 4 * time.Second

const (
	// maxFailureDuration is twice the time in which a new writer must serve its window.
	maxFailureDuration = 8 * time.Second
	minRecoveryTime    = 3 * time.Second
)

func (c *checker) markAdvertised(e *exchange, part *partState, position m3u8.Position) {
	if part.advertised.time == 0 {
		part.advertised = e.endInstant()
		c.checkNotRevoked(e)
		c.measurePartInterval(e.channel, observation{position, part.advertised})
	}
}

// checkUnchanged compares a body with the first one under its name, which it sets if there is none.
func (c *checker) checkUnchanged(e *exchange, first **history.Media) {
	c.report.countCheck(P1)
	if *first == nil {
		*first = e.Media
		return
	}
	c.report.ComparedBodyCount++
	if e.Media.Size != (*first).Size || e.Media.Checksum != (*first).Checksum {
		c.reportExchange(ruleChangedBytes, e, "%d bytes with checksum %08x, but earlier %d bytes with checksum %08x",
			e.Media.Size, e.Media.Checksum, (*first).Size, (*first).Checksum)
	}
}

// checkWholeSegments compares each received segment with the frames of its parts.
func (c *checker) checkWholeSegments(channel *channelState, segment *segmentState) {
	for rung, whole := range segment.renditions {
		if whole.media == nil || whole.media.Error != "" {
			continue
		}
		expected, isKnown := joinPartFrames(segment, rung)
		if isKnown && !slices.EqualFunc(expected, whole.media.Runs, isSameInterval) {
			c.reportViolation(ruleSegmentDiffers, segment.parts[0].advertised.time, "%s %s segment %d holds %s, but its parts hold %s",
				channel.name, rung, segment.sequence, describeRuns(whole.media.Runs...), describeRuns(expected...))
		}
	}
}

// joinPartFrames returns the frames of a rung's parts, or false unless all of them are known.
func joinPartFrames(segment *segmentState, rung string) ([]history.FrameRun, bool) {
	var runs []history.FrameRun
	for _, part := range segment.parts[:segment.partCount] {
		switch rendition := part.renditions[rung]; {
		case rendition == nil || !rendition.isGap && part.frames == nil:
			return nil, false
		case rendition.isGap:
		case len(runs) > 0 && getEndIndex(&runs[len(runs)-1]) == part.frames.FirstIndex:
			runs[len(runs)-1].FrameCount += part.frames.FrameCount
		default:
			runs = append(runs, *part.frames)
		}
	}
	return runs, segment.partCount > 0
}

// checkRetrievable judges a request for media that did not return it.
func (c *checker) checkRetrievable(e *exchange) {
	if e.Status != http.StatusNotFound && e.Status != http.StatusGone && !e.IsLastAttempt && !c.isPersistentFailure(e) {
		return
	}
	listing := findRendition(e)
	if listing == nil || !listing.isListed || listing.isGap || !c.isKnownBefore(listing.listInstant, e.sendInstant()) {
		return
	}
	sinceListing := period{listing.listInstant.time, e.EndTime}
	if age := getListingAge(e, listing); age <= retrievalWindow && !c.faults.mayDestroyMedia(e.channelName, sinceListing) {
		c.reportExchange(ruleNotRetrievable, e, "status %d %q, %v after it was listed", e.Status, e.Text, age)
	}
}

// isPersistentFailure reports whether a name has failed for maxFailureDuration, in which no fault explains that.
func (c *checker) isPersistentFailure(e *exchange) bool {
	start := e.EndTime.Add(-maxFailureDuration)
	return e.Status != http.StatusOK && e.FailingSince != 0 && e.FailingSince <= start &&
		!slices.ContainsFunc(c.faults.causes, func(fault *faultEntry) bool {
			// A drain, or the loss of one origin, must not interrupt any edge. A zone's fault must not interrupt those of other zones.
			isCovered := fault.Limits.IsLossless && fault.Limits.PartInterval > 0 && fault.Limits.PartInterval < minRecoveryTime &&
				!slices.Contains(fault.UnreachableServers, e.Server)
			return !isCovered && fault.end > start.Add(-max(fault.Limits.Recovery, minRecoveryTime))
		})
}

// getListingAge returns the time from a name's first listing to a request for it.
func getListingAge(e *exchange, listing *rendition) time.Duration {
	start := listing.listInstant.time
	if index, isFound := e.channel.searchSegment(e.position.Sequence); isFound && e.kind != kindInit {
		segment := e.channel.segments[index]
		start = segment.windowStart
		if e.kind == kindPart {
			start = segment.part(e.position.Part).windowStart
		}
	}
	if e.HasLinkDelay {
		return e.EndTime.Sub(start) // An outage can hold the request until the name has expired.
	}
	return min(e.EndTime, e.SendTime.Add(maxQueueingTime)).Sub(start)
}

// findWindowStart returns the start of the window of a part that e is the first to list, on any rung. If no client had a
// playlist just before, that is the time at which the part was stored.
func findWindowStart(e *exchange, part *partState) history.Time {
	if e.EndTime.Sub(e.channel.lastPlaylistTime) > freshnessBound && len(part.copies) > 1 {
		return min(e.EndTime, part.copies[1].reported.time)
	}
	return e.EndTime
}

func findRendition(e *exchange) *rendition {
	if e.kind == kindInit {
		return e.channel.inits[e.name]
	}
	index, isFound := e.channel.searchSegment(e.position.Sequence)
	if !isFound || e.channel.segments[index].timeline != e.timeline {
		return nil
	}
	if e.kind == kindSegment {
		return e.channel.segments[index].renditions[e.rung]
	}
	if part := e.channel.findPart(e.position); part != nil {
		return part.renditions[e.rung]
	}
	return nil
}
