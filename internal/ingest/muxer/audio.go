package muxer

import (
	"bytes"
	"math"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
	"vaselka/internal/media/aac"
)

// driftFrameCount is the number of consecutive frames whose timestamps must all differ from the count of samples, in one
// direction and by a whole frame, before the count is corrected.
const driftFrameCount = 24

// A drift that maxSteadyCount further timestamps repeat within steadyTolerance is corrected at once. With jitter that takes
// driftFrameCount timestamps, because the frames of one capture buffer share its error.
const maxSteadyCount, steadyTolerance = 2, 2 * millisecond

// audioTrack derives times from the count of samples, because timestamps would leave holes and overlaps between
// frames. Missing audio leaves a hole of whole frames, which the packager fills with silence.
type audioTrack struct {
	// format is nil until the stream declares audio.
	format     *aac.Format
	hasStarted bool
	queue      queue

	// The next frame follows frameCount frames after startTime.
	startTime  int64
	frameCount int64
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

func (t *audioTrack) measureDrift(decodeTime int64) int64 { return decodeTime - t.nextTime() }

func (t *audioTrack) addFrame(frame media.Frame) {
	if t.format == nil {
		return
	}
	if !t.hasStarted {
		t.hasStarted, t.startTime, t.previousTime = true, frame.DecodeTime, frame.DecodeTime
	}
	duration := t.format.CalculateDuration(1)
	step := frame.DecodeTime - t.previousTime
	// Drift is gradual, so a step of whole frames in steady timestamps is a loss.
	followsHole := t.steadyCount >= driftFrameCount && !t.hasJitter && step >= 2*duration-steadyTolerance && t.measureDrift(t.previousTime+duration) > -duration/2
	if frame.FollowsLoss = frame.FollowsLoss || followsHole; followsHole {
		t.startTime, t.driftCount = t.startTime+(step+duration/2)/duration*duration-duration, 0
	}
	if t.steadyCount++; max(step-duration, duration-step) > steadyTolerance {
		t.steadyCount = 0
	}
	t.previousTime, t.hasJitter = frame.DecodeTime, t.hasJitter || step < 0
	switch drift := t.filterDrift(t.measureDrift(frame.DecodeTime)); {
	case drift <= -duration:
		return
	case drift >= duration:
		t.startTime += drift - drift%duration
	}
	frame.DecodeTime, frame.CompositionOffset, frame.IsKeyframe = t.nextTime(), 0, true
	t.frameCount++
	frame.Duration = uint32(t.nextTime() - frame.DecodeTime)
	t.queue.push(queuedFrame{Frame: frame, audioFormat: t.format})
}

// filterDrift returns the part of a timestamp's distance from the counted time that jitter cannot explain.
func (t *audioTrack) filterDrift(drift int64) int64 {
	isSteady := t.steadyCount >= driftFrameCount || t.steadyCount >= maxSteadyCount && !t.hasJitter
	if max(drift, -drift) > classifier.MaxJitter || isSteady && max(drift, -drift) >= t.format.CalculateDuration(2) {
		t.driftCount = 0
		return drift
	}
	if t.driftCount == 0 {
		t.minDrift, t.maxDrift = math.MaxInt64, math.MinInt64
	}
	t.minDrift, t.maxDrift = min(t.minDrift, drift), max(t.maxDrift, drift)
	if t.driftCount = (t.driftCount + 1) % driftFrameCount; t.driftCount > 0 {
		return 0
	}
	return max(t.minDrift, 0) + min(t.maxDrift, 0)
}
