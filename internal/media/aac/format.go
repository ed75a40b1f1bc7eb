package aac

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"vaselka/internal/media"
)

const (
	minSampleRate, maxSampleRate = 7350, 96000
	// maxConfigSize is above that of a configuration with the longest program configuration element.
	maxConfigSize = 512
)

// Format is a parsed AudioSpecificConfig. It is immutable.
type Format struct {
	Config []byte
	// Codec is the value for the CODECS attribute of a playlist.
	Codec      string
	SampleRate int
	// ObjectType is that of the core codec.
	ObjectType mpeg4audio.ObjectType

	samplesPerFrame int64
	channelConfig   uint8
	program         programConfig
}

// ParseFormat reads an AudioSpecificConfig.
func ParseFormat(encoded []byte) (*Format, error) {
	if len(encoded) > maxConfigSize {
		return nil, fmt.Errorf("AAC configuration has %d bytes, limit %d", len(encoded), maxConfigSize)
	}
	var config mpeg4audio.AudioSpecificConfig
	parsable := encoded
	if media.IsAACMain(encoded) {
		// mediacommon refuses this object type, whose configuration has the syntax of AAC LC.
		parsable = append([]byte{byte(mpeg4audio.ObjectTypeAACLC)<<3 | encoded[0]&7}, encoded[1:]...)
	}
	if err := config.Unmarshal(parsable); err != nil {
		return nil, fmt.Errorf("AAC configuration %.32x: %w", encoded, err)
	}
	if config.SampleRate < minSampleRate || config.SampleRate > maxSampleRate {
		return nil, fmt.Errorf("AAC sample rate is %d Hz, expected %d to %d", config.SampleRate, minSampleRate, maxSampleRate)
	}
	format := &Format{
		Config: bytes.Clone(encoded), Codec: fmt.Sprintf("mp4a.40.%d", cmp.Or(config.ExtensionType, config.Type)),
		SampleRate: config.SampleRate, samplesPerFrame: 1024, channelConfig: config.ChannelConfig,
	}
	if format.ObjectType = config.Type; media.IsAACMain(encoded) {
		format.ObjectType = mpeg4audio.ObjectType(encoded[0] >> 3)
	}
	if config.ChannelConfig == 0 {
		format.program = parseProgramConfig(encoded, &config)
	}
	if config.FrameLengthFlag {
		format.samplesPerFrame = 960
	}
	return format, nil
}

// CalculateDuration returns the duration of frameCount frames, to the nearest tick.
func (f *Format) CalculateDuration(frameCount int64) int64 {
	return (frameCount*f.samplesPerFrame*media.Timescale + int64(f.SampleRate/2)) / int64(f.SampleRate)
}
