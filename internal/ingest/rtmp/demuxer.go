package rtmp

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

const (
	ticksPerMillisecond = media.Timescale / 1000
	// maxAudioJitter is how far a timestamp may be from the count of audio samples before it replaces that count.
	maxAudioJitter = 10 * ticksPerMillisecond
)

// ErrFormatChanged reports that the frames from now on have another format than the earlier ones.
var ErrFormatChanged = errors.New("RTMP client changed its tracks")

type videoTrack struct {
	media.VideoTrack
	id byte
	// held is the newest frame. RTMP has no durations, so it waits for the next one's timestamp.
	held media.Frame
}

type audioTrack struct {
	config         []byte
	sampleRate     int64
	frameSize      int64
	startTime      int64
	sampleCount    int64
	isCountStarted bool
}

// demuxer turns audio, video and data messages into frames.
type demuxer struct {
	video []videoTrack
	audio audioTrack
	// declaredBitrate is that of video track 0, from onMetaData.
	declaredBitrate int
	hasFrames       bool
}

func (d *demuxer) format() media.Format {
	format := media.Format{AudioConfig: d.audio.config}
	for _, track := range d.video {
		if track.id == 0 {
			track.Rung.Bitrate = d.declaredBitrate
		}
		format.Video = append(format.Video, track.VideoTrack)
	}
	return format
}

func (d *demuxer) addMessage(received *rawmessage.Message) (frames []media.Frame, err error) {
	decodeTime := received.Timestamp.Milliseconds() * ticksPerMillisecond
	switch message.Type(received.Type) {
	case message.TypeVideo:
		frames, err = d.addVideo(received.Body, decodeTime)
	case message.TypeAudio:
		frames, err = d.addAudio(received.Body, decodeTime)
	case message.TypeDataAMF0:
		d.addMetadata(received.Body)
	}
	d.hasFrames = d.hasFrames || len(frames) > 0
	return frames, err
}

// addMetadata ignores what it cannot decode, because metadata is optional.
func (d *demuxer) addMetadata(body []byte) {
	values, _ := decodeValues(body)
	for index := range values {
		if kilobits, _ := getProperties(values, index).GetFloat64("videodatarate"); kilobits > 0 && kilobits < 1e6 {
			d.declaredBitrate = int(kilobits * 1000)
		}
	}
}

// reportFormatChange returns ErrFormatChanged, unless no frame has had the previous format.
func (d *demuxer) reportFormatChange() error {
	if !d.hasFrames {
		return nil
	}
	d.hasFrames = false
	return ErrFormatChanged
}

func (d *demuxer) addVideo(body []byte, decodeTime int64) ([]media.Frame, error) {
	parsed, err := parseVideoTag(body)
	index := slices.IndexFunc(d.video, func(track videoTrack) bool { return track.id == parsed.trackID })
	switch {
	case err != nil:
		return nil, err
	case parsed.packetType == packetConfiguration:
		return nil, d.configureVideo(index, parsed)
	case parsed.packetType != packetFrame || len(parsed.payload) == 0:
		return nil, nil
	case index < 0:
		return nil, fmt.Errorf("RTMP video track %d has a frame before its sequence header", parsed.trackID)
	}
	previous := d.video[index].held
	d.video[index].held = media.Frame{
		Track:             index,
		DecodeTime:        decodeTime,
		CompositionOffset: parsed.compositionOffset * ticksPerMillisecond,
		IsKeyframe:        hasIDRPicture(parsed.payload),
		Data:              parsed.payload,
	}
	if previous.Data == nil {
		return nil, nil
	}
	// Two frames with one timestamp are separated by a tick, so that the second does not count as a jump.
	if decodeTime <= previous.DecodeTime && decodeTime > previous.DecodeTime-ticksPerMillisecond {
		decodeTime = previous.DecodeTime + 1
		d.video[index].held.DecodeTime = decodeTime
	}
	previous.Duration = uint32(min(max(decodeTime-previous.DecodeTime, 1), math.MaxInt32))
	return []media.Frame{previous}, nil
}

// hasIDRPicture is used instead of the tag's keyframe flag, which some encoders also set on open-GOP pictures.
func hasIDRPicture(data []byte) bool {
	for {
		unit, remaining, isValid := media.CutNALUnit(data)
		if !isValid || h264.NALUType(unit[0]&0x1f) == h264.NALUTypeIDR {
			return isValid
		}
		data = remaining
	}
}

func (d *demuxer) configureVideo(index int, parsed tag) error {
	configured, err := fmp4.ParseAVCConfiguration(parsed.payload)
	track := videoTrack{VideoTrack: configured, id: parsed.trackID}
	switch {
	case err != nil:
		return err
	case index < 0 && len(d.video) == media.MaxRungCount:
		return fmt.Errorf("RTMP client has more than %d video tracks", media.MaxRungCount)
	case index < 0:
		d.video = append(d.video, track)
	case bytes.Equal(d.video[index].SPS, track.SPS) && bytes.Equal(d.video[index].PPS, track.PPS):
		return nil
	default:
		d.video[index] = track
	}
	return d.reportFormatChange()
}

func (d *demuxer) addAudio(body []byte, decodeTime int64) ([]media.Frame, error) {
	switch parsed, err := parseAudioTag(body); {
	case err != nil || parsed.trackID != 0 || len(parsed.payload) == 0:
		return nil, err
	case parsed.packetType == packetConfiguration:
		return nil, d.configureAudio(parsed.payload)
	case parsed.packetType != packetFrame:
		return nil, nil
	case d.audio.config == nil:
		return nil, errors.New("RTMP audio has a frame before its sequence header")
	default:
		return []media.Frame{d.audio.buildFrame(decodeTime, parsed.payload)}, nil
	}
}

func (d *demuxer) configureAudio(encoded []byte) error {
	if bytes.Equal(d.audio.config, encoded) {
		return nil
	}
	var config mpeg4audio.AudioSpecificConfig
	if err := config.Unmarshal(encoded); err != nil {
		return fmt.Errorf("AAC configuration %.32x: %w", encoded, err)
	}
	d.audio = audioTrack{config: encoded, sampleRate: int64(max(config.SampleRate, 1)), frameSize: 1024}
	if config.FrameLengthFlag {
		d.audio.frameSize = 960
	}
	return d.reportFormatChange()
}

// buildFrame derives the time from the count of samples, because timestamps in milliseconds would leave gaps and
// overlaps between frames.
func (t *audioTrack) buildFrame(decodeTime int64, data []byte) media.Frame {
	if jitter := decodeTime - t.nextTime(); !t.isCountStarted || max(jitter, -jitter) > maxAudioJitter {
		t.startTime, t.sampleCount, t.isCountStarted = decodeTime, 0, true
	}
	frame := media.Frame{Track: media.AudioTrack, DecodeTime: t.nextTime(), IsKeyframe: true, Data: data}
	t.sampleCount += t.frameSize
	frame.Duration = uint32(t.nextTime() - frame.DecodeTime)
	return frame
}

func (t *audioTrack) nextTime() int64 {
	return t.startTime + t.sampleCount*media.Timescale/t.sampleRate
}
