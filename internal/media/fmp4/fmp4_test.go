package fmp4_test

import (
	"bytes"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	reference "github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

var audioConfig = []byte{0x11, 0x90}

func getVideoTrack() media.VideoTrack {
	session := encoder.NewSession("test", 1, time.Now())
	return session.Format().Video[0]
}

func buildFragment() (fmp4.Fragment, []byte) {
	fragment := fmp4.Fragment{
		SequenceNumber: 7,
		TimeOffset:     1 << 40,
		Video: []media.Frame{
			{DecodeTime: 0, CompositionOffset: 6000, Duration: 3000, IsKeyframe: true, Data: []byte("keyframe")},
			{DecodeTime: 3060, CompositionOffset: -3000, Duration: 3000, Data: []byte("delta")},
		},
		Audio: []media.Frame{{Track: media.AudioTrack, DecodeTime: 100, Duration: 1920, IsKeyframe: true, Data: []byte("audio")}},
	}
	pieces, _ := fragment.AppendSlices(nil)
	return fragment, slices.Concat(pieces...)
}

func readAll(stream []byte) (media.Format, []media.Frame, error) {
	reader, err := fmp4.NewReader(bytes.NewReader(stream))
	if err != nil {
		return media.Format{}, nil, err
	}
	var all []media.Frame
	for {
		frames, err := reader.ReadFrames()
		if err != nil {
			return reader.Format(), all, err
		}
		all = append(all, frames...)
	}
}

func TestIndependentParserReadsWhatIsWritten(t *testing.T) {
	track := getVideoTrack()
	section, err := fmp4.BuildInitSection(&track, audioConfig)
	require.NoError(t, err)
	require.Equal(t, "ftypiso6", string(section[4:12]))
	var parsedSection reference.Init
	require.NoError(t, parsedSection.Unmarshal(bytes.NewReader(section)))
	require.Len(t, parsedSection.Tracks, 2)

	fragment, data := buildFragment()
	_, size := fragment.AppendSlices(nil)
	require.Len(t, data, size)
	var parts reference.Parts
	require.NoError(t, parts.Unmarshal(data))
	require.Equal(t, reference.Parts{{SequenceNumber: 7, Tracks: []*reference.PartTrack{
		{ID: 1, BaseTime: 1 << 40, Samples: []*reference.Sample{
			{Duration: 3060, PTSOffset: 6000, Payload: []byte("keyframe")},
			{Duration: 3000, PTSOffset: -3000, IsNonSyncSample: true, Payload: []byte("delta")},
		}},
		{ID: 2, BaseTime: 1<<40 + 100, Samples: []*reference.Sample{{Duration: 1920, Payload: []byte("audio")}}},
	}}}, parts)
}

// readFFmpegStream returns 0.6 s of two video tracks and one audio track, written by:
//
//	ffmpeg -f lavfi -i testsrc2=size=64x36:rate=25 -f lavfi -i sine=sample_rate=44100 -t 0.6 -map 0 -map 0 -map 1 \
//	  -c:v libx264 -pix_fmt yuv420p -g 10 -bf:v:0 0 -bf:v:1 2 -b:v 20k -c:a aac -b:a 16k -frag_duration 200000 \
//	  -movflags empty_moov+default_base_moof+skip_trailer+delay_moov testdata/ffmpeg.mp4
func readFFmpegStream(t testing.TB) []byte {
	stream, err := os.ReadFile("testdata/ffmpeg.mp4")
	require.NoError(t, err)
	return stream
}

func TestReaderAppliesEditListsAndFirstSampleFlags(t *testing.T) {
	format, frames, err := readAll(readFFmpegStream(t))
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, format.Video, 2)
	require.Equal(t, 20_000, format.Video[0].Rung.Bitrate)
	require.Equal(t, []byte{0x12, 0x08}, format.AudioConfig[:2])
	frameCounts, keyframeTimes := map[int]int{}, map[int][]int64{}
	for _, frame := range frames {
		frameCounts[frame.Track]++
		if frame.IsKeyframe && frame.Track != media.AudioTrack {
			keyframeTimes[frame.Track] = append(keyframeTimes[frame.Track], frame.DecodeTime+int64(frame.CompositionOffset))
		}
	}
	require.Equal(t, map[int]int{0: 15, 1: 15, media.AudioTrack: 27}, frameCounts)
	require.Equal(t, map[int][]int64{0: {0, 36000}, 1: {0, 36000}}, keyframeTimes)
}

func TestReaderNamesTheCauseOfAnError(t *testing.T) {
	stream := readFFmpegStream(t)
	replace := func(old, replacement string) []byte {
		return bytes.ReplaceAll(stream, []byte(old), []byte(replacement))
	}
	runOffset := bytes.Index(stream, []byte("trun"))
	overwrite := func(offset int, value string) []byte {
		return slices.Concat(stream[:offset], []byte(value), stream[offset+len(value):])
	}
	for expected, input := range map[string][]byte{
		`codec "AV1" is not supported`:  replace("avc1", "av01"),
		`codec "FLAC" is not supported`: replace("mp4a", "fLaC"),
		"not fragmented":                replace("mvex", "free"),
		`found box "moof"`:              replace("moov", "free"),
		"has size 4294967295":           overwrite(0, "\xff\xff\xff\xff"),
		"samples, limit":                overwrite(runOffset+8, "\xff\xff\xff\xff"),
		"is not within":                 overwrite(runOffset+12, "\x7f\xff\xff\xff"),
		`truncated 1 bytes before the end of the "mdat" box`: stream[:len(stream)-1],
	} {
		_, _, err := readAll(input)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzReader(f *testing.F) {
	track := getVideoTrack()
	section, err := fmp4.BuildInitSection(&track, audioConfig)
	require.NoError(f, err)
	_, fragment := buildFragment()
	f.Add(slices.Concat(section, fragment))
	f.Add(readFFmpegStream(f))
	f.Fuzz(func(t *testing.T, stream []byte) {
		format, frames, _ := readAll(stream)
		size := 0
		for _, frame := range frames {
			require.Less(t, frame.Track, len(format.Video))
			size += len(frame.Data)
		}
		require.LessOrEqual(t, size, len(stream))
	})
}
