package muxer

import (
	"cmp"
	"math"
	"slices"

	"vaselka/internal/ingest/normalizer"
	"vaselka/internal/media"
	"vaselka/internal/media/aac"
	"vaselka/internal/media/avc"
)

// maxRungSkew is how far a rung may be behind the others, beyond the duration of their batches, before they stop
// waiting for it.
const maxRungSkew = 300 * millisecond

// queuedFrame is a frame with its format. A skip picture has none.
type queuedFrame struct {
	media.Frame
	sps         *avc.SPS
	pps         *avc.PPS
	display     media.Display
	audioFormat *aac.Format
	// followsOmission reports that the muxer has omitted a picture of the track since the previous frame.
	followsOmission bool
}

type queue struct {
	frames []queuedFrame
	size   int
}

func (q *queue) push(frame queuedFrame) {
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
		if rungIndex < 0 || (!isFinal && m.isRungAwaited(decodeTime)) {
			break
		}
		if !m.isFormatChanged(decodeTime) {
			m.releaseVideo(rungIndex)
		} else if err := m.startSession(decodeTime); err != nil {
			return err
		}
	}
	// Audio has no use beside video that cannot be held.
	for first := m.audio.queue.peek(); first != nil && first.DecodeTime < m.audio.nextTime()-maxHoldDuration; first = m.audio.queue.peek() {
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

// isRungAwaited reports whether a rung that is still delivering lacks its frame for decodeTime.
func (m *Muxer) isRungAwaited(decodeTime int64) bool {
	var stalledTime int64 = math.MinInt64
	for _, rung := range m.session.rungs {
		stalledTime = max(stalledTime, rung.track.endTime-int64(rung.decodeShift)-rung.track.batchDuration-rung.track.measureRecentFill(m.now)-maxRungSkew)
	}
	for _, track := range m.video {
		endTime := track.endTime - int64(cmp.Or(m.session.findRung(track), &rung{}).decodeShift)
		// A rung whose pictures have arrived is behind only because it reorders them.
		isDelivering := endTime >= stalledTime || endTime >= stalledTime-maxRungSkew && track.isSynchronized()
		if track.hasPicture && !track.isUndeclared && isDelivering && endTime <= decodeTime {
			return true
		}
	}
	return false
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
			if first := track.queue.peek(); !first.IsKeyframe || first.DecodeTime < decodeTime-normalizer.MaxJitter {
				track.queue.pop()
			} else if hasKeyframe && first.DecodeTime <= decodeTime+normalizer.MaxJitter {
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
	queued := rung.track.queue.pop()
	frame := queued.Frame
	if queued.followsOmission {
		// All rungs share their discontinuities.
		for _, track := range m.video {
			track.isMarkDue = true
		}
	}
	if frame.IsKeyframe && rung.track.isMarkDue {
		frame.FollowsLoss, rung.track.isMarkDue = true, false
	}
	frame.Track = rungIndex
	frame.DecodeTime -= int64(rung.decodeShift)
	frame.CompositionOffset += rung.decodeShift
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
