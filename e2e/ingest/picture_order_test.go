//go:build e2e

package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/ingest/classifier"
	"vaselka/internal/ingest/muxer"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

// readMovie returns the frames of each fragment.
func readMovie(t *testing.T, movie []byte) (_ media.Format, fragments [][]media.Frame) {
	reader, err := fmp4.NewReader(bytes.NewReader(movie))
	require.NoError(t, err)
	for frames, err := reader.ReadFrames(); err == nil; frames, err = reader.ReadFrames() {
		fragments = append(fragments, frames)
	}
	return reader.Format(), fragments
}

func convertToTime(ticks int64) time.Time {
	return time.Unix(1_800_000_000, 0).Add(media.TicksToDuration(ticks))
}

func getPresentationTime(frame media.Frame) int64 {
	return frame.DecodeTime + int64(frame.CompositionOffset)
}

func sortByPresentation(frames []media.Frame) {
	slices.SortFunc(frames, func(a, b media.Frame) int { return cmp.Compare(getPresentationTime(a), getPresentationTime(b)) })
}

// multiplexMovie passes a movie through a classifier and a muxer, which receive each frame at getArrivalTime, or never if that is
// negative. It returns the output's video.
func multiplexMovie(t *testing.T, movie []byte, getArrivalTime func(media.Frame) int64) (_ *media.Format, video []media.Frame, repairCause string) {
	format, fragments := readMovie(t, movie)
	input := slices.DeleteFunc(slices.Concat(fragments...), func(frame media.Frame) bool { return getArrivalTime(frame) < 0 && frame.DecodeTime >= 0 })
	slices.SortStableFunc(input, func(a, b media.Frame) int { return cmp.Compare(getArrivalTime(a), getArrivalTime(b)) })
	var first classifier.Classifier
	var second muxer.Muxer
	var now time.Time
	forwardOutputs := func() {
		for _, output := range first.TakeOutputs() {
			require.NoError(t, second.Add(output.Format, output.Frames, now))
		}
	}
	for _, frame := range input {
		now = convertToTime(getArrivalTime(frame))
		require.NoError(t, first.Add(&format, []media.Frame{frame}, now))
		forwardOutputs()
	}
	first.Flush()
	forwardOutputs()
	require.NoError(t, second.Flush())
	outputs := second.TakeOutputs()
	for _, output := range outputs[1:] {
		video = append(video, slices.DeleteFunc(output.Frames, func(frame media.Frame) bool { return frame.Track != 0 })...)
	}
	return outputs[0].Format, video, second.TakeRepair().Cause
}

// muxBFrames multiplexes a recording with two B-frames. It returns the source's presentation times of the output pictures, in their
// output's order.
func muxBFrames(t *testing.T, getArrivalTime func(media.Frame) int64) (presentationTimes []int64) {
	movie := harness.PipeThroughFFmpeg(t, "-v error -f lavfi -i testsrc2=size=128x72:rate=30 -f lavfi -i sine -t 5 -c:a aac"+
		" -c:v libx264 -bf 2 -b_strategy 0 -sc_threshold 0 -g 30 -movflags empty_moov+default_base_moof -frag_duration 100000 -f mp4 -", nil)
	_, fragments := readMovie(t, movie)
	sourceTimes := map[string]int64{}
	for _, frame := range slices.Concat(fragments...) {
		sourceTimes[string(frame.Data)] = getPresentationTime(frame)
	}
	_, pictures, _ := multiplexMovie(t, movie, getArrivalTime)
	sortByPresentation(pictures)
	for _, picture := range pictures {
		if sourceTime, isFromHost := sourceTimes[string(picture.Data)]; isFromHost {
			presentationTimes = append(presentationTimes, sourceTime)
		}
	}
	require.NotEmpty(t, presentationTimes)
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
	require.Len(t, times, 150)
}

func TestDisconnectionWithinAGroupOmitsNoPictureBeforeTheLast(t *testing.T) {
	t.Parallel()
	for arrivedCount := range int64(3) {
		times := muxBFrames(t, func(frame media.Frame) int64 {
			if frame.DecodeTime > betweenBFrames+3000*arrivedCount {
				return -1
			}
			return frame.DecodeTime
		})
		require.Len(t, times, int((times[len(times)-1]-times[0])/3000)+1)
	}
}

// ffmpeg's MP4 muxer moves a fragment's first picture to the start of a pause before it. The pauses fall on every position of a
// fragment and of a group.
func TestPicturesOfAnUploadWithPausesKeepTheirOrderAndTheirIntervals(t *testing.T) {
	t.Parallel()
	for _, encoder := range []string{"libx264 -b_strategy 0", "libx264", "libx265 -preset ultrafast -x265-params log-level=0:pools=1:keyint=45"} {
		for _, periodLength := range []int{23, 29, 40, 80} {
			t.Run(fmt.Sprint(encoder, " ", periodLength), func(t *testing.T) {
				const motionLength, periodCount = 19, 14
				movie := harness.PipeThroughFFmpeg(t, fmt.Sprintf(`-v error -f lavfi -i testsrc2=size=128x72:rate=30,select=lt(mod(n\,%d)\,%d) -f lavfi -i sine -t %f`+
					" -fps_mode passthrough -c:a aac -c:v %s -max_interleave_delta 0 -f nut -",
					periodLength, motionLength, float64(periodLength*periodCount)/30, encoder), nil)
				// Like a live upload, this muxer does not wait for the next picture.
				format, fragments := readMovie(t, harness.PipeThroughFFmpeg(t,
					"-v error -i - -c copy -max_interleave_delta 1 -movflags empty_moov+default_base_moof -frag_duration 200000 -f mp4 -", movie))
				var subject classifier.Classifier
				var arrivalTime int64
				for _, frames := range fragments {
					for _, frame := range frames {
						arrivalTime = max(arrivalTime, frame.DecodeTime)
					}
					require.NoError(t, subject.Add(&format, frames, convertToTime(arrivalTime)))
				}
				subject.Flush()
				var pictures []media.Frame
				for _, output := range subject.TakeOutputs() {
					pictures = append(pictures, slices.DeleteFunc(output.Frames, func(frame media.Frame) bool { return frame.Track != 0 || frame.IsPause })...)
				}
				require.Equal(t, motionLength*periodCount, len(pictures))
				sortByPresentation(pictures)
				for index, picture := range pictures {
					require.False(t, picture.IsLate || picture.FollowsLoss, "picture %d", index)
					trueTime, actualTime := int64(index/motionLength*periodLength+index%motionLength)*3000, getPresentationTime(picture)-getPresentationTime(pictures[0])
					// Nothing shows that the first picture after a pause was moved to that pause's start.
					if index%motionLength > 0 || actualTime != trueTime-int64(periodLength-motionLength)*3000 {
						require.InDelta(t, trueTime, actualTime, 500, "picture %d", index)
					}
				}
			})
		}
	}
}
