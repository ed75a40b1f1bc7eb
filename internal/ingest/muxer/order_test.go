package muxer_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

// checkPictureOrder requires each track's stored pictures to be presented in the order of their capture, and a discontinuity
// between an omitted picture and the track's next keyframe. It returns the number of pictures that are not stored.
func checkPictureOrder(t *testing.T, messages []message) (_ *pipeline, omittedCount int) {
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	require.Zero(t, p.countGaps())
	stored, previous, hasOmission := p.readStoredFrames(), map[int]storedFrame{}, map[int]bool{}
	messages = editMessages(slices.Clone(messages), applyToAudio(removeMessage))
	slices.SortFunc(messages, func(a, b message) int { return cmp.Compare(a.captureTime, b.captureTime) })
	for _, m := range messages {
		frame, isStored := stored[readIdentity(m.Data)]
		if !isStored {
			omittedCount, hasOmission[m.Track] = omittedCount+1, true
			continue
		}
		if last, isFound := previous[m.Track]; isFound && last.record.DiscontinuityCount == frame.record.DiscontinuityCount {
			require.False(t, hasOmission[m.Track] && m.IsKeyframe, "pictures are missing before %s", readIdentity(m.Data))
			require.Greater(t, frame.DecodeTime+int64(frame.CompositionOffset), last.DecodeTime+int64(last.CompositionOffset), readIdentity(m.Data))
		} else {
			hasOmission[m.Track] = false
		}
		previous[m.Track] = frame
	}
	require.Equal(t, omittedCount > 0, p.lastRecord().DiscontinuityCount > 0)
	return p, omittedCount
}

// runAtEachPicture runs a test with a time before each of 9 pictures. They have every position in a group and in a part.
func runAtEachPicture(t *testing.T, name string, run func(t *testing.T, startSecond float64)) {
	for index := range 9 {
		t.Run(fmt.Sprint(name, "/", index), func(t *testing.T) { run(t, 4+(float64(index)-1.5)/30) })
	}
}

func buildPause(encoder bFrameEncoder, start, duration float64) []message {
	messages := buildMessages(len(encoder.bFrameCounts), int64(start+duration+4)*second)
	return encoder.encodeMessages(editMessages(messages, applyToVideo(applyBetween(start, start+duration, removeMessage))))
}

func TestLateBFramesKeepTheirOrderOrAreMarkedAsLost(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		encoder         bFrameEncoder
		maxOmittedCount int
	}{
		{bFrameEncoder{bFrameCounts: []int{3}, hasPyramid: true}, 0},
		{bFrameEncoder{bFrameCounts: []int{3}, isLive: true}, 3},
		{bFrameEncoder{bFrameCounts: []int{3}, isLive: true, hasPyramid: true}, 28},
		{bFrameEncoder{bFrameCounts: []int{16}, isLive: true}, 16},
		{bFrameEncoder{bFrameCounts: []int{0, 2}, isLive: true}, 2},
	} {
		runAtEachPicture(t, fmt.Sprint(test.encoder), func(t *testing.T, start float64) {
			_, omittedCount := checkPictureOrder(t, buildPause(test.encoder, start, 1.5))
			require.LessOrEqual(t, omittedCount, test.maxOmittedCount)
		})
	}
}

func TestStallWithinAGroupOfBFramesLosesNothing(t *testing.T) {
	t.Parallel()
	runAtEachPicture(t, "1.3 s", func(t *testing.T, start float64) {
		messages := editMessages(buildMessages(2, 7*second), stallUplink(start, 1.3, 3))
		_, omittedCount := checkPictureOrder(t, bFrameEncoder{bFrameCounts: []int{0, 8}, isLive: true}.encodeMessages(messages))
		require.Zero(t, omittedCount)
	})
}

func TestPicturesThatAreDecodedBeforeAPauseAndPresentedAfterItKeepTheirTimes(t *testing.T) {
	t.Parallel()
	for lookaheadCount, duration := range map[int]float64{0: 11.5, 40: 2.5} {
		runAtEachPicture(t, fmt.Sprint(lookaheadCount), func(t *testing.T, start float64) {
			messages := buildPause(bFrameEncoder{bFrameCounts: []int{3}, isLive: true, lookaheadCount: lookaheadCount}, start, duration)
			p, _ := checkPictureOrder(t, messages)
			stored := p.readStoredFrames()
			dateOffset := stored[fmt.Sprint(0, 0)].captureTime()
			for _, m := range messages {
				if frame, isStored := stored[readIdentity(m.Data)]; isStored && m.isVideo() && m.isBetween(start+duration, start+duration+0.5) {
					require.InDelta(t, m.captureTime+dateOffset, frame.captureTime(), 300*millisecond, readIdentity(m.Data))
				}
			}
		})
	}
}

func TestEveryRungResumesAfterAPause(t *testing.T) {
	t.Parallel()
	for _, duration := range []float64{0.35, 1.3} {
		runAtEachPicture(t, fmt.Sprint(duration), func(t *testing.T, start float64) {
			messages := buildPause(bFrameEncoder{bFrameCounts: []int{0, 0}}, start, duration)
			p, omittedCount := checkPictureOrder(t, editMessages(messages, sendAsFragments(second/5)))
			require.Zero(t, omittedCount)
			for _, record := range p.records {
				require.False(t, slices.ContainsFunc(record.Parts, func(part media.RungPart) bool { return part.Size == 0 }), record.Position)
			}
		})
	}
}

func TestJumpOfAnEncodersClockWithinAGroupOfBFramesLosesNothing(t *testing.T) {
	t.Parallel()
	for _, jump := range []int64{second / 2, 5 * second, 3600 * second} {
		runAtEachPicture(t, fmt.Sprint(jump), func(t *testing.T, start float64) {
			addJump := func(time int64) int64 { return time + jump*min(max(time-int64(start*second), 0), 1) }
			messages := bFrameEncoder{bFrameCounts: []int{3}, hasPyramid: true, isLive: true}.encodeMessages(buildMessages(1, 7*second))
			_, omittedCount := checkPictureOrder(t, editMessages(messages, func(m *message) {
				m.DecodeTime = addJump(m.DecodeTime)
				m.CompositionOffset = int32(addJump(m.captureTime) - m.DecodeTime)
			}))
			require.Zero(t, omittedCount)
		})
	}
}

func TestIrregularTimestampsWithBFramesLoseAndReorderNothing(t *testing.T) {
	t.Parallel()
	for name, getError := range map[string]func(elapsed int64) int64{
		"step back":    func(int64) int64 { return -190 * millisecond },
		"small step":   func(int64) int64 { return -50 * millisecond },
		"step forward": func(int64) int64 { return 190 * millisecond },
		"jitter":       func(elapsed int64) int64 { return (elapsed/frameDuration*elapsed%51 - 25) * millisecond },
		"repetition":   func(elapsed int64) int64 { return -elapsed * min(max(150*millisecond-elapsed, 0), 1) },
	} {
		runAtEachPicture(t, name, func(t *testing.T, start float64) {
			messages := bFrameEncoder{bFrameCounts: []int{3}, hasPyramid: true}.encodeMessages(buildMessages(1, 7*second))
			_, omittedCount := checkPictureOrder(t, editMessages(messages, applyToVideo(func(m *message) {
				if elapsed := m.DecodeTime - int64(start*second); elapsed >= 0 {
					m.DecodeTime += getError(elapsed)
				}
			})))
			require.Zero(t, omittedCount)
		})
	}
}

func TestAudioThatPrecedesItsVideoInEachBurstIsNoPause(t *testing.T) {
	t.Parallel()
	for _, duration := range []int64{second / 2, second} {
		messages := bFrameEncoder{bFrameCounts: []int{3}, hasPyramid: true}.encodeMessages(buildMessages(1, 7*second))
		_, omittedCount := checkPictureOrder(t, editMessages(messages, delayArrival(5*frameDuration), func(m *message) {
			m.arrivalTime = (m.arrivalTime/duration+1)*duration + m.arrivalTime%duration/100
		}, applyToVideo(delayArrival(10*millisecond))))
		require.Zero(t, omittedCount)
	}
}

// groupStartTime is the decode time of a P-frame that three B-frames follow.
const groupStartTime = 4*second + 3*frameDuration

func TestDelayAfterTheFirstPictureOfAGroupLosesNothing(t *testing.T) {
	t.Parallel()
	for _, delay := range []int64{second / 2, 3 * second} {
		messages := bFrameEncoder{bFrameCounts: []int{3}, hasPyramid: true}.encodeMessages(buildMessages(1, 10*second))
		_, omittedCount := checkPictureOrder(t, editMessages(messages, applyToVideo(func(m *message) {
			if m.DecodeTime > groupStartTime {
				m.arrivalTime = max(m.arrivalTime, groupStartTime+2*frameDuration+delay)
			}
		})))
		require.Zero(t, omittedCount)
	}
}

func TestPictureWhoseBFramesAreAllLostDoesNotPrecedeTheMark(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		apply   edit
		endTime int64
	}{"disconnection": {removeMessage, 7 * second}, "discard": {removeMessage, 5 * second}, "loss": {reportLoss, 5 * second}} {
		messages := bFrameEncoder{bFrameCounts: []int{3}, hasPyramid: true}.encodeMessages(buildMessages(1, 7*second))
		p, err := runPipeline(t, editMessages(messages, applyIf(func(m *message) bool {
			return m.isVideo() && m.DecodeTime > groupStartTime && m.captureTime < test.endTime
		}, test.apply)))
		require.NoError(t, err)
		stored := p.readStoredFrames()
		require.NotNil(t, stored[fmt.Sprint(0, 4*second+4*frameDuration)].record, name)
		require.Nil(t, stored[fmt.Sprint(0, 4*second+8*frameDuration)].Data, name)
		require.Equal(t, test.endTime < 7*second, p.lastRecord().DiscontinuityCount > 0, name)
	}
}

// checkDatesFrom requires the pictures that were captured in the 5 s from startSecond to be dated within P4's bound.
func checkDatesFrom(t *testing.T, messages []message, startSecond float64) {
	p, omittedCount := checkPictureOrder(t, messages)
	require.Zero(t, omittedCount)
	stored := p.readStoredFrames()
	dateOffset := stored[fmt.Sprint(0, 2*second)].captureTime() - 2*second
	for _, m := range messages {
		if identity := readIdentity(m.Data); m.isVideo() && m.isBetween(startSecond, startSecond+5) {
			require.InDelta(t, m.captureTime+dateOffset, stored[identity].captureTime(), second/2, identity)
		}
	}
}

func TestPauseIsNotOutputAgainWhileLatePicturesCatchUp(t *testing.T) {
	t.Parallel()
	messages := editMessages(buildMessages(1, 22*second), keepOneFramePer(second/2), applyToVideo(applyBetween(3.3, 15.3, removeMessage)))
	checkDatesFrom(t, bFrameEncoder{bFrameCounts: []int{2}, isLive: true}.encodeMessages(messages), 15.3)
}

func TestStepOfAnEncodersClockAtALowFrameRateKeepsDates(t *testing.T) {
	t.Parallel()
	addStep := func(time int64) int64 { return time + 5*second*min(max(time-4*second, 0), 1) }
	messages := bFrameEncoder{bFrameCounts: []int{2}, isLive: true}.encodeMessages(editMessages(buildMessages(1, 11*second), keepOneFramePer(second/2)))
	checkDatesFrom(t, editMessages(messages, func(m *message) {
		m.DecodeTime = addStep(m.DecodeTime)
		m.CompositionOffset = int32(addStep(m.captureTime) - m.DecodeTime)
	}), 2)
}

// ffmpeg's MP4 muxer gives the first picture after a pause of the decode times both of its times too early by the pause.
func TestEarlyFirstPictureOfAFragmentLosesNothing(t *testing.T) {
	t.Parallel()
	runAtEachPicture(t, "0.4 s", func(t *testing.T, start float64) {
		messages := buildPause(bFrameEncoder{bFrameCounts: []int{3}, hasPyramid: true}, start+0.5, 0.4)
		var nextTime int64 = second
		_, omittedCount := checkPictureOrder(t, editMessages(messages, sendAsFragments(second/5), applyToVideo(func(m *message) {
			pause := max(m.DecodeTime-nextTime, 0)
			nextTime = m.DecodeTime + frameDuration
			m.DecodeTime, m.Duration = m.DecodeTime-pause, m.Duration+uint32(pause)
		})))
		require.Zero(t, omittedCount)
	})
}

func TestPauseOfARecordingWithholdsNoPicture(t *testing.T) {
	t.Parallel()
	runAtEachPicture(t, "0.6 s", func(t *testing.T, start float64) {
		start += 0.1
		p, _ := checkPictureOrder(t, buildPause(bFrameEncoder{bFrameCounts: []int{3}, hasPyramid: true}, start, 0.6))
		for _, frame := range p.pictures {
			elapsed := frame.DecodeTime - int64(start*second)
			require.False(t, readIdentity(frame.Data) != "" && elapsed > 150*millisecond && elapsed < 550*millisecond, readIdentity(frame.Data))
		}
	})
}

func TestPictureBeforeADelayedKeyframeIsVisible(t *testing.T) {
	t.Parallel()
	messages := editMessages(buildMessages(1, 9*second), keepOneFramePer(second/3))
	p, _ := checkPictureOrder(t, bFrameEncoder{bFrameCounts: []int{3}}.encodeMessages(messages))
	getTime := func(frame media.Frame) int64 { return frame.DecodeTime + int64(frame.CompositionOffset) }
	slices.SortFunc(p.pictures, func(a, b media.Frame) int { return cmp.Compare(getTime(a), getTime(b)) })
	index := slices.IndexFunc(p.pictures, func(frame media.Frame) bool { return readIdentity(frame.Data) == fmt.Sprint(0, 6*second-second/3) })
	keyframeIndex := index + slices.IndexFunc(p.pictures[index:], func(frame media.Frame) bool { return frame.IsKeyframe })
	require.GreaterOrEqual(t, p.pictures[keyframeIndex].DecodeTime-getTime(p.pictures[index]), int64(100*millisecond))
}
