package transcoder

import (
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/aac"
)

// The times of audio that ffmpeg sees, its positions, are in milliseconds and follow the count of samples.
const (
	// firstAudioPosition keeps the positions of an encoder's priming samples positive.
	firstAudioPosition = 10_000
	// audioTolerance is above the rounding of positions, and below the shortest AAC frame.
	audioTolerance = 5
	// maxAudioInterval is between the durations of one and of two encoded frames, at either sample rate.
	maxAudioInterval = 35
	// audioPreroll is the audio that a new encoder gets again, so that its first new frame continues the old one's last.
	audioPreroll = 200
	// These bound the audio that waits for ffmpeg, and that which waits for its video.
	maxAudioFrameCount = 2048
	maxAudioSize       = 8 << 20
)

// audioFormat is the zero value for a stream without audio.
type audioFormat struct {
	Codec  media.AudioCodec
	Config []byte
	// ChannelCount is 0 if Config holds it.
	SampleRate, ChannelCount int
}

func (f *audioFormat) equals(other *audioFormat) bool {
	return f.Codec == other.Codec && slices.Equal(f.Config, other.Config) && f.SampleRate == other.SampleRate && f.ChannelCount == other.ChannelCount
}

type audioFrame struct {
	position, decodeTime int64
	format               *audioFormat
	data                 []byte
}

// audioPlan keeps the host's audio until it has been encoded, and restores its timestamps. A hole in those stays a hole, as
// does audio that cannot be decoded, so the packager marks the silence that it inserts. It has no I/O and no clock.
type audioPlan struct {
	// format is nil until the stream declares audio.
	format    *audioFormat
	aacFormat *aac.Format
	frames    []audioFrame
	size      int
	// duration is that of all frames so far, in ticks. A tick does not divide an AAC frame at every sample rate, so that codec counts
	// its frameCount frames from formatStartTime.
	duration, formatStartTime, frameCount int64
	// endTime is that of the newest frame, and outputPosition that of the newest encoded one.
	endTime, outputPosition int64
}

func (p *audioPlan) declare(declared *media.Format) (err error) {
	if !declared.HasAudio() {
		return nil
	}
	format := &audioFormat{declared.AudioCodec, declared.AudioConfig, declared.AudioSampleRate, declared.AudioChannelCount}
	if format.Codec == media.AudioAAC {
		if p.aacFormat, err = aac.ParseFormat(declared.AudioConfig); err != nil {
			return err
		}
		format.SampleRate = p.aacFormat.SampleRate
	}
	if p.format == nil || !p.format.equals(format) {
		format.Config = slices.Clone(format.Config)
		p.format, p.formatStartTime, p.frameCount = format, p.duration, 0
	}
	return nil
}

func (p *audioPlan) addFrame(frame *media.Frame) {
	if p.format == nil {
		return
	}
	p.frames = append(p.frames, audioFrame{firstAudioPosition + p.duration/ticksPerMillisecond, frame.DecodeTime, p.format, frame.Data})
	p.size, p.duration, p.frameCount = p.size+len(frame.Data), p.duration+int64(frame.Duration), p.frameCount+1
	if p.endTime = frame.DecodeTime + int64(frame.Duration); p.format.Codec == media.AudioAAC {
		p.duration = p.formatStartTime + p.aacFormat.CalculateDuration(p.frameCount)
	}
	for len(p.frames) > maxAudioFrameCount || p.size > maxAudioSize || p.frames[0].position < min(p.outputPosition, p.frames[len(p.frames)-1].position)-audioPreroll {
		p.size -= len(p.frames[0].data)
		p.frames[0], p.frames = audioFrame{}, p.frames[1:]
	}
}

// findFrame returns the index of the first frame from position on.
func (p *audioPlan) findFrame(position int64) int {
	index, _ := slices.BinarySearchFunc(p.frames, position, func(frame audioFrame, position int64) int { return int(frame.position - position) })
	return index
}

// isOverdue reports whether over maxAudioDelay of the audio before videoTime has not been encoded.
func (p *audioPlan) isOverdue(videoTime int64) bool {
	index := p.findFrame(max(p.outputPosition, firstAudioPosition) + maxAudioDelay)
	return index < len(p.frames) && p.frames[index].decodeTime < videoTime
}

// resolveOutput returns the host's timestamp of an encoded frame, unless it repeats an earlier one.
func (p *audioPlan) resolveOutput(position int64) (decodeTime int64, isNew bool) {
	position = unwrapTime(position, p.duration/ticksPerMillisecond)
	index := p.findFrame(position+audioTolerance+1) - 1
	if index < 0 || position <= p.outputPosition+audioTolerance {
		return 0, false
	}
	p.outputPosition = position
	return p.frames[index].decodeTime + (position-p.frames[index].position)*ticksPerMillisecond, true
}
