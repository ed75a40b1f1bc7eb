package normalizer

import (
	"cmp"
	"math"

	"vaselka/internal/media"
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
	audioFormat *audioFormat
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
func (n *Normalizer) releaseFrames(isFinal bool) error {
	if n.session == nil {
		if !n.completeProbe() {
			return nil
		}
		if err := n.startSession(0); err != nil {
			return err
		}
	}
	for {
		rungIndex, decodeTime := n.findNextRung()
		if rungIndex < 0 || (!isFinal && n.isRungAwaited(decodeTime)) {
			break
		}
		if !n.isFormatChanged(decodeTime) {
			n.releaseVideo(rungIndex)
		} else if err := n.startSession(decodeTime); err != nil {
			return err
		}
	}
	// Audio has no use beside video that cannot be held.
	for first := n.audio.queue.peek(); first != nil && first.DecodeTime < n.audio.latestTime-maxHoldDuration; first = n.audio.queue.peek() {
		n.audio.queue.pop()
	}
	return nil
}

// findNextRung returns the index of the rung whose next frame is the earliest, or -1, and that frame's decode time.
func (n *Normalizer) findNextRung() (rungIndex int, decodeTime int64) {
	rungIndex, decodeTime = -1, math.MaxInt64
	for index, rung := range n.session.rungs {
		if first := rung.track.queue.peek(); first != nil && first.DecodeTime-int64(rung.decodeShift) < decodeTime {
			rungIndex, decodeTime = index, first.DecodeTime-int64(rung.decodeShift)
		}
	}
	return rungIndex, decodeTime
}

// isRungAwaited reports whether a rung that is still delivering lacks its frame for decodeTime.
func (n *Normalizer) isRungAwaited(decodeTime int64) bool {
	var stalledTime int64 = math.MinInt64
	for _, rung := range n.session.rungs {
		stalledTime = max(stalledTime, rung.track.endTime-int64(rung.decodeShift)-rung.track.batchDuration-maxRungSkew)
	}
	for _, track := range n.video {
		endTime := track.endTime - int64(cmp.Or(n.session.findRung(track), &rung{}).decodeShift)
		if track.hasPicture && endTime >= stalledTime && endTime <= decodeTime {
			return true
		}
	}
	return false
}

// isFormatChanged reports whether a session must start at decodeTime. Players start a format only at a keyframe, so a
// change of the audio or an added track waits for one.
func (n *Normalizer) isFormatChanged(decodeTime int64) bool {
	hasKeyframe := false
	for _, rung := range n.session.rungs {
		if first := rung.track.queue.peek(); first != nil && first.IsKeyframe && first.DecodeTime-int64(rung.decodeShift) == decodeTime {
			if hasKeyframe = true; rung.changesFormat(first) || n.findAudioFormat(decodeTime) != n.session.audioFormat {
				return true
			}
		}
	}
	for _, track := range n.video {
		for n.session.findRung(track) == nil && track.queue.peek() != nil {
			if first := track.queue.peek(); !first.IsKeyframe || first.DecodeTime < decodeTime-maxJitter {
				track.queue.pop()
			} else if hasKeyframe && first.DecodeTime <= decodeTime+maxJitter {
				return true
			} else {
				break
			}
		}
	}
	return false
}

// releaseVideo outputs a rung's next frame, after the audio that starts before that frame ends.
func (n *Normalizer) releaseVideo(rungIndex int) {
	rung := &n.session.rungs[rungIndex]
	frame := rung.track.queue.pop().Frame
	liveTime := n.clock.liveTime(frame.DecodeTime)
	isStale := n.clock.isStale || n.clock.liveEdge()-frame.DecodeTime > maxLateness+maxProbeDuration
	frame.Track = rungIndex
	frame.DecodeTime -= int64(rung.decodeShift)
	frame.CompositionOffset += rung.decodeShift

	var frames []media.Frame
	for audio := &n.audio.queue; audio.peek() != nil && audio.peek().DecodeTime < frame.DecodeTime+int64(frame.Duration); {
		if next := audio.pop(); next.audioFormat == n.session.audioFormat {
			frames = append(frames, next.Frame)
		}
	}
	if rung.track.isDropping = isStale || (rung.track.isDropping && !frame.IsKeyframe); rung.track.isDropping {
		return
	}
	if count := len(n.outputs); count == 0 || !n.outputs[count-1].LiveTime.Equal(liveTime) {
		n.outputs = append(n.outputs, Output{LiveTime: liveTime})
	}
	output := &n.outputs[len(n.outputs)-1]
	for _, released := range append(frames, frame) {
		released.DecodeTime += n.clock.pausedDuration
		output.Frames = append(output.Frames, released)
	}
}
