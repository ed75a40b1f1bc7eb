//go:build e2e

package transcoder_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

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

// requirePictureOfEachFrame requires that each frame shows the newest of the counter's pictures for which isPresent is true.
func requirePictureOfEachFrame(t *testing.T, outputs result, pictureCount int, isPresent func(index int) bool) {
	expected := listIndexes(pictureCount)
	for index := range expected {
		if !isPresent(index) {
			expected[index] = expected[index-1]
		}
	}
	actual := outputs.decodeCounter(t)
	require.Equal(t, expected, actual[:min(len(actual), pictureCount)])
	requireKeyframeEachSecond(t, outputs)
}

const longGroupOptions = " -c:v libx264 -qp 10 -x264-params open-gop=1:b-adapt=0:bframes=8:scenecut=0:keyint=40"

var codecOptions = map[string]string{
	"H.264": x264Options + " -qp 10", "H.264 with B-frames": " -c:v libx264 -b_strategy 0 -sc_threshold 0 -qp 10 -g 600",
	"H.265": x265Options + ":bframes=0:ref=3", "H.265 with B-frames": x265Options + ":b-adapt=0:bframes=3:keyint=600",
	"H.264 with 8 B-frames": longGroupOptions, "VP8": " -c:v libvpx -deadline realtime -b:v 1M -qmax 4 -error-resilient 1",
}

// The first pause is short, and the second lasts 5 s, over 300 pictures after the keyframe. The video ends just after that.
func TestPausesHoldTheHostsLastPictureAtOnce(t *testing.T) {
	t.Parallel()
	const pictureCount = 513
	isPresent := func(index int) bool { return (index < 42 || index > 60) && (index < 360 || index > 509) }
	for name, options := range codecOptions {
		input := addTone(t, encodeCounter(t, 30, pictureCount/30., `,select='not(between(n,42,60)+between(n,360,509))'`+options), pictureCount/30.)
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			requirePictureOfEachFrame(t, transcode(t, executable, input), pictureCount, isPresent)
		})
	}
}

// Nothing follows the last picture that could push it out of a decoder, and the transcoder gets at most maxHeldDuration of the pause before it outputs it.
func TestStoppedVideoHoldsTheHostsLastPictureAtOnce(t *testing.T) {
	t.Parallel()
	const videoCount, frameCount = 30, 120
	longTerm := encodeCounter(t, 30, 1, x265Options+":bframes=0:open-gop=0:repeat-headers=1 -force_key_frames expr:1 -forced-idr 1")
	for index := range longTerm {
		var data []byte
		for _, unit := range avc.SplitUnits(longTerm[index].Data, avc.LengthSize) {
			data = avc.AppendUnits(data, enableLongTermReferences(t, unit))
		}
		longTerm[index].Data = data
	}
	videos := map[string][]inputFrame{"H.265 with long-term references": longTerm}
	for name, options := range codecOptions {
		videos[name] = encodeCounter(t, 30, 1, options)
	}
	for _, name := range []string{"H.264", "H.264 with B-frames", "H.265 with B-frames"} {
		videos[name+" in frame threads"] = encodeCounter(t, 30, 1, ",scale=1920:1080:flags=neighbor"+codecOptions[name])
	}
	for name, video := range videos {
		input := addTone(t, video, frameCount/30.+0.2)
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			requirePictureOfEachFrame(t, transcode(t, executable, input), frameCount, func(index int) bool { return index < videoCount })
		})
	}
}

func TestVariableFrameRateLosesNoPicture(t *testing.T) {
	t.Parallel()
	const pictureCount = 149
	isPresent := func(index int) bool { return index*index%7 < 3 && index%29 < 19 }
	for name, options := range codecOptions {
		input := encodeCounter(t, 30, pictureCount/30., `,select='lt(mod(n*n,7),3)*lt(mod(n,29),19)'`+options)
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			requirePictureOfEachFrame(t, transcode(t, executable, input), pictureCount, isPresent)
		})
	}
}

func TestFrameRatesBecomeConstantWithAKeyframeEachSecond(t *testing.T) {
	t.Parallel()
	for _, frameRate := range []float64{1, 12.5, 24, 25, 29.97, 30.3, 50, 60} {
		input := encodeCounter(t, frameRate, max(5, 9/frameRate), codecOptions["H.264 with B-frames"])
		runWithEachFFmpeg(t, fmt.Sprint(frameRate), func(t *testing.T, executable string) {
			// The host's B-frames arrive up to two of its intervals after their time.
			outputs := transcodeWithOptions(t, transcodingOptions{executable: executable, maxOmittedDuration: int64(2 * media.Timescale / frameRate)}, input)
			requireContinuity(t, outputs)
			requireKeyframeEachSecond(t, outputs)
			pictures, indexes := outputs.listPictures(), outputs.decodeCounter(t)
			for position, index := range indexes {
				seconds := media.TicksToDuration(pictures[position].DecodeTime - pictures[0].DecodeTime).Seconds()
				require.InDelta(t, seconds-max(1/frameRate-1./30, 0)/2, float64(index)/frameRate, max(1/frameRate/2, 0.04)+0.01, "frame %d", position)
			}
			require.True(t, slices.IsSorted(indexes))
			require.Equal(t, len(input)-1, indexes[len(indexes)-1])
			if frameRate <= 30 {
				require.Equal(t, listIndexes(len(input)), slices.Compact(indexes))
			}
		})
	}
}

func TestStartInAPauseOutputsOnlyTheHeldPicture(t *testing.T) {
	t.Parallel()
	const startTime = 3 * media.Timescale
	input := addTone(t, encodeCounter(t, 30, 1, codecOptions["H.264 with B-frames"]), 5)
	runWithEachFFmpeg(t, "H.264", func(t *testing.T, executable string) {
		outputs := transcodeWithOptions(t, transcodingOptions{executable: executable, startTime: startTime}, input)
		requireContinuity(t, outputs)
		require.Equal(t, []int{29}, slices.Compact(outputs.decodeCounter(t)))
		require.InDelta(t, startTime, outputs.pictures[0].Frames[0].DecodeTime, 2*frameDuration)
		require.InDelta(t, startTime, outputs.audio[0].Frames[0].DecodeTime, 3*frameDuration)
	})
}
