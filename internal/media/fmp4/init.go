// Package fmp4 writes and reads fragmented MP4 (ISO/IEC 14496-12) with H.264 video and AAC audio.
package fmp4

import (
	"encoding/binary"
	"fmt"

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
	if audioConfig != nil {
		var config mpeg4audio.AudioSpecificConfig
		if err := config.Unmarshal(audioConfig); err != nil {
			return nil, fmt.Errorf("AAC configuration %x: %w", audioConfig, err)
		}
		section.Tracks = append(section.Tracks,
			&fmp4.InitTrack{ID: audioTrackID, TimeScale: media.Timescale, Codec: &codecs.MPEG4Audio{Config: config}})
	}
	var buffer seekablebuffer.Buffer
	if err := section.Marshal(&buffer); err != nil {
		return nil, fmt.Errorf("init section of rung %q: %w", video.Rung.Name, err)
	}
	boxes := buffer.Bytes()
	return append([]byte(fileTypeBox), boxes[binary.BigEndian.Uint32(boxes):]...), nil
}
