package checker

import (
	"fmt"
	"path"
	"strings"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/m3u8"
	"vaselka/internal/lab/load/encoder"
)

// P4: lost media is a marked gap or discontinuity, never reordered or wrong content.
var (
	ruleWrongContent  = rule{P4, "wrong content"}
	ruleRepeatedFrame = rule{P4, "frame repeated or reordered"}
	ruleUnmarkedLoss  = rule{P4, "unmarked loss or session change"}
	ruleUndecodable   = rule{P4, "no keyframe after a mark"}
	ruleWrongDate     = rule{P4, "wrong date"}
	ruleLostAudio     = rule{P4, "audio lost while video continues"}
)

const (
	ticksPerSecond  = 90000
	partTargetTicks = ticksPerSecond / 5
	// dateTolerance is the error that a date may have, on any uplink.
	dateTolerance = 500 * time.Millisecond
	// maxSilentPartCount allows for the audio that an uplink loses next to lost video, until maxUplinkBacklog after the
	// uplink's fault. The synthetic encoder never pauses its audio.
	maxSilentPartCount = 10
	maxUplinkBacklog   = 5 * time.Second
	// endedPlaylistLifetime is how long after its end a playlist's discontinuity sequence binds the next broadcast.
	endedPlaylistLifetime = time.Minute
)

// continuityState is the result of walking a channel's retired parts in order.
type continuityState struct {
	// nextIndexes holds, per session, the lowest frame index that may still follow.
	nextIndexes map[uint64]int
	// segment is the last one that was walked, and frames are the last received ones, from framesSegment.
	segment, framesSegment *segmentState
	frames                 *history.FrameRun
	// Since frames: the listed duration of media that no client received, whether a gap was listed, and whether
	// some numbers were never seen in a playlist.
	skippedDuration time.Duration
	hasGap          bool
	hasUnknown      bool
	// hasEnd reports that a playlist has ended since frames.
	hasEnd bool
	// previousPart is nil if the part before the current one is unknown or precedes a discontinuity.
	previousPart *partState
	// silentPartCount counts the consecutive received parts that lack the encoder's tone on some rung.
	silentPartCount int
}

// checkContent judges one body by itself.
func (c *checker) checkContent(e *exchange) {
	c.report.countCheck(P4)
	if c.report.RecomputedBodyCount++; len(e.channel.sentFrameCounts) == 0 {
		c.report.UnknownSenderBodyCount++
	}
	if e.Media.Error != "" {
		c.reportExchange(ruleWrongContent, e, "%s", e.Media.Error)
		return
	}
	for index := range e.Media.Runs {
		run := &e.Media.Runs[index]
		if run.Channel != uint64(encoder.HashChannel(e.channelName)) || run.Rung != e.rung {
			c.reportExchange(ruleWrongContent, e, "frames are of channel %016x, rung %s", run.Channel, run.Rung)
		}
		if index == 0 {
			continue
		}
		// A whole segment may omit the parts that are listed as gaps, which checkWholeSegments verifies.
		if previous := &e.Media.Runs[index-1]; run.Session == previous.Session && run.FirstIndex < getEndIndex(previous) {
			c.reportExchange(ruleRepeatedFrame, e, "it holds %s", describeRuns(e.Media.Runs...))
		} else if e.kind == kindPart || run.Session != previous.Session {
			c.reportExchange(ruleUnmarkedLoss, e, "it holds %s", describeRuns(e.Media.Runs...))
		}
	}
}

// getInitSectionGroup returns the state that all rungs' init sections with the ID in name share. A player reads one rung's
// playlist, and derives the names of the other rungs from it.
func getInitSectionGroup(channel *channelState, name string) *rendition {
	timeline, _, _ := strings.Cut(name, "/")
	return channel.init(timeline + "/" + path.Base(name))
}

// checkInitSectionUse requires that only gaps are listed with a placeholder, with which no frame of the encoder decodes.
func (c *checker) checkInitSectionUse(e *exchange, name string) {
	if group := getInitSectionGroup(e.channel, name); group.isListed && group.media != nil {
		c.reportExchange(ruleWrongContent, e, "media is listed with the placeholder init section %s", name)
	}
}

// checkContinuity walks the parts of a segment, which follows all that were walked before.
func (c *checker) checkContinuity(channel *channelState, segment *segmentState) {
	if !segment.isListed {
		return // Clients fetch ahead of the playlist, so the last parts of a run may never have been listed.
	}
	state := &channel.continuity
	isAdjacent := state.segment != nil && state.segment.sequence+1 == segment.sequence
	isAfterMark := isAdjacent && state.segment.discontinuity != segment.discontinuity
	state.hasUnknown = state.hasUnknown || !isAdjacent && state.segment != nil && state.segment.timeline == segment.timeline
	if !isAdjacent || isAfterMark {
		state.previousPart = nil
	}
	previous := state.segment
	isSameResource := previous != nil && (!previous.isLast || segment.listTime.Sub(previous.listTime) < endedPlaylistLifetime)
	if isSameResource && segment.discontinuity < previous.discontinuity {
		c.reportViolation(ruleDiscontinuityBackwards, segment.listTime, "%s segment %d has discontinuity number %d, but segment %d had %d",
			channel.name, segment.sequence, segment.discontinuity, previous.sequence, previous.discontinuity)
	}
	state.hasEnd = state.hasEnd || state.segment != nil && state.segment.isLast
	state.segment = segment
	c.checkDate(channel, segment)

	var partsDuration time.Duration
	for index, part := range segment.parts {
		if part.duration == 0 {
			break
		}
		position := m3u8.Position{Sequence: segment.sequence, Part: index}
		c.checkDecodable(channel, part, position, isAfterMark && index == 0)
		switch {
		case part.frames != nil:
			c.checkFrames(channel, part, position)
			c.checkAudio(channel, part, position)
		case part.advertised.time == 0:
			state.hasGap = true
		default:
			state.skippedDuration += part.duration
		}
		state.previousPart, partsDuration = part, partsDuration+part.duration
	}
	if segment.duration == 0 || (partsDuration-segment.duration).Abs() > durationTolerance {
		state.hasUnknown, state.previousPart = true, nil
	}
}

// checkDate compares a segment's date with the true capture time of its first frame.
func (c *checker) checkDate(channel *channelState, segment *segmentState) {
	if segment.date == "" || len(segment.parts) == 0 || segment.parts[0].frames == nil {
		return
	}
	c.report.DateCount++
	captureTime := segment.parts[0].frames.CaptureTime
	offset := parseDate(segment.date).Sub(captureTime) - channel.hiddenDelay
	c.report.MinDateError, c.report.MaxDateError = min(c.report.MinDateError, offset), max(c.report.MaxDateError, offset)
	if offset.Abs() > dateTolerance {
		c.reportViolation(ruleWrongDate, segment.listTime, "%s segment %d has date %s, but was captured at %v",
			channel.name, segment.sequence, segment.date, captureTime)
	}
}

// parseDate returns 0 for a malformed date, which no rule accepts.
func parseDate(text string) history.Time {
	date, _ := time.Parse(time.RFC3339, text)
	return history.Time(max(date.UnixMicro(), 0))
}

// checkDecodable requires a keyframe wherever a decoder may start: at an independent part, and after a loss.
func (c *checker) checkDecodable(channel *channelState, part *partState, position m3u8.Position, isAfterMark bool) {
	for rung, rendition := range part.renditions {
		if rendition.media == nil || len(rendition.media.Runs) == 0 || rendition.media.Runs[0].IsKeyframe {
			continue
		}
		previous := channel.continuity.previousPart
		isAfterGap := previous != nil && previous.renditions[rung] != nil && previous.renditions[rung].isGap
		if isAfterMark || isAfterGap || rendition.isIndependent {
			c.reportViolation(ruleUndecodable, part.advertised.time, "%s %s part %v starts with a delta frame (discontinuity %t, gap %t, independent %t)",
				channel.name, rung, position, isAfterMark, isAfterGap, rendition.isIndependent)
		}
	}
}

// checkAudio bounds the silence that a server may put in place of the encoder's tone.
func (c *checker) checkAudio(channel *channelState, part *partState, position m3u8.Position) {
	state, at := &channel.continuity, part.advertised.time
	isUplinkFault := func(fault *history.Fault) bool { return fault.UplinkChannel == channel.name }
	for rung, rendition := range part.renditions {
		if rendition.media != nil && rendition.media.HasSilence && !c.faults.hasOverlap(period{at.Add(-maxUplinkBacklog), at}, isUplinkFault) {
			c.reportViolation(ruleLostAudio, at, "%s %s part %v has silence, although the host's uplink had no fault", channel.name, rung, position)
			break
		}
	}
	for rung, rendition := range part.renditions {
		if channel.hasAudio && rendition.media != nil && !rendition.media.HasTone {
			if state.silentPartCount++; state.silentPartCount > maxSilentPartCount {
				c.reportViolation(ruleLostAudio, part.advertised.time, "%s %s part %v lacks the encoder's audio, like the %d parts before it",
					channel.name, rung, position, state.silentPartCount-1)
			}
			return
		}
	}
	state.silentPartCount = 0
}

// checkFrames compares a part's frames with what the encoder sent, with its listing, and with the frames before it.
func (c *checker) checkFrames(channel *channelState, part *partState, position m3u8.Position) {
	c.report.countCheck(P4)
	state, frames := &channel.continuity, part.frames
	report := func(rule rule, format string, arguments ...any) {
		c.reportViolation(rule, part.advertised.time, "%s part %v holds %s, %s",
			channel.name, position, describeRuns(*frames), fmt.Sprintf(format, arguments...))
	}
	if sentCount := channel.sentFrameCounts[frames.Session]; len(channel.sentFrameCounts) > 0 && getEndIndex(frames) > sentCount {
		report(ruleWrongContent, "but the session sent %d frames", sentCount)
	}
	frameDuration := time.Duration(max(frames.FrameDuration, 1)) * time.Second / ticksPerSecond
	// At rates such as 29.97 frames/s no number of frames lasts as long as HLS requires of a part, so a listed
	// duration can only be within a frame of the true one.
	isListingExact, tolerance := partTargetTicks%max(frames.FrameDuration, 1) == 0, frameDuration
	if isListingExact {
		tolerance = durationTolerance
	}
	if (time.Duration(frames.FrameCount)*frameDuration - part.duration).Abs() >= tolerance {
		report(ruleUnmarkedLoss, "but is listed with duration %v", part.duration)
	}
	if nextIndex := state.nextIndexes[frames.Session]; frames.FirstIndex < nextIndex {
		report(ruleRepeatedFrame, "but frame %d came before it", nextIndex-1)
	} else if previous := state.frames; previous != nil {
		skippedCount := int(state.skippedDuration.Round(frameDuration) / frameDuration)
		lostCount := frames.FirstIndex - getEndIndex(previous) - skippedCount
		if !isListingExact && skippedCount > 0 && lostCount*lostCount == 1 {
			lostCount = 0
		}
		isSameSession := frames.Session == previous.Session
		isMarked := state.hasEnd || state.segment.discontinuity != state.framesSegment.discontinuity
		isInStep := frames.DecodeTime-previous.DecodeTime == int64((frames.FirstIndex-previous.FirstIndex)*frames.FrameDuration)
		if !isMarked && (!isSameSession || !isInStep || lostCount != 0 && !state.hasGap && !state.hasUnknown) {
			report(ruleUnmarkedLoss, "after %s and %v of other listed media", describeRuns(*previous), state.skippedDuration)
		}
		if isSameSession && lostCount > 0 && !state.hasUnknown {
			c.measureLoss(channel, lostCount, part.advertised.time)
		}
	}
	state.nextIndexes[frames.Session] = getEndIndex(frames)
	state.frames, state.framesSegment = frames, state.segment
	state.skippedDuration, state.hasGap, state.hasUnknown, state.hasEnd = 0, false, false, false
}

func getEndIndex(run *history.FrameRun) int { return run.FirstIndex + run.FrameCount }

func describeRuns(runs ...history.FrameRun) string {
	descriptions := make([]string, len(runs))
	for index, run := range runs {
		descriptions[index] = fmt.Sprintf("frames %d-%d of session %016x at tick %d",
			run.FirstIndex, getEndIndex(&run)-1, run.Session, run.DecodeTime)
	}
	return strings.Join(descriptions, " and ")
}
