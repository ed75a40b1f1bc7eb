//go:build e2e

package ingest

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/ingest/muxer"
	"vaselka/internal/ingest/normalizer"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

// muxBFrames passes a recording with two B-frames through the muxer, which receives each frame at getArrivalTime, or never
// if that is negative. It returns the source's presentation times of the output pictures, in their output's order.
func muxBFrames(t *testing.T, getArrivalTime func(media.Frame) int64) (presentationTimes []int64) {
	reader, err := fmp4.NewReader(bytes.NewReader(harness.PipeThroughFFmpeg(t, "-v error -f lavfi -i testsrc2=size=128x72:rate=30 -f lavfi -i sine -t 5 -c:a aac"+
		" -c:v libx264 -bf 2 -b_strategy 0 -sc_threshold 0 -g 30 -movflags empty_moov+default_base_moof -frag_duration 100000 -f mp4 -", nil)))
	require.NoError(t, err)
	var input []media.Frame
	for frames, err := reader.ReadFrames(); err == nil; frames, err = reader.ReadFrames() {
		input = append(input, frames...)
	}
	input = slices.DeleteFunc(input, func(frame media.Frame) bool { return getArrivalTime(frame) < 0 })
	slices.SortStableFunc(input, func(a, b media.Frame) int { return cmp.Compare(getArrivalTime(a), getArrivalTime(b)) })
	var first normalizer.Normalizer
	var second muxer.Muxer
	format, sourceTimes := reader.Format(), map[string]int64{}
	for _, frame := range input {
		sourceTimes[string(frame.Data)] = frame.DecodeTime + int64(frame.CompositionOffset)
		now := time.Unix(1_800_000_000, 0).Add(media.TicksToDuration(getArrivalTime(frame)))
		frames, err := first.Add(&format, []media.Frame{frame}, 0, now)
		require.NoError(t, cmp.Or(err, second.Add(format, frames, now)))
	}
	var pictures []media.Frame
	for _, output := range second.TakeOutputs() {
		for _, frame := range output.Frames {
			if _, isFromHost := sourceTimes[string(frame.Data)]; isFromHost && frame.Track == 0 {
				pictures = append(pictures, frame)
			}
		}
	}
	require.NotEmpty(t, pictures)
	slices.SortFunc(pictures, func(a, b media.Frame) int {
		return cmp.Compare(a.DecodeTime+int64(a.CompositionOffset), b.DecodeTime+int64(b.CompositionOffset))
	})
	for _, picture := range pictures {
		presentationTimes = append(presentationTimes, sourceTimes[string(picture.Data)])
	}
	return presentationTimes
}

// betweenBFrames is a decode time after a P-frame, and before its B-frames.
const betweenBFrames = 61*3000 + 1500

// The video stalls for 1 s, while audio continues.
func TestLateBFramesAreNotReordered(t *testing.T) {
	t.Parallel()
	times := muxBFrames(t, func(frame media.Frame) int64 {
		if frame.Track == 0 && frame.DecodeTime > betweenBFrames {
			return max(frame.DecodeTime, 3*media.Timescale)
		}
		return frame.DecodeTime
	})
	require.IsIncreasing(t, times)
}
