package bitstream_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
)

const vp8Keyframe = "\x50\x42\x00\x9d\x01\x2a\x80\x42\x68\x01"

func TestInspectFrame(t *testing.T) {
	keyframe, picture := bitstream.Content{HasSlice: true, StartsPicture: true, IsRandomAccess: true}, bitstream.Content{HasSlice: true, StartsPicture: true}
	for name, test := range map[string]struct {
		codec    media.VideoCodec
		data     string
		expected bitstream.Content
	}{
		"H.264 IDR":            {media.VideoH264, "\x00\x00\x00\x02\x65\x88", keyframe},
		"H.264 second slice":   {media.VideoH264, "\x00\x00\x00\x02\x41\x42", bitstream.Content{HasSlice: true}},
		"H.264 recovery point": {media.VideoH264, "\x00\x00\x00\x05\x06\x06\x01\x84\x80", bitstream.Content{IsRandomAccess: true}},
		"H.265 CRA":            {media.VideoH265, "\x00\x00\x00\x03\x2a\x01\x80", keyframe},
		"H.265 trailing":       {media.VideoH265, "\x00\x00\x00\x03\x02\x01\x80", picture},
		"VP8 keyframe":         {media.VideoVP8, vp8Keyframe, keyframe},
		"VP8 interframe":       {media.VideoVP8, "\x31\x02\x00", picture},
	} {
		require.Equal(t, test.expected, bitstream.InspectFrame(test.codec, []byte(test.data)), name)
	}
}

func TestVP8SizeExcludesTheScalingBits(t *testing.T) {
	format, _ := bitstream.ParsePictureFormat(media.VideoVP8, []byte(vp8Keyframe))
	require.Equal(t, []int{640, 360}, []int{format.Width, format.Height})
}

func FuzzInspectFrame(f *testing.F) {
	for _, seed := range []string{vp8Keyframe, "\x00\x00\x00\x02\x65\x88", "\x67\x42\xc0\x15\xd9\x01\xb1\xfe\x4f", "\x42\x01\x01\x01\x60"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, codec := range []media.VideoCodec{media.VideoH264, media.VideoH265, media.VideoVP8} {
			content := bitstream.InspectFrame(codec, data)
			require.True(t, content.HasSlice || !content.StartsPicture)
			format, isFound := bitstream.ParsePictureFormat(codec, data)
			require.True(t, isFound || format.Width == 0)
		}
	})
}
