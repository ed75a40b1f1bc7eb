package ingest

import (
	"slices"
	"testing"
	"time"

	"vaselka/internal/media"

	"github.com/stretchr/testify/require"
)

func TestProbeOrdersNamesAndAlignsRungs(t *testing.T) {
	source := media.Format{
		Video: []media.VideoTrack{{
			SPS: []byte("\x67\x42\xc0\x15\xda\x06\xc7\xf9\x3c\x04\x40\x00\x00\x03\x00\x40\x00\x00\x0f\x03\xc5\x8b\xa8"),
			PPS: []byte("\x68\xce\x0f\xc8"),
		}},
		AudioConfig: []byte{0x11, 0x90},
	}
	source.Video = slices.Repeat(source.Video, 2)
	source.Video[0].Rung.Bitrate, source.Video[1].Rung.Bitrate = 900_000, 0
	measured := probe{tracks: map[int]*probedTrack{}}
	for index := 0; !measured.isComplete(); index++ {
		frame := media.Frame{DecodeTime: int64(index) * 3000, Duration: 3000, IsKeyframe: index%60 == 0, Data: make([]byte, 1000)}
		reordered := frame
		reordered.Track, reordered.DecodeTime, reordered.CompositionOffset = 1, frame.DecodeTime-6000, 6000
		require.NoError(t, measured.addFrames([]media.Frame{frame, reordered}))
	}
	format, mappings, err := measured.buildFormat(source)
	require.NoError(t, err)
	require.Equal(t, 2*time.Second, format.KeyframeInterval)
	require.Equal(t, media.Ladder{
		{Name: "240p", Width: 426, Height: 240, Bitrate: 250_000, Codecs: "avc1.42c015,mp4a.40.2"},
		{Name: "240p-2", Width: 426, Height: 240, Bitrate: 910_000, Codecs: "avc1.42c015,mp4a.40.2"},
	}, format.Ladder())
	require.Equal(t, []trackMapping{{rungIndex: 1, decodeShift: 6000}, {rungIndex: 0}}, mappings)
}

func TestProbeRefusesAStreamWithoutVideo(t *testing.T) {
	measured := probe{tracks: map[int]*probedTrack{}}
	require.NoError(t, measured.addFrames([]media.Frame{{Track: media.AudioTrack, DecodeTime: 100 * media.Timescale}}))
	err := measured.addFrames([]media.Frame{{Track: media.AudioTrack, DecodeTime: 116 * media.Timescale}})
	require.ErrorContains(t, err, "no video keyframe")
}

// FuzzSession passes whatever the protocol accepts on to a packager, which must produce records that decode.
