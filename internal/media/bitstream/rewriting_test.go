package bitstream

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// FuzzRemoveHEVCReordering starts from sets of x265 with one and with two temporal layers.
func FuzzRemoveHEVCReordering(f *testing.F) {
	for _, text := range []string{
		"42010101600000030090000003000003001ea0112051c9265959a4932bc05a020000030002000003003210",
		"42010201600000030090000003000003001e0000a0112051c92659598acd24995e02d0100000030010000003019080",
	} {
		unit, _ := hex.DecodeString(text)
		var original h265.SPS
		require.NoError(f, original.Unmarshal(unit))
		require.NotZero(f, original.MaxNumReorderPics[len(original.MaxNumReorderPics)-1])
		clear(original.MaxNumReorderPics)
		var actual h265.SPS
		require.NoError(f, actual.Unmarshal(RemoveHEVCReordering(unit)))
		require.Equal(f, original, actual)
		f.Add(unit)
	}
	f.Fuzz(func(t *testing.T, unit []byte) {
		rewritten := RemoveHEVCReordering(unit)
		require.Equal(t, rewritten, RemoveHEVCReordering(rewritten))
	})
}

func FuzzCaptions(f *testing.F) {
	f.Add([]byte("\x06\x04\x11" + captionPrefix + "\x42\xff\xfc\x94\x20\xfa\x00\x00\xff\x80"))
	f.Fuzz(func(t *testing.T, unit []byte) {
		if len(unit) == 0 {
			return
		}
		require.True(t, !HasPrimaryCaptions(unit) || bytes.Contains(unit, []byte("GA94")))
		triplets, slice := AppendCaptions(nil, media.VideoH264, unit), []byte{0x65, 0x88}
		units := avc.SplitUnits(InsertCaptions(avc.AppendUnits(nil, slice), triplets), avc.LengthSize)
		require.Equal(t, slice, units[1])
		require.True(t, bytes.Equal(triplets, AppendCaptions(nil, media.VideoH264, units[0])))
	})
}

func TestCaptionsOfBothCodecsOmitTheirPadding(t *testing.T) {
	for codec, header := range map[media.VideoCodec]string{media.VideoH264: "\x06", media.VideoH265: "\x4e\x01"} {
		unit := header + "\x04\x11" + captionPrefix + "\x42\xff\xfc\x94\x20\xfa\x00\x00\xff\x80"
		require.Equal(t, []byte("\xfc\x94\x20"), AppendCaptions(nil, codec, []byte(unit)))
	}
}
