package muxer

import (
	"cmp"
	"math"
	"slices"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
	"vaselka/internal/media/aac"
	"vaselka/internal/media/avc"
)

const (
	// maxRungSkew is how far the packager lets a rung fall behind the others. A frame waits that long for the other rungs,
	// beyond the duration of their batches.
	maxRungSkew = 300 * millisecond
	// A track's batchDuration shrinks by one frame in batchDecayDivisor reads.
	batchDecayDivisor = 16
)

// queuedFrame is a frame with its format. A skip picture has none.
type queuedFrame struct {
	media.Frame
	sps         *avc.SPS
	pps         *avc.PPS
	display     media.Display
	audioFormat *aac.Format
	// queueTime is the Muxer's time at which the frame was queued.
	queueTime int64
}

type queue struct {
	frames []queuedFrame
	size   int
	now    int64
}

func (q *queue) push(frame queuedFrame) {
	frame.queueTime = q.now
	q.frames, q.size = append(q.frames, frame), q.size+len(frame.Data)
}

// peek returns the oldest frame, or nil.
func (q *queue) peek() *queuedFrame {
	if len(q.frames) == 0 {
		return nil
	}
	return &q.frames[0]
}

func (q *queue) pop() queuedFrame {
	frame := q.frames[0]
	q.frames[0] = queuedFrame{}
	q.frames, q.size = q.frames[1:], q.size-len(frame.Data)
	return frame
}

// releaseFrames outputs the frames that no other track's can still precede, in order of decode time.
func (m *Muxer) releaseFrames(isFinal bool) error {
	if m.session == nil {
		if !m.completeProbe() {
			return nil
		}
		if err := m.startSession(0); err != nil {
			return err
		}
	}
	for {
		rungIndex, decodeTime := m.findNextRung()
		if rungIndex < 0 {
			break
		} else if awaitedTime, isAwaited := m.findAwaitedRung(decodeTime, m.session.rungs[rungIndex].track.queue.peek().queueTime); isAwaited && !isFinal {
			m.completeGroups(awaitedTime + maxRungSkew)
			break
		}
		if m.session.rungs[rungIndex].track.queue.peek().FollowsLoss {
			m.completeGroups(math.MaxInt64) // The packager ends the segment of every rung at that frame.
		}
		if !m.isFormatChanged(decodeTime) {
			m.releaseVideo(rungIndex)
		} else if err := m.startSession(decodeTime); err != nil {
			return err
		}
	}
	// Audio has no use beside lost video.
	for first := m.audio.queue.peek(); first != nil && first.DecodeTime < m.audio.nextTime()-maxFillDuration; first = m.audio.queue.peek() {
		m.audio.queue.pop()
	}
	return nil
}

// findNextRung returns the index of the rung whose next frame is the earliest, or -1, and that frame's decode time.
func (m *Muxer) findNextRung() (rungIndex int, decodeTime int64) {
	rungIndex, decodeTime = -1, math.MaxInt64
	for index, rung := range m.session.rungs {
		if first := rung.track.queue.peek(); first != nil && first.DecodeTime-int64(rung.decodeShift) < decodeTime {
			rungIndex, decodeTime = index, first.DecodeTime-int64(rung.decodeShift)
		}
	}
	return rungIndex, decodeTime
}

// findAwaitedRung returns the end of a rung that lacks its frame for decodeTime, unless the others have already left it behind.
func (m *Muxer) findAwaitedRung(decodeTime, queueTime int64) (endTime int64, isFound bool) {
	for _, track := range m.video {
		endTime := track.endTime - int64(cmp.Or(m.session.findRung(track), &rung{}).decodeShift)
		// A rung that has delivered its pictures is behind only until their group or their duration is known.
		maxWait := maxRungSkew + track.batchDuration
		if track.receivedTime > track.endTime {
			maxWait += maxGroupDuration / 2
		}
		if track.hasPicture && !track.isUndeclared && endTime <= decodeTime && m.releasedTime-endTime <= maxRungSkew && m.now-queueTime <= maxWait {
			return endTime, true
		}
	}
	return 0, false
}

// completeGroups releases the rest of each reorder group that has begun, so that neither a stall nor a loss cuts it.
func (m *Muxer) completeGroups(maxEndTime int64) {
	for index := range m.session.rungs {
		rung := &m.session.rungs[index]
		for first := rung.track.queue.peek(); rung.isInGroup && first != nil && first.DecodeTime+int64(first.Duration)-int64(rung.decodeShift) <= maxEndTime; first = rung.track.queue.peek() {
			m.releaseVideo(index)
		}
	}
}

// isFormatChanged reports whether a session must start at decodeTime. Players start a format only at a keyframe, so a
// change of the audio or an added or ended track waits for one.
func (m *Muxer) isFormatChanged(decodeTime int64) bool {
	hasKeyframe, hasEndedRung := false, slices.ContainsFunc(m.session.rungs, func(rung rung) bool { return m.hasEnded(rung.track) })
	for _, rung := range m.session.rungs {
		if first := rung.track.queue.peek(); first != nil && first.IsKeyframe && first.DecodeTime-int64(rung.decodeShift) == decodeTime {
			if hasKeyframe = true; hasEndedRung || rung.changesFormat(first) || m.findAudioFormat(decodeTime) != m.session.audioFormat {
				return true
			}
		}
	}
	for _, track := range m.video {
		for m.session.findRung(track) == nil && track.queue.peek() != nil {
			if first := track.queue.peek(); !first.IsKeyframe || first.DecodeTime < decodeTime-classifier.MaxJitter {
				track.queue.pop()
			} else if hasKeyframe && first.DecodeTime <= decodeTime+classifier.MaxJitter {
				return true
			} else {
				break
			}
		}
	}
	return false
}

// releaseVideo outputs a rung's next frame, after the audio that starts before that frame ends.
func (m *Muxer) releaseVideo(rungIndex int) {
	rung := &m.session.rungs[rungIndex]
	frame := rung.track.queue.pop().Frame
	frame.Track = rungIndex
	frame.DecodeTime -= int64(rung.decodeShift)
	frame.CompositionOffset += rung.decodeShift
	m.releasedTime, rung.isInGroup = max(m.releasedTime, frame.DecodeTime), frame.ContinuesGroup
	frame.CaptureTime = m.originDate.Add(media.TicksToDuration(frame.DecodeTime))

	if count := len(m.outputs); count == 0 || m.outputs[count-1].Format != nil {
		m.outputs = append(m.outputs, Output{})
	}
	output := &m.outputs[len(m.outputs)-1]
	for audio := &m.audio.queue; audio.peek() != nil && audio.peek().DecodeTime < frame.DecodeTime+int64(frame.Duration); {
		if next := audio.pop(); next.audioFormat == m.session.audioFormat {
			output.Frames = append(output.Frames, next.Frame)
		}
	}
	output.Frames = append(output.Frames, frame)
}
