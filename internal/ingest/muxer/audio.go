package muxer

import (
	"bytes"
	"math"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
	"vaselka/internal/media/aac"
)

// driftFrameCount is the number of consecutive frames whose timestamps must all differ from the expected ones, in one
// direction, before that difference is believed.
const driftFrameCount = 24

// A drift that maxSteadyCount further timestamps repeat within steadyTolerance is corrected at once. With jitter that takes
// driftFrameCount timestamps, because the frames of one capture buffer share its error.
const maxSteadyCount, steadyTolerance = 2, 2 * millisecond

// audioTrack derives times from the count of samples, because timestamps would leave holes and overlaps between
// frames. Missing audio leaves a hole of whole frames, which the packager fills with silence and marks. The drift of the host's
// clock leaves none: it is corrected here, by one silent or omitted frame at a time. See journal/audio-holes.md.
type audioTrack struct {
	// format is nil until the stream declares audio.
	format     *aac.Format
	hasStarted bool
	queue      queue

	// The next frame follows frameCount frames after startTime.
	startTime  int64
	frameCount int64
	// drift is how far the timestamps are after the counted times, without their jitter.
	drift int64
	// isDropping reports that the timestamps have stepped back, and have not reached the counted time again.
	isDropping bool
	// The newest driftCount timestamps were from minDrift to maxDrift after the counted times.
	driftCount         int
	minDrift, maxDrift int64
	// steadyCount counts the consecutive timestamps, up to previousTime, that were one frame after their predecessor.
	previousTime int64
	steadyCount  int
	// hasJitter reports that a timestamp has been below its predecessor, which a hole never causes.
	hasJitter bool
}

func (t *audioTrack) declare(encoded []byte) error {
	if len(encoded) == 0 || (t.format != nil && bytes.Equal(t.format.Config, encoded)) {
		return nil
	}
	format, err := aac.ParseFormat(encoded)
	if err != nil {
		return err
	}
	if t.format != nil {
		t.startTime, t.frameCount = t.nextTime(), 0
	}
	t.format = format
	return nil
}

func (t *audioTrack) nextTime() int64 { return t.startTime + t.format.CalculateDuration(t.frameCount) }

func (t *audioTrack) addFrame(frame media.Frame) {
	if t.format == nil {
		return
	}
	if !t.hasStarted {
		t.hasStarted, t.startTime, t.previousTime = true, frame.DecodeTime, frame.DecodeTime
	}
	duration := t.format.CalculateDuration(1)
	drift, isStep := t.filterDrift(&frame)
	switch {
	case isStep && drift < -duration/2:
		t.isDropping = true
		return
	case isStep:
		holeDuration := (drift + duration/2) / duration * duration
		t.startTime, t.drift, t.isDropping, frame.FollowsLoss = t.startTime+holeDuration, drift-holeDuration, false, true
	case drift <= -duration:
		t.drift += duration
		return
	case drift >= duration:
		t.drift -= duration
		t.queueFrame(aac.BuildSilentFrame(t.format.Config))
	}
	t.queueFrame(frame)
}

// queueFrame gives a frame the next time. One without data leaves a hole.
func (t *audioTrack) queueFrame(frame media.Frame) {
	frame.DecodeTime, frame.CompositionOffset, frame.IsKeyframe = t.nextTime(), 0, true
	t.frameCount++
	if frame.Duration = uint32(t.nextTime() - frame.DecodeTime); frame.Data != nil {
		t.queue.push(queuedFrame{Frame: frame, audioFormat: t.format})
	}
}

// filterDrift returns the part of a timestamp's distance from the counted time that jitter cannot explain. Clocks drift gradually,
// so a step of that distance is a loss.
func (t *audioTrack) filterDrift(frame *media.Frame) (drift int64, isStep bool) {
	duration, step := t.format.CalculateDuration(1), frame.DecodeTime-t.previousTime
	drift = frame.DecodeTime - t.nextTime()
	followsHole := t.steadyCount >= driftFrameCount && !t.hasJitter && step >= 2*duration-steadyTolerance && drift-t.drift > duration/2
	if t.steadyCount++; max(step-duration, duration-step) > steadyTolerance {
		t.steadyCount = 0
	}
	t.previousTime, t.hasJitter = frame.DecodeTime, t.hasJitter || step < 0
	isSteady, distance := t.steadyCount >= driftFrameCount || t.steadyCount >= maxSteadyCount && !t.hasJitter, max(drift, -drift)
	if frame.FollowsLoss || t.isDropping || followsHole || distance > classifier.MaxJitter || isSteady && distance >= 2*duration {
		t.driftCount = 0
		return drift, true
	}
	if t.driftCount == 0 {
		t.minDrift, t.maxDrift = math.MaxInt64, math.MinInt64
	}
	t.minDrift, t.maxDrift = min(t.minDrift, drift), max(t.maxDrift, drift)
	if t.driftCount = (t.driftCount + 1) % driftFrameCount; t.driftCount > 0 {
		return 0, false
	}
	previousDrift := t.drift
	t.drift = min(max(t.drift, t.minDrift), t.maxDrift)
	return t.drift, t.drift-previousDrift >= duration*3/4 || t.drift <= -duration && previousDrift-t.drift >= duration*3/4
}
