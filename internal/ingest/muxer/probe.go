package muxer

import (
	"errors"
	"fmt"
	"time"

	"vaselka/internal/media"
)

const (
	// A probe lasts from a keyframe to the next, within these limits of media time.
	minProbeDuration = 900 * millisecond
	maxProbeDuration = 2500 * millisecond
	// backlogTimeout is the time without a step of the dates after which a backlog has arrived.
	backlogTimeout = 200 * millisecond
)

// probe holds what streams do not reliably declare. Later sessions reuse it, so a change of format delays nothing.
type probe struct {
	// A source that declares its keyframe interval also declares true bitrates, with audio, and needs no measurement.
	declaredInterval int64
	keyframeInterval int64
	audioBitrate     int
	videoBitrates    [media.MaxRungCount]int
	// originDate follows that of the Muxer in steps. After each step back, a backlog counts as arriving until the time backlogEnd.
	originDate time.Time
	backlogEnd int64
}

// recordOriginDate notices pictures that arrive faster than real time, because each of them moves all dates back.
func (p *probe) recordOriginDate(originDate time.Time, now int64) {
	if p.originDate.IsZero() {
		p.originDate = originDate
	} else if p.originDate.Sub(originDate) > TickInterval {
		p.originDate, p.backlogEnd = originDate, now+backlogTimeout
	}
}

// isBacklogArriving reports whether the first frames should wait for their true dates. An encoder that captures during
// its handshake starts with such a backlog.
func (m *Muxer) isBacklogArriving(track *videoTrack) bool {
	return m.now < m.probe.backlogEnd && track.endTime-track.queue.frames[0].DecodeTime < 2*maxProbeDuration &&
		track.queue.size*len(m.video) < maxQueuedSize/2
}

func (m *Muxer) explainMissingKeyframe(message string) error {
	for _, track := range m.video {
		if track.assembler.hasRecoveryPoint {
			return ErrUnjoinable
		} else if cause := track.assembler.firstError; cause != nil {
			return fmt.Errorf("%s: %w", message, cause)
		}
	}
	return errors.New(message)
}

// completeProbe measures the queued frames, if they span a keyframe interval of some track.
func (m *Muxer) completeProbe() (isComplete bool) {
	for _, track := range m.video {
		if len(track.queue.frames) == 0 || m.isBacklogArriving(track) {
			continue
		}
		startTime := track.queue.frames[0].DecodeTime
		if m.probe.declaredInterval > 0 && track.endTime-startTime >= maxFrameDuration {
			m.probe.keyframeInterval = m.probe.declaredInterval
			return true
		}
		if track.keyframeTime-startTime < minProbeDuration && track.endTime-startTime < maxProbeDuration {
			continue
		}
		m.probe.keyframeInterval = min(track.endTime-startTime, maxProbeDuration)
		for _, frame := range track.queue.frames {
			if elapsed := frame.DecodeTime - startTime; frame.IsKeyframe && elapsed >= minProbeDuration {
				m.probe.keyframeInterval = min(m.probe.keyframeInterval, elapsed)
			}
		}
		duration := max(m.probe.keyframeInterval, minProbeDuration)
		m.probe.audioBitrate = m.audio.queue.measureBitrate(duration)
		for index, measured := range m.video {
			m.probe.videoBitrates[index] = measured.queue.measureBitrate(duration)
		}
		return true
	}
	return false
}

// measureBitrate returns the bitrate of the frames in the given duration from the first one.
func (q *queue) measureBitrate(duration int64) int {
	var size, measuredDuration int64
	for _, frame := range q.frames {
		if frame.DecodeTime-q.frames[0].DecodeTime < duration {
			size, measuredDuration = size+int64(len(frame.Data)), measuredDuration+int64(frame.Duration)
		}
	}
	return int(size * 8 * media.Timescale / max(measuredDuration, minProbeDuration))
}
