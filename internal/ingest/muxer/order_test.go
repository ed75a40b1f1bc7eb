package muxer_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
)

// checkMarks requires each track's stored pictures to be presented in the order of their capture, and a discontinuity or a gap of
// the track exactly where any are missing. It returns the number of pictures that are not stored.
func (p *pipeline) checkMarks(messages []message) (omittedCount int) {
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
			require.False(p.t, hasOmission[m.Track] && !p.hasGapBetween(last, frame), "pictures are missing before %s", readIdentity(m.Data))
			require.Greater(p.t, frame.DecodeTime+int64(frame.CompositionOffset), last.DecodeTime+int64(last.CompositionOffset), readIdentity(m.Data))
		}
		previous[m.Track], hasOmission[m.Track] = frame, false
	}
	return omittedCount
}

func (p *pipeline) hasGapBetween(first, last storedFrame) bool {
	startIndex, endIndex := slices.Index(p.records, first.record), slices.Index(p.records, last.record)
	return slices.ContainsFunc(p.records[min(startIndex, endIndex):endIndex], func(record *media.Record) bool { return record.Parts[last.Track].Size == 0 })
}

// checkPictureOrder is checkMarks for a stream that has no gap, and a discontinuity only if it loses pictures.
func checkPictureOrder(t *testing.T, messages []message) (_ *pipeline, omittedCount int) {
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	require.Zero(t, p.countGaps())
	omittedCount = p.checkMarks(messages)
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

var pausingEncoders = []bFrameEncoder{
	{bFrameCounts: []int{3}, hasPyramid: true},
	{bFrameCounts: []int{3}, isLive: true},
	{bFrameCounts: []int{3}, isLive: true, hasPyramid: true, lookaheadCount: 40},
	{bFrameCounts: []int{0}, isLive: true, lookaheadCount: 40},
	{bFrameCounts: []int{8}, isLive: true},
	{bFrameCounts: []int{0, 2}, isLive: true},
}

func TestShortStillLosesNothingAndLooksNoFresher(t *testing.T) {
	t.Parallel()
	for _, encoder := range pausingEncoders {
		for _, duration := range []float64{0.3, 0.8} {
			runAtEachPicture(t, fmt.Sprint(encoder, duration), func(t *testing.T, start float64) {
				messages := buildPause(encoder, start, duration)
				p, omittedCount := checkPictureOrder(t, messages)
				require.Zero(t, omittedCount)
				require.Empty(t, p.repairCause)
				// The clock takes a little of a queue for drift. Long groups leave no time to wait without a provisional pause.
				p.checkNoPictureLooksFresher(messages, map[bool]int64{false: 10 * millisecond, true: classifier.MaxOverlap}[encoder.bFrameCounts[0] == 8])
			})
		}
	}
}

// A constant frame rate would omit pictures that are closer together than the host sent them.
func TestProvisionalPauseCompressesNoPictureOfALookahead(t *testing.T) {
	t.Parallel()
	runAtEachPicture(t, "1.15 s", func(t *testing.T, start float64) {
		p, omittedCount := checkPictureOrder(t, buildPause(pausingEncoders[2], start, 1.15))
		require.Zero(t, omittedCount)
		var times []int64
		for _, frame := range p.classified {
			if frame.Track == 0 && !frame.IsPause {
				times = append(times, getPresentationTime(frame))
			}
		}
		slices.Sort(times)
		for index := range times[1:] {
			require.GreaterOrEqual(t, times[index+1]-times[index], int64(frameDuration))
		}
	})
}

// checkNoPictureLooksFresher compares the errors of the dates with that of the first picture.
func (p *pipeline) checkNoPictureLooksFresher(messages []message, tolerance int64) {
	stored := p.readStoredFrames()
	dateOffset := stored[fmt.Sprint(0, 0)].captureTime()
	for _, m := range messages {
		if frame, isStored := stored[readIdentity(m.Data)]; isStored && m.isVideo() {
			require.LessOrEqual(p.t, frame.captureTime(), m.captureTime+dateOffset+tolerance, "date of picture %s", readIdentity(m.Data))
		}
	}
}

func TestLongStillWithBFramesIsMarkedExactlyAndNamesItsCause(t *testing.T) {
	t.Parallel()
	for _, encoder := range pausingEncoders {
		for _, duration := range []float64{1.5, 2.5, 11.5} {
			runAtEachPicture(t, fmt.Sprint(encoder, duration), func(t *testing.T, start float64) {
				messages := buildPause(encoder, start, duration)
				p, err := runPipeline(t, messages)
				require.NoError(t, err)
				require.Equal(t, p.checkMarks(messages) > 0, p.repairCause != "", p.repairCause)
				p.checkNoPictureLooksFresher(messages, classifier.MaxOverlap)
				stored := p.readStoredFrames()
				for _, m := range messages {
					// The next keyframe is at most 1 s away.
					require.True(t, !m.isVideo() || !m.isBetween(start+duration+1.1, 1000) || stored[readIdentity(m.Data)].record != nil, readIdentity(m.Data))
				}
			})
		}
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
	for _, delay := range []int64{second / 2, second} {
		messages := bFrameEncoder{bFrameCounts: []int{3}, hasPyramid: true}.encodeMessages(buildMessages(1, 10*second))
		_, omittedCount := checkPictureOrder(t, editMessages(messages, applyToVideo(func(m *message) {
			if m.DecodeTime > groupStartTime {
				m.arrivalTime = max(m.arrivalTime, groupStartTime+2*frameDuration+delay)
			}
		})))
		require.Zero(t, omittedCount)
	}
}

func TestLongDelayAfterTheFirstPictureOfAGroupIsMarkedAndNamesItsCause(t *testing.T) {
	t.Parallel()
	messages := bFrameEncoder{bFrameCounts: []int{3}, hasPyramid: true}.encodeMessages(buildMessages(1, 10*second))
	messages = editMessages(messages, applyToVideo(func(m *message) {
		if m.DecodeTime > groupStartTime {
			m.arrivalTime = max(m.arrivalTime, groupStartTime+2*frameDuration+3*second)
		}
	}))
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	require.NotEmpty(t, p.repairCause)
	require.LessOrEqual(t, p.checkMarks(messages), 120, "count of omitted pictures: the delay, and the wait for a keyframe")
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

// checkClassifiedDates requires every picture from startSecond on to be on time, and dated within P4's bound.
func checkClassifiedDates(t *testing.T, messages []message, startSecond float64) {
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	pictures := p.checkClassifiedPictures(messages)
	getDate := func(frame media.Frame) int64 {
		return media.DurationToTicks(frame.CaptureTime.Sub(epoch)) + int64(frame.CompositionOffset)
	}
	dateOffset := getDate(pictures[fmt.Sprint(0, 2*second)]) - 2*second
	for _, m := range messages {
		if frame := pictures[readIdentity(m.Data)]; m.isVideo() && m.isBetween(startSecond, startSecond+5) {
			require.False(t, frame.IsLate, readIdentity(m.Data))
			require.InDelta(t, m.captureTime+dateOffset, getDate(frame), second/2, readIdentity(m.Data))
		}
	}
}

func TestPauseAtALowFrameRateIsCountedOnce(t *testing.T) {
	t.Parallel()
	messages := editMessages(buildMessages(1, 22*second), keepOneFramePer(second/2), applyToVideo(applyBetween(3.3, 15.3, removeMessage)))
	checkClassifiedDates(t, bFrameEncoder{bFrameCounts: []int{2}, isLive: true}.encodeMessages(messages), 15.3)
}

func TestStepOfAnEncodersClockAtALowFrameRateKeepsDates(t *testing.T) {
	t.Parallel()
	addStep := func(time int64) int64 { return time + 5*second*min(max(time-4*second, 0), 1) }
	messages := bFrameEncoder{bFrameCounts: []int{2}, isLive: true}.encodeMessages(editMessages(buildMessages(1, 11*second), keepOneFramePer(second/2)))
	checkClassifiedDates(t, editMessages(messages, func(m *message) {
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

func TestLossAnywhereInAGroupLeavesNoHoleBeforeItsMark(t *testing.T) {
	t.Parallel()
	for _, bFrameCounts := range [][]int{{3}, {2, 3}, {0, 7}} {
		for name, apply := range map[string]func(start float64) edit{
			"disconnection": func(start float64) edit { return applyIfArrivingBetween(start, 1000, removeMessage) },
			"loss":          func(start float64) edit { return applyToVideo(applyIfArrivingBetween(start, start+0.1, reportLoss)) },
			"stall": func(start float64) edit {
				return applyIfArrivingBetween(start, start+3, func(m *message) { m.arrivalTime = int64((start+3)*second) + m.arrivalTime/1000 })
			},
		} {
			runAtEachPicture(t, fmt.Sprint(bFrameCounts, name), func(t *testing.T, start float64) {
				sent := bFrameEncoder{bFrameCounts: bFrameCounts, hasPyramid: true}.encodeMessages(buildMessages(len(bFrameCounts), 9*second))
				p, err := runPipeline(t, editMessages(slices.Clone(sent), apply(start)))
				require.NoError(t, err)
				require.NotZero(t, p.checkMarks(sent))
			})
		}
	}
}

func applyIfArrivingBetween(start, end float64, apply edit) edit {
	return applyIf(func(m *message) bool {
		return m.arrivalTime >= int64(start*second) && m.arrivalTime < int64(end*second)
	}, apply)
}
