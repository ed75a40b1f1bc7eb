package rtmp

import (
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"vaselka/internal/media"
	"vaselka/internal/media/audio"
	"vaselka/internal/media/fmp4"
)

const (
	ticksPerMillisecond = media.Timescale / 1000
	typeAggregate       = 22
	maxAggregatedCount  = 4096
)

type videoTrack struct {
	fmp4.AVCConfiguration
	id byte
}

// demuxer turns audio, video and data messages into frames. It leaves their timestamps and content as they are.
type demuxer struct {
	video []videoTrack
	// audioFormat has no video tracks.
	audioFormat media.Format
	audioParser audio.Parser
	// declaredBitrate is that of video track 0, from onMetaData.
	declaredBitrate int
	encoderName     string
	// clockOrigin is the capture time of timestamp 0, from onFI.
	clockOrigin time.Time
}

func (d *demuxer) format() media.Format {
	format := d.audioFormat
	for _, track := range d.video {
		if track.id == 0 {
			track.Rung.Bitrate = d.declaredBitrate
		}
		format.Video = append(format.Video, track.VideoTrack)
	}
	return format
}

func (d *demuxer) addMessage(received *rawmessage.Message) ([]media.Frame, error) {
	decodeTime := received.Timestamp.Milliseconds() * ticksPerMillisecond
	if received.Type == typeAggregate {
		return d.addAggregate(received.Body, decodeTime)
	}
	return d.appendFrames(nil, message.Type(received.Type), received.Body, decodeTime)
}

// addAggregate reads a sequence of FLV tags, the first of which has the message's time.
func (d *demuxer) addAggregate(body []byte, decodeTime int64) (frames []media.Frame, err error) {
	const streamIDSize, trailerSize = 3, 4
	var firstTimestamp int32
	for index := 0; len(body) > 0 && err == nil; index++ {
		if index == maxAggregatedCount {
			return nil, fmt.Errorf("RTMP aggregate message has more than %d tags", maxAggregatedCount)
		}
		tagType, size, timestamp := cutNumber(&body, 1), cutNumber(&body, 3), int32(cutNumber(&body, 3))
		if timestamp |= int32(cutNumber(&body, 1)) << 24; index == 0 {
			firstTimestamp = timestamp
		}
		cutBytes(&body, streamIDSize)
		frames, err = d.appendFrames(frames, message.Type(tagType), cutBytes(&body, size), decodeTime+int64(timestamp-firstTimestamp)*ticksPerMillisecond)
		cutBytes(&body, trailerSize)
	}
	return frames, err
}

func (d *demuxer) appendFrames(frames []media.Frame, messageType message.Type, body []byte, decodeTime int64) (_ []media.Frame, err error) {
	var tags []tag
	switch messageType {
	case message.TypeVideo:
		tags, err = parseVideoTags(body)
	case message.TypeAudio:
		tags, err = parseAudioTags(body)
	case message.TypeDataAMF0:
		d.addMetadata(body, decodeTime)
	}
	for _, parsed := range tags {
		switch {
		case err != nil || parsed.packetType > packetFrame || len(parsed.payload) == 0:
		case messageType == message.TypeVideo:
			frames, err = d.appendVideo(frames, parsed, decodeTime)
		case parsed.trackID == 0:
			frames, err = d.appendAudio(frames, parsed, body[0], decodeTime)
		}
	}
	return frames, err
}

// addMetadata ignores what it cannot decode, because metadata is optional.
func (d *demuxer) addMetadata(body []byte, decodeTime int64) {
	values, _ := decodeValues(body)
	for index := range values {
		if kilobits, _ := getProperties(values, index).GetFloat64("videodatarate"); kilobits > 0 && kilobits < 1e6 {
			d.declaredBitrate = int(kilobits * 1000)
		}
		if name, isNamed := getProperties(values, index).GetString("encoder"); isNamed {
			d.encoderName = name
		}
	}
	date, _ := getProperties(values, 1).GetString("sd")
	timeOfDay, _ := getProperties(values, 1).GetString("st")
	if captureTime, err := time.Parse("02-01-2006 15:04:05", date+" "+timeOfDay); err == nil {
		d.clockOrigin = captureTime.Add(-media.TicksToDuration(decodeTime))
	}
}

func (d *demuxer) appendVideo(frames []media.Frame, parsed tag, decodeTime int64) ([]media.Frame, error) {
	index := slices.IndexFunc(d.video, func(track videoTrack) bool { return track.id == parsed.trackID })
	if index < 0 {
		if index = len(d.video); index == media.MaxRungCount {
			return nil, fmt.Errorf("RTMP client has more than %d video tracks", media.MaxRungCount)
		}
		d.video = append(d.video, videoTrack{id: parsed.trackID})
	}
	parseConfiguration := fmp4.ParseAVCConfiguration
	if d.video[index].Codec = media.VideoH264; parsed.codecTag == hevcTag {
		d.video[index].Codec, parseConfiguration = media.VideoH265, fmp4.ParseHEVCConfiguration
	}
	// A sequence header that is not a configuration record may hold parameter sets with start codes, as a frame can.
	if parsed.packetType == packetConfiguration {
		if configuration, err := parseConfiguration(parsed.payload); err == nil {
			d.video[index].AVCConfiguration = configuration
			return frames, nil
		}
	}
	data := d.video[index].ConvertSample(parsed.payload, parsed.isKeyframe)
	if len(data) == 0 {
		return frames, nil
	}
	var captureTime time.Time
	if !d.clockOrigin.IsZero() {
		captureTime = d.clockOrigin.Add(media.TicksToDuration(decodeTime))
	}
	return append(frames, media.Frame{
		Track:             index,
		CaptureTime:       captureTime,
		DecodeTime:        decodeTime,
		CompositionOffset: parsed.compositionOffset * ticksPerMillisecond,
		IsKeyframe:        parsed.isKeyframe,
		Data:              data,
	}), nil
}
