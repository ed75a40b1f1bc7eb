package pacer

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/media"
)

const frameDuration = media.Timescale / DefaultFrameRate

// paceTimes adds pictures in presentation order, each with its time as its value.
func paceTimes(count int, getTime func(index int) float64) (frames []Frame[int64]) {
	var subject Pacer[int64]
	for index := range count {
		presentationTime := int64(math.Round(getTime(index)*1000)) * media.Timescale / 1000
		subject.AddPicture(presentationTime, presentationTime)
		frames = append(frames, subject.Advance(presentationTime)...)
	}
	return frames
}

func countOmissions(frames []Frame[int64]) (repetitionCount, decimatedCount int) {
	for _, frame := range frames {
		if decimatedCount += len(frame.Decimated); frame.IsRepetition {
			repetitionCount++
		}
	}
	return repetitionCount, decimatedCount
}

func TestEachPictureIsShownDecimatedOrLostAndFramesNeverStepBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var subject Pacer[int]
		var frames []Frame[int]
		var times []int64
		var clock int64
		for range rapid.IntRange(1, 200).Draw(t, "eventCount") {
			switch event := rapid.IntRange(0, 19).Draw(t, "event"); {
			case event == 0:
				frames = append(frames, subject.Interrupt(clock)...)
			case event == 1:
				times = append(times, clock-rapid.Int64Range(0, 90_000).Draw(t, "lateness"))
				subject.AddLatePicture(len(times)-1, times[len(times)-1])
			case event > 5:
				times = append(times, clock+rapid.Int64Range(-3000, 12_000).Draw(t, "offset"))
				subject.AddPicture(len(times)-1, times[len(times)-1])
			}
			clock += rapid.SampledFrom([]int64{0, 700, 1500, 3000, 3600, 3000, 3000, 50_000, 2_000_000}).Draw(t, "step")
			frames = append(frames, subject.Advance(clock)...)
		}
		// A last picture brings the report of every earlier one.
		frames, times = append(frames, subject.Interrupt(math.MaxInt64)...), append(times, clock+media.Timescale)
		subject.AddPicture(len(times)-1, clock+media.Timescale)
		frames = append(frames, subject.Interrupt(math.MaxInt64)...)

		var reported []int
		for index, frame := range frames {
			if reported = slices.Concat(reported, frame.Decimated, frame.Lost); !frame.IsRepetition {
				reported = append(reported, frame.Picture)
			}
			require.True(t, frame.FollowsLoss || len(frame.Lost) == 0)
			require.Less(t, times[frame.Picture], frame.Time+frame.Duration/2, "a picture is shown early")
			if index == 0 {
				continue
			}
			previous := frames[index-1]
			require.Equal(t, frame.IsRepetition, frame.Picture == previous.Picture)
			if frame.FollowsLoss {
				require.GreaterOrEqual(t, frame.Time, previous.Time+previous.Duration)
			} else {
				require.Equal(t, previous.Time+previous.Duration, frame.Time)
				require.GreaterOrEqual(t, times[frame.Picture], times[previous.Picture])
			}
		}
		slices.Sort(reported)
		require.Len(t, slices.Compact(slices.Clone(reported)), len(times))
		require.Len(t, reported, len(times))
	})
}

func TestJitterCausesNeitherRepetitionNorDecimation(t *testing.T) {
	for phase := range 10 {
		frames := paceTimes(300, func(index int) float64 {
			return float64(index)/30 + min(float64(index), 1)*(float64(phase)/300+0.005*math.Sin(float64(index)))
		})
		repetitionCount, decimatedCount := countOmissions(frames[30:])
		require.Zero(t, repetitionCount+decimatedCount, "phase %d", phase)
	}
}

func TestFrameRateGivesTheSourceAnEvenCadence(t *testing.T) {
	for sourceRate, expectedRate := range map[float64]int64{
		1: 30, 7.5: 30, 12.5: 25, 15: 30, 23.976: 24, 24: 24, 25: 25, 29.97: 30, 30: 30, 30.3: 30, 48: 24, 50: 25, 59.94: 30, 60: 30, 120: 30,
	} {
		frames := paceTimes(int(10*sourceRate), func(index int) float64 { return float64(index) / sourceRate })
		var schedule KeyframeSchedule
		for _, frame := range frames {
			require.Equal(t, frame.Time%media.Timescale == 0, schedule.AddFrame(frame.Time, frame.Duration, frame.FollowsLoss, false), "%v frames/s", sourceRate)
			if frame.Time >= media.Timescale {
				require.Equal(t, media.Timescale/expectedRate, frame.Duration, "%v frames/s", sourceRate)
			}
		}
	}
}

func TestPauseHoldsTheLastPictureEvenIfItsFrameWasTaken(t *testing.T) {
	var subject Pacer[string]
	for index, name := range []string{"first", "second", "last"} {
		subject.AddPicture(name, int64(index)*100)
	}
	require.Len(t, subject.Advance(200), 1)
	frames := subject.Advance(media.Timescale)
	require.Len(t, frames, 29)
	require.Equal(t, Frame[string]{Picture: "last", Time: frameDuration, Duration: frameDuration, Decimated: []string{"second"}}, frames[0])
	require.Equal(t, "last", frames[28].Picture)
}

func TestLatePicturesHaveOneMark(t *testing.T) {
	for _, expected := range []Frame[string]{{Picture: "resumed", Lost: []string{"late", "last"}}, {Picture: "last", Lost: []string{"late"}}} {
		var subject Pacer[string]
		subject.AddPicture("first", 0)
		frames := subject.Advance(2 * media.Timescale)
		subject.AddLatePicture("late", frameDuration)
		frames = append(frames, subject.Advance(2*media.Timescale+3*frameDuration)...)
		if subject.AddLatePicture("last", 2*frameDuration); expected.Picture == "resumed" {
			subject.AddPicture("resumed", 2*media.Timescale+9*frameDuration)
		}
		frames = slices.DeleteFunc(append(frames, subject.Advance(5*media.Timescale)...), func(frame Frame[string]) bool { return frame.IsRepetition && !frame.FollowsLoss })
		require.Len(t, frames, 2)
		expected.Time, expected.Duration, expected.FollowsLoss = frames[1].Time, frameDuration, true
		require.Equal(t, expected, frames[1])
	}
}

func TestStartInAPauseShowsThePictureOfThatTime(t *testing.T) {
	var subject Pacer[int]
	subject.StartAt(5 * media.Timescale)
	for index := range 3 {
		subject.AddPicture(index, int64(index)*frameDuration)
		require.Empty(t, subject.Advance(int64(index)*frameDuration))
	}
	require.Equal(t, []Frame[int]{{Picture: 2, Time: 5 * media.Timescale, Duration: frameDuration, Decimated: []int{0, 1}}}, subject.Advance(5*media.Timescale+frameDuration))
}

func TestNewEncoderKeepsSegmentsStartingWithKeyframes(t *testing.T) {
	for restartIndex, expected := range map[int64][]int64{10: {0, 10, 30, 60}, 20: {0, 20, 50}} {
		var schedule KeyframeSchedule
		var actual []int64
		for index := range int64(70) {
			if schedule.AddFrame(index*frameDuration, frameDuration, false, index == restartIndex) {
				actual = append(actual, index)
			}
		}
		require.Equal(t, expected, actual)
	}
}

func TestLongIntervalWithoutAPauseIsAHole(t *testing.T) {
	frames := paceTimes(2, func(index int) float64 { return 3600 * float64(index) })
	require.Len(t, frames, 2)
	require.Equal(t, Frame[int64]{Picture: 3600 * media.Timescale, Time: 3600 * media.Timescale, Duration: frameDuration, FollowsLoss: true}, frames[1])
}
