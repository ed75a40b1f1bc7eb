package checker

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"vaselka/internal/lab/history"
	"vaselka/internal/lab/m3u8"
)

// P1: a part is advertised only after two nodes store it, and the bytes under a name never change.
var (
	ruleTooFewCopies   = rule{P1, "advertised before two copies"}
	ruleChangedBytes   = rule{P1, "bytes changed"}
	ruleSegmentDiffers = rule{P1, "segment differs from its parts"}
	ruleNotRetrievable = rule{P1, "advertised name not retrievable"}
)

const (
	requiredCopyCount = 2
	// retrievalWindow is how long after its first listing a name must be retrievable: one playlist duration while it
	// is listed, and another after that.
	retrievalWindow = 12 * time.Second
)

type storedCopy struct {
	*history.Copy
	source int
}

// auditCoverage holds the first and the last scan time of each node whose files are audited.
type auditCoverage map[string]period

func (a auditCoverage) extend(audit *history.Audit) {
	scans, isKnown := a[audit.Node]
	if !isKnown {
		scans.start = audit.ScanTime
	}
	a[audit.Node] = period{scans.start, audit.ScanTime}
}

// isCovered reports whether the scans would have found every copy of a part that was advertised at the given time.
// That includes the window before the first scan, so an audit that starts after a power loss tests durability.
func (a auditCoverage) isCovered(advertised history.Time, tolerance time.Duration) bool {
	for _, scans := range a {
		if advertised < scans.start.Add(-retrievalWindow) || advertised.Add(tolerance) > scans.end {
			return false
		}
	}
	return len(a) > 0
}

func (c *checker) addCopy(source int, stored *history.Copy) {
	if segment := c.getSegment(c.getChannel(stored.Channel), stored.Sequence); segment != nil && len(stored.Checksums) > 0 {
		part := segment.getPart(min(max(stored.Part, 0), maxPartIndex))
		part.copies = append(part.copies, storedCopy{stored, source})
	}
}

func (c *checker) markAdvertised(e *exchange, part *partState, position m3u8.Position) {
	if part.advertised.time == 0 {
		part.advertised = e.getEndInstant()
		c.measurePartInterval(e.channel, observation{position, part.advertised})
	}
}

func (c *checker) checkCopies(channel *channelState, segment *segmentState) {
	for index, part := range segment.parts {
		if part.advertised.time == 0 || !c.audits.isCovered(part.advertised.time, c.options.ClockTolerance) {
			continue
		}
		c.report.AuditedPartCount++
		var nodes, rejections []string
		for _, stored := range part.copies {
			switch {
			case stored.Timeline != segment.timeline || !hasReceivedBytes(stored.Copy, part):
				rejections = append(rejections, stored.Node+" holds other bytes")
			case c.isKnownBefore(part.advertised, instant{stored.source, stored.AbsentTime}):
				rejections = append(rejections, fmt.Sprintf("%s lacked it at %v", stored.Node, stored.AbsentTime))
			case !slices.Contains(nodes, stored.Node):
				nodes = append(nodes, stored.Node)
			}
		}
		if len(nodes) < requiredCopyCount {
			c.reportViolation(ruleTooFewCopies, part.advertised.time, "%s part %d.%d was stored by %v; other copies: %q",
				channel.name, segment.sequence, index, nodes, rejections)
		}
	}
}

func hasReceivedBytes(stored *history.Copy, part *partState) bool {
	for rung, rendition := range part.renditions {
		if rendition.media != nil && rendition.media.Checksum != stored.Checksums[rung] {
			return false
		}
	}
	return true
}

// checkUnchanged compares a body with the first one under its name, which it sets if there is none.
func (c *checker) checkUnchanged(e *exchange, first **history.Media) {
	c.report.countCheck(P1)
	if *first == nil {
		*first = e.Media
	} else if e.Media.Size != (*first).Size || e.Media.Checksum != (*first).Checksum {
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
	if e.Status != http.StatusNotFound && e.Status != http.StatusGone && !e.IsLastAttempt {
		return
	}
	listing := findRendition(e)
	if listing == nil || !listing.isListed || listing.isGap || !c.isKnownBefore(listing.listInstant, e.getSendInstant()) {
		return
	}
	sinceListing := period{listing.listInstant.time, e.EndTime}
	age := e.SendTime.Sub(sinceListing.start)
	if e.HasLinkDelay {
		age = e.EndTime.Sub(sinceListing.start) // An outage can hold the request until the name has expired.
	}
	if age <= retrievalWindow && !c.faults.mayDestroyMedia(e.channelName, sinceListing) {
		c.reportExchange(ruleNotRetrievable, e, "status %d %q, %v after it was listed", e.Status, e.Text, age)
	}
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
