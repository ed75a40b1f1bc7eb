//go:build e2e

package harness

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// Each half of a counter's picture has a luma that gives one digit of its index.
const counterBase, counterLumaStep, counterBlackLuma = 27, 8, 16

// FormatCounterInput returns ffmpeg's arguments for 128x72 pictures that show their index. More filters may follow them.
func FormatCounterInput(frameRate, seconds float64) string {
	return fmt.Sprintf("-f lavfi -i color=size=128x72:rate=%v:duration=%v,geq=cb=128:cr=128:lum='%d+%d*mod(if(lt(X,64),N,floor(N/%d)),%[5]d)'",
		frameRate, seconds, counterBlackLuma, counterLumaStep, counterBase)
}

// DecodePictures returns the raw samples of H.264 pictures.
func DecodePictures(t *testing.T, track media.VideoTrack, pictures []media.Frame) []byte {
	units := [][]byte{nil, track.SPS, track.PPS}
	for _, picture := range pictures {
		units = append(units, avc.SplitUnits(picture.Data, avc.LengthSize)...)
	}
	return PipeThroughFFmpeg(t, "-v error -threads 1 -f h264 -i - -fps_mode passthrough -f rawvideo -", bytes.Join(units, []byte{0, 0, 1}))
}

// DecodeCounter returns the index that each of a 128x72 track's pictures shows, and fails for a damaged one.
func DecodeCounter(t *testing.T, track media.VideoTrack, pictures []media.Frame) (indexes []int) {
	t.Helper()
	const width, height, margin = 128, 72, 16
	decoded := DecodePictures(t, track, pictures)
	require.Len(t, pictures, len(decoded)/(width*height*3/2))
	for samples := range slices.Chunk(decoded, width*height*3/2) {
		index := 0
		for _, left := range []int{width/2 + margin, 0} {
			var luma []byte
			for row := range height {
				luma = append(luma, samples[row*width+left:][:width/2-margin]...)
			}
			readDigit := func(value byte) int { return (int(value) - counterBlackLuma + counterLumaStep/2) / counterLumaStep }
			require.Equal(t, readDigit(slices.Min(luma)), readDigit(slices.Max(luma)), "picture %d is damaged", len(indexes))
			index = index*counterBase + readDigit(luma[0])
		}
		indexes = append(indexes, index)
	}
	return indexes
}
