package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/m3u8"
)

// P6: a recording is what was broadcast.
var (
	ruleUnrecordedPart  = rule{P6, "listed part missing without a gap"}
	ruleRecordingGap    = rule{P6, "listed part replaced by a gap"}
	ruleRecordedBytes   = rule{P6, "recorded bytes differ"}
	ruleRecordedOrder   = rule{P6, "recorded part repeated or out of order"}
	ruleForeignRecorded = rule{P6, "recorded part of another rung"}
)

// maxRecordingDelay is how long after its listing a fault that destroys media can keep a part from being recorded.
const maxRecordingDelay = 30 * time.Second

// recordingState is kept for the whole history, because recordings are read at its end. It takes about 300 bytes per part.
type recordingState struct {
	// broadcast has the listed parts of each rung, in order.
	broadcast         map[string][]broadcastPart
	replays           []*history.Replay
	confirmedCues     []confirmedCue
	confirmedCaptions []confirmedCaption
}

// partKey identifies a part by its first frame, which does not depend on how a recording numbers it.
type partKey struct {
	session    uint64
	firstIndex int
}

type broadcastPart struct {
	partKey
	position m3u8.Position
	listTime history.Time
	// size is 0 unless a client has received this rung of the part.
	size     int
	checksum uint32
}

func (c *checker) addReplay(replay *history.Replay) {
	channel := c.channel(replay.Channel)
	if channel.recording == nil {
		channel.recording = &recordingState{broadcast: map[string][]broadcastPart{}}
	}
	if replay.BroadcastID != "" {
		channel.recording.replays = append(channel.recording.replays, replay)
	}
}

// addSegment keeps each rung of a part that a client has seen listed or has received, if the part's frames are known.
func (r *recordingState) addSegment(segment *segmentState) {
	if r == nil {
		return
	}
	for index, part := range segment.parts {
		for rung, rendition := range part.renditions {
			if part.frames == nil || rendition.isGap || !rendition.isListed && rendition.media == nil {
				continue
			}
			added := broadcastPart{
				partKey: partKey{part.frames.Session, part.frames.FirstIndex}, position: m3u8.Position{Sequence: segment.sequence, Part: index}, listTime: part.advertised.time,
			}
			if rendition.media != nil {
				added.size, added.checksum = rendition.media.Size, rendition.media.Checksum
			}
			r.broadcast[rung] = append(r.broadcast[rung], added)
		}
	}
}

// checkRecording runs at the end of the history.
func (c *checker) checkRecording(channel *channelState) {
	recording := channel.recording
	if recording == nil {
		return
	}
	slices.SortStableFunc(recording.replays, func(a, b *history.Replay) int { return cmp.Compare(a.StartTime, b.StartTime) })
	for _, rung := range slices.Sorted(maps.Keys(recording.broadcast)) {
		c.checkRecordedRung(channel, rung)
	}
	c.checkRecordedCues(channel)
	c.checkRecordedCaptions(channel)
}

// precedesFault reports whether a selected fault came too soon after listTime for a recording to be certain.
func (c *checker) precedesFault(listTime history.Time, isSelected func(*history.Fault) bool) bool {
	return c.faults.hasOverlap(period{listTime, listTime.Add(maxRecordingDelay)}, isSelected)
}

// erasesAllDisks selects a recovery, after which nothing remains that could mark a loss.
func erasesAllDisks(fault *history.Fault) bool { return fault.DeletesAllChannels }

// listRecordedParts returns a rung's parts in the order of the recordings, with nil for a gap, and the index of each.
func (c *checker) listRecordedParts(channel *channelState, rung string) (parts []*history.Media, indexes map[partKey]int) {
	indexes, nextFrameIndexes := map[partKey]int{}, map[uint64]int{}
	for _, replay := range channel.recording.replays {
		if replay.Rung != rung {
			continue
		} else if replay.IsGap {
			parts = append(parts, nil)
		}
		for _, part := range replay.Parts {
			if part.Error != "" || len(part.Runs) == 0 {
				c.reportViolation(ruleRecordedBytes, replay.StartTime, "%s %s of broadcast %s: %s", channel.name, rung, replay.BroadcastID, part.Error)
				continue
			}
			run := part.Runs[0]
			if run.Rung != rung {
				c.reportViolation(ruleForeignRecorded, run.CaptureTime, "%s %s has %s", channel.name, rung, describeRuns(run))
			} else if run.FirstIndex < nextFrameIndexes[run.Session] {
				c.reportViolation(ruleRecordedOrder, run.CaptureTime, "%s %s has %s after frame %d", channel.name, rung, describeRuns(run), nextFrameIndexes[run.Session]-1)
			}
			nextFrameIndexes[run.Session], indexes[partKey{run.Session, run.FirstIndex}] = getEndIndex(&part.Runs[len(part.Runs)-1]), len(parts)
			parts = append(parts, part)
		}
	}
	return parts, indexes
}

func (c *checker) checkRecordedRung(channel *channelState, rung string) {
	recorded, indexes := c.listRecordedParts(channel, rung)
	var absent []broadcastPart
	nextIndex := 0
	judgeAbsent := func(endIndex int) {
		violated := ruleUnrecordedPart
		if slices.Contains(recorded[min(nextIndex, endIndex):endIndex], nil) {
			violated = ruleRecordingGap
		}
		for _, part := range absent {
			// The loss of every copy excuses a gap, and never its absence.
			isExcused := violated == ruleRecordingGap && c.precedesFault(part.listTime, func(fault *history.Fault) bool { return fault.MayDestroyMedia })
			if !isExcused && !c.precedesFault(part.listTime, erasesAllDisks) {
				c.reportViolation(violated, part.listTime, "%s %s part %v", channel.name, rung, part.position)
			}
		}
		absent = nil
	}
	for _, part := range channel.recording.broadcast[rung] {
		c.report.countCheck(P6)
		c.report.RecordedPartCount++
		index, isRecorded := indexes[part.partKey]
		if !isRecorded {
			absent = append(absent, part)
			continue
		}
		if judgeAbsent(index); index < nextIndex {
			c.reportViolation(ruleRecordedOrder, part.listTime, "%s %s part %v precedes a part that was listed before it", channel.name, rung, part.position)
		}
		if nextIndex = index + 1; part.size == 0 {
			continue
		}
		if c.report.RecordedBodyCount++; recorded[index].Size != part.size || recorded[index].Checksum != part.checksum {
			c.reportViolation(ruleRecordedBytes, part.listTime, "%s %s part %v has %d bytes with checksum %08x, but had %d with %08x",
				channel.name, rung, part.position, recorded[index].Size, recorded[index].Checksum, part.size, part.checksum)
		}
	}
	judgeAbsent(len(recorded))
}
