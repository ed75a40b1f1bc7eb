//go:build e2e

package transcoder_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// enableLongTermReferences sets long_term_ref_pics_present_flag if unit is an SPS. x265 has no such option, and the flag
// changes the syntax of all slices except those of IDR pictures.
func enableLongTermReferences(t *testing.T, unit []byte) []byte {
	var expected h265.SPS
	if expected.Unmarshal(unit) != nil {
		return unit
	}
	expected.LongTermRefPicsPresentFlag = true
	data := h264.EmulationPreventionRemove(unit)
	for flagIndex := range 8 * len(data) {
		var writer avc.BitWriter
		for index := range 8 * len(data) {
			if index == flagIndex {
				writer.WriteBits(0b11, 2) // num_long_term_ref_pics_sps is 0.
			} else {
				writer.WriteBits(uint64(data[index/8]>>(7-index%8)&1), 1)
			}
		}
		var actual h265.SPS
		if candidate := writer.Finish(); actual.Unmarshal(candidate) == nil && reflect.DeepEqual(expected, actual) {
			return candidate
		}
	}
	require.FailNow(t, "no bit of the SPS is long_term_ref_pics_present_flag")
	return nil
}

func TestShortPauseOfH265OutputsTheHostsLastPicture(t *testing.T) {
	t.Parallel()
	const lastIndex, resumeIndex, stillDelay = 8, 120, 1200 * time.Millisecond
	audio := demultiplex(t, runFFmpeg(t, nil, "-f lavfi -i sine=duration=3.5 -c:a aac -muxdelay 0 -f mpegts"))
	longTerm := encodeCounter(t, 1, x265Options+":qp=10:bframes=0:open-gop=0:repeat-headers=1 -force_key_frames expr:1 -forced-idr 1")
	for index := range longTerm {
		var data []byte
		for _, unit := range avc.SplitUnits(longTerm[index].Data, avc.LengthSize) {
			data = avc.AppendUnits(data, enableLongTermReferences(t, unit))
		}
		require.NotEqual(t, longTerm[index].Data, data)
		longTerm[index].Data = data
	}
	for name, input := range map[string][]inputFrame{"B-frames": encodeCounter(t, 1, x265Options+":qp=10:b-adapt=0:bframes=3"), "long-term references": longTerm} {
		format := audio[0].format
		format.Video = input[0].format.Video
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			stream := startCounterStream(t, executable)
			for index, frame := range slices.Concat(input[:lastIndex+1], audio) {
				if stream.writeFrame(inputFrame{frame.Frame, format}, 0); index == 2*lastIndex {
					time.Sleep(stillDelay) // A pause must last for this long on the wall clock too.
				}
			}
			for len(stream.pictures) <= lastIndex {
				require.True(t, stream.readPicture(30*time.Second), "%d of %d pictures were output", len(stream.pictures), lastIndex+1)
			}
			for _, frame := range input[lastIndex+1:][:2*lastIndex] {
				frame.DecodeTime += (resumeIndex - lastIndex - 1) * 3000
				stream.writeFrame(inputFrame{frame.Frame, format}, 0)
			}
			for stream.getPictureIndex(stream.pictures[len(stream.pictures)-1]) < resumeIndex+lastIndex/2 {
				require.True(t, stream.readPicture(30*time.Second), "the video does not resume")
			}
			require.False(t, slices.ContainsFunc(stream.pictures, func(picture media.Frame) bool { return picture.FollowsLoss }))
			stream.checkPictures(stream.pictures, func(index int64) int64 { return min(index, lastIndex) + max(index-resumeIndex+1, 0) })
		})
	}
}
