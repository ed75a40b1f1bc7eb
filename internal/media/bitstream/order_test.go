package bitstream_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

// FuzzReadOrder checks that any bytes give an order, whose count is within half of the largest counter from its reference.
func FuzzReadOrder(f *testing.F) {
	f.Add([]byte("\x00\x00\x01\x67\x4d\x00\x1e\xe5\x6f\x20\x00\x00\x01\x68\xce\x3c\x80\x00\x00\x01\x41\x9a\x04\xff"))
	f.Add([]byte("\x00\x00\x01\x42\x01\x01\x01\x60\x00\x00\x03\x00\x90\x00\x00\x03\x00\x00\x03\x00\x1e\xa0\x10\x20\x49\x65\x95\x9a\x49\x32\xbc\x04\x04" +
		"\x00\x00\x03\x00\x04\x00\x00\x03\x00\x78\x20\x00\x00\x01\x02\x01\xd0\x21\x49\xe1"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, codec := range []media.VideoCodec{media.VideoH264, media.VideoH265, media.VideoVP8} {
			require.InDelta(t, 0, new(bitstream.OrderReader).ReadOrder(codec, avc.SplitAtStartCodes(data)).Count, 1<<15)
		}
	})
}
