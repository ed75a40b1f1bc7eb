// Package fmp4 writes and reads fragmented MP4 (ISO/IEC 14496-12) with H.264 video and AAC audio.
package fmp4

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"vaselka/internal/media"
)

const (
	videoTrackID = 1
	audioTrackID = 2
)

// fileTypeBox replaces the library's, which lacks the iso6 brand that HLS requires.
const fileTypeBox = "\x00\x00\x00\x1cftypiso6\x00\x00\x00\x00iso6mp41hlsf"

// BuildInitSection returns the init section of one rung. audioConfig is nil for a rung without audio.
func BuildInitSection(video *media.VideoTrack, audioConfig []byte) ([]byte, error) {
	section := fmp4.Init{Tracks: []*fmp4.InitTrack{{
		ID:         videoTrackID,
		TimeScale:  media.Timescale,
		AvgBitrate: uint32(video.Rung.Bitrate),
		MaxBitrate: uint32(video.Rung.Bitrate),
		Codec:      &codecs.H264{SPS: video.SPS, PPS: video.PPS},
	}}}
	var config mpeg4audio.AudioSpecificConfig
	hasCustomLayout := false
	if audioConfig != nil {
		if err := config.Unmarshal(audioConfig); err != nil {
			return nil, fmt.Errorf("AAC configuration %x: %w", audioConfig, err)
		}
		if hasCustomLayout = config.ChannelConfig == 0; hasCustomLayout {
			config.ChannelConfig = 2 // The library cannot write a program configuration element.
		}
		section.Tracks = append(section.Tracks,
			&fmp4.InitTrack{ID: audioTrackID, TimeScale: media.Timescale, Codec: &codecs.MPEG4Audio{Config: config}})
	}
	var buffer seekablebuffer.Buffer
	if err := section.Marshal(&buffer); err != nil {
		return nil, fmt.Errorf("init section of rung %q: %w", video.Rung.Name, err)
	}
	boxes := buffer.Bytes()
	if hasCustomLayout {
		boxes = replaceAudioConfig(boxes, audioConfig)
	}
	if video.Display != (media.Display{}) {
		boxes = addDisplay(boxes, video.Display)
	}
	return append([]byte(fileTypeBox), boxes[binary.BigEndian.Uint32(boxes):]...), nil
}

// childOffsets has the size of the fields before the children, for each box on the path to an avc1 or esds box.
var childOffsets = map[string]int{"moov": 0, "trak": 0, "mdia": 0, "minf": 0, "stbl": 0, "stsd": 8, "mp4a": 28}

// replaceAudioConfig returns boxes with an esds box (ISO/IEC 14496-14 section 6.7) that has audioConfig.
func replaceAudioConfig(boxes, audioConfig []byte) []byte {
	const streamTag, decoderTag, configTag, syncLayerTag, aacObjectType, audioStreamType = 3, 4, 5, 6, 0x40, 0x15
	buildDescriptor := func(tag byte, fields ...[]byte) []byte {
		body := slices.Concat(fields...)
		return append([]byte{tag, 0x80 | byte(len(body)>>7), byte(len(body) & 0x7f)}, body...)
	}
	return rewriteBoxes(boxes, func(boxType string, body []byte) []byte {
		if boxType != "esds" {
			return body
		}
		// The buffer size and the two bitrates are unknown.
		decoder := buildDescriptor(decoderTag, []byte{aacObjectType, audioStreamType}, make([]byte, 11), buildDescriptor(configTag, audioConfig))
		return slices.Concat(make([]byte, 4), buildDescriptor(streamTag, []byte{0, audioTrackID, 0}, decoder, buildDescriptor(syncLayerTag, []byte{2})))
	})
}

// rewriteBoxes replaces the body of each box that is not in childOffsets with the result of rewriteBody.
func rewriteBoxes(boxes []byte, rewriteBody func(boxType string, body []byte) []byte) (rewritten []byte) {
	for box := range newParser("", boxes).listChildren() {
		body := box.remaining
		if offset, isParent := childOffsets[box.boxType]; isParent {
			body = slices.Concat(body[:offset], rewriteBoxes(body[offset:], rewriteBody))
		} else {
			body = rewriteBody(box.boxType, body)
		}
		rewritten = appendWholeBox(rewritten, box.boxType, body)
	}
	return rewritten
}

func appendWholeBox(boxes []byte, boxType string, body []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint32(boxes, uint32(boxHeaderSize+len(body))), []byte(boxType), body)
}
