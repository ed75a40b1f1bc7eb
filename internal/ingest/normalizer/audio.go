package normalizer

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"vaselka/internal/media"
)

const (
	minSampleRate, maxSampleRate = 7350, 96000
	// driftFrameCount is the number of consecutive frames whose timestamps must all differ from the count of samples,
	// in one direction and by a whole frame, before the count is corrected.
	driftFrameCount = 24
	// maxEarlyFrameCount bounds the audio that waits for the first video keyframe. It covers maxTrackLead.
	maxEarlyFrameCount = 256
)

// audioFormat is an AAC configuration. It is immutable.
type audioFormat struct {
	config          []byte
	codec           string
	sampleRate      int64
	samplesPerFrame int64
}

func (f *audioFormat) convertToTicks(frameCount int64) int64 {
	return (frameCount*f.samplesPerFrame*media.Timescale + f.sampleRate/2) / f.sampleRate
}

func (f *audioFormat) frameDuration() int64 { return f.convertToTicks(1) }

// audioTrack derives times from the count of samples, because timestamps would leave holes and overlaps between
// frames. Missing audio leaves a hole of whole frames, which the packager fills with silence.
type audioTrack struct {
	// format is nil until the stream declares audio.
	format *audioFormat
	timeMapping
	// early holds frames with unmapped timestamps, until the timeline starts.
	early queue
	queue queue
	// receivedDuration is that of all frames so far, whatever their timestamps.
	receivedDuration int64

	// The next frame follows frameCount frames after startTime.
	startTime  int64
	frameCount int64
	// The newest driftCount timestamps were from minDrift to maxDrift after the counted times.
	driftCount         int
	minDrift, maxDrift int64
}

func (t *audioTrack) declare(encoded []byte) error {
	if len(encoded) == 0 || (t.format != nil && bytes.Equal(t.format.config, encoded)) {
		return nil
	}
	var config mpeg4audio.AudioSpecificConfig
	if err := config.Unmarshal(encoded); err != nil {
		return fmt.Errorf("AAC configuration %.32x: %w", encoded, err)
	}
	if config.SampleRate < minSampleRate || config.SampleRate > maxSampleRate {
		return fmt.Errorf("AAC sample rate is %d Hz, expected %d to %d", config.SampleRate, minSampleRate, maxSampleRate)
	}
	if t.format != nil {
		t.startTime, t.frameCount = t.nextTime(), 0
	}
	t.format = &audioFormat{
		config:          encoded,
		codec:           fmt.Sprintf("mp4a.40.%d", cmp.Or(config.ExtensionType, config.Type)),
		sampleRate:      int64(config.SampleRate),
		samplesPerFrame: 1024,
	}
	if config.FrameLengthFlag {
		t.format.samplesPerFrame = 960
	}
	return nil
}

func (t *audioTrack) nextTime() int64 { return t.startTime + t.format.convertToTicks(t.frameCount) }

func (n *Normalizer) addAudio(frame media.Frame) {
	track := &n.audio
	if track.format == nil || len(frame.Data) == 0 {
		return
	}
	track.receivedDuration += track.format.frameDuration()
	track.early.push(queuedFrame{Frame: frame, audioFormat: track.format})
	if !n.timeline.hasStarted {
		if len(track.early.frames) > maxEarlyFrameCount {
			track.early.pop()
		}
		return
	}
	n.updateAudioShift(frame.DecodeTime)
	for len(track.early.frames) > 0 {
		if next := track.early.pop(); next.audioFormat == track.format && abs(frame.DecodeTime-next.DecodeTime) <= maxTrackLead {
			track.addFrame(next)
		}
	}
}

func (t *audioTrack) addFrame(frame queuedFrame) {
	if !t.hasStarted {
		t.startTime = frame.DecodeTime + t.shift
	}
	t.apply(&frame.Frame)
	duration := t.format.frameDuration()
	switch drift := t.filterDrift(frame.DecodeTime - t.nextTime()); {
	case drift <= -duration:
		return
	case drift >= duration:
		t.startTime += drift - drift%duration
	}
	frame.DecodeTime, frame.CompositionOffset, frame.IsKeyframe = t.nextTime(), 0, true
	t.frameCount++
	frame.Duration = uint32(t.nextTime() - frame.DecodeTime)
	t.queue.push(frame)
}

// filterDrift returns the part of a timestamp's distance from the counted time that jitter cannot explain.
func (t *audioTrack) filterDrift(drift int64) int64 {
	if abs(drift) > maxJitter {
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
