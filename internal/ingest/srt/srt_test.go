package srt

import (
	"bytes"
	"io"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestStreamIDForms(t *testing.T) {
	require.Equal(t, "shop/key", ParseStreamID("shop/key"))
	require.Equal(t, "shop/key", ParseStreamID("#!::m=publish,r=shop/key"))
}

func buildTransportStream(t testing.TB) []byte {
	var stream bytes.Buffer
	video := &mpegts.Track{Codec: &codecs.H264{}}
	audio := &mpegts.Track{Codec: &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: 2, SampleRate: 48000, ChannelConfig: 2}}}
	writer := mpegts.Writer{W: &stream, Tracks: []*mpegts.Track{video, audio}}
	require.NoError(t, writer.Initialize())
	require.NoError(t, writer.WriteH264(video, 1<<33+2000, 1<<33-1000, [][]byte{{0x65, 0x88}}))
	require.NoError(t, writer.WriteMPEG4Audio(audio, 500, [][]byte{{1}, {2}}))
	return stream.Bytes()
}

func readAllFrames(stream []byte) (all []media.Frame, _ error) {
	demuxer, err := NewDemuxer(bytes.NewReader(stream))
	for err == nil {
		var frames []media.Frame
		frames, err = demuxer.ReadFrames()
		all = append(all, frames...)
	}
	return all, err
}

func TestDemuxerTimesFramesAcrossAClockWrap(t *testing.T) {
	frames, err := readAllFrames(buildTransportStream(t))
	require.ErrorIs(t, err, io.EOF)
	require.ElementsMatch(t, []media.Frame{
		{DecodeTime: 1<<33 - 1000, CompositionOffset: 3000, IsKeyframe: true, Data: []byte{0, 0, 0, 2, 0x65, 0x88}},
		{Track: media.AudioTrack, DecodeTime: 500, IsKeyframe: true, Data: []byte{1}},
		{Track: media.AudioTrack, DecodeTime: 2420, IsKeyframe: true, Data: []byte{2}},
	}, frames)
}

func FuzzDemuxer(f *testing.F) {
	f.Add(buildTransportStream(f))
	f.Fuzz(func(t *testing.T, stream []byte) {
		frames, _ := readAllFrames(stream)
		require.LessOrEqual(t, len(frames), len(stream))
	})
}
