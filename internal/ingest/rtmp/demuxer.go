package rtmp

import (
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

const ticksPerMillisecond = media.Timescale / 1000

type videoTrack struct {
	fmp4.AVCConfiguration
	id byte
}

// demuxer turns audio, video and data messages into frames. It leaves their timestamps and content as they are.
type demuxer struct {
	video       []videoTrack
	audioConfig []byte
	// declaredBitrate is that of video track 0, from onMetaData.
	declaredBitrate int
	// clockOrigin is the capture time of timestamp 0, from onFI.
	clockOrigin time.Time
}

func (d *demuxer) format() media.Format {
	format := media.Format{AudioConfig: d.audioConfig}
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
	switch message.Type(received.Type) {
	case message.TypeVideo:
		return d.addVideo(received.Body, decodeTime)
	case message.TypeAudio:
		return d.addAudio(received.Body, decodeTime)
	case message.TypeDataAMF0:
		d.addMetadata(received.Body, decodeTime)
	}
	return nil, nil
}

// addMetadata ignores what it cannot decode, because metadata is optional.
func (d *demuxer) addMetadata(body []byte, decodeTime int64) {
	values, _ := decodeValues(body)
	for index := range values {
		if kilobits, _ := getProperties(values, index).GetFloat64("videodatarate"); kilobits > 0 && kilobits < 1e6 {
			d.declaredBitrate = int(kilobits * 1000)
		}
	}
	date, _ := getProperties(values, 1).GetString("sd")
	timeOfDay, _ := getProperties(values, 1).GetString("st")
	if captureTime, err := time.Parse("02-01-2006 15:04:05", date+" "+timeOfDay); err == nil {
		d.clockOrigin = captureTime.Add(-media.TicksToDuration(decodeTime))
	}
}

func (d *demuxer) addVideo(body []byte, decodeTime int64) ([]media.Frame, error) {
	parsed, err := parseVideoTag(body)
	if err != nil || parsed.packetType > packetFrame || len(parsed.payload) == 0 {
		return nil, err
	}
	index := slices.IndexFunc(d.video, func(track videoTrack) bool { return track.id == parsed.trackID })
	if index < 0 {
		if index = len(d.video); index == media.MaxRungCount {
			return nil, fmt.Errorf("RTMP client has more than %d video tracks", media.MaxRungCount)
		}
		d.video = append(d.video, videoTrack{id: parsed.trackID})
	}
	parseConfiguration := fmp4.ParseAVCConfiguration
	if d.video[index].IsHEVC = parsed.codecTag == hevcTag; d.video[index].IsHEVC {
		parseConfiguration = fmp4.ParseHEVCConfiguration
	}
	// A sequence header that is not a configuration record may hold parameter sets with start codes, as a frame can.
	if parsed.packetType == packetConfiguration {
		if configuration, err := parseConfiguration(parsed.payload); err == nil {
			d.video[index].AVCConfiguration = configuration
			return nil, nil
		}
	}
	var captureTime time.Time
	if !d.clockOrigin.IsZero() {
		captureTime = d.clockOrigin.Add(media.TicksToDuration(decodeTime))
	}
	return []media.Frame{{
		Track:             index,
		CaptureTime:       captureTime,
		DecodeTime:        decodeTime,
		CompositionOffset: parsed.compositionOffset * ticksPerMillisecond,
		IsKeyframe:        parsed.isKeyframe,
		Data:              d.video[index].ConvertSample(parsed.payload, parsed.isKeyframe),
	}}, nil
}

func (d *demuxer) addAudio(body []byte, decodeTime int64) ([]media.Frame, error) {
	switch parsed, err := parseAudioTag(body); {
	case err != nil || parsed.trackID != 0 || parsed.packetType > packetFrame || len(parsed.payload) == 0:
		return nil, err
	case parsed.packetType == packetConfiguration:
		d.audioConfig = parsed.payload
		return nil, nil
	default:
		return []media.Frame{{Track: media.AudioTrack, DecodeTime: decodeTime, IsKeyframe: true, Data: parsed.payload}}, nil
	}
}
