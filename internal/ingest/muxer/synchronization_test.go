package muxer_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// checkSynchronization checks that every frame from the given second on is stored, with its true date.
func checkSynchronization(t require.TestingT, messages []message, startSecond float64) *pipeline {
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	stored := p.readStoredFrames()
	for _, m := range messages {
		if identity := readIdentity(m.Data); m.isBetween(startSecond, startSecond+2) {
			require.NotNil(t, stored[identity].record, "frame %s is lost", identity)
			require.InDelta(t, m.captureTime, stored[identity].captureTime(), 70*millisecond, "date of frame %s", identity)
		}
	}
	return p
}

func TestDatesAndSynchronizationReturnAfterAnyDisturbance(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 120 {
		start, duration, speed := 4+2*random.Float64(), 0.05+4*random.Float64(), []float64{1.5, 3, 1e6}[random.IntN(3)]
		// A smaller shift is jitter, which the dates follow for a while.
		shift := int64((0.35+3*random.Float64())*second) * (1 - 2*random.Int64N(2))
		audioDelay := []int64{0, 150, -150, -800}[random.IntN(4)] * millisecond
		stall, glitch := stallUplink(start, duration, speed), applyBetween(start, start+duration, shiftTimestamp(shift))
		disturbances := []edit{
			stall, applyToVideo(stall), applyToAudio(stall), glitch, applyToVideo(glitch), applyToAudio(glitch),
			applyToVideo(applyBetween(start, start+duration, removeMessage)), applyToAudio(applyBetween(start, start+duration, removeMessage)),
		}
		t.Run(fmt.Sprintf("%d: %.2f s at speed %g, shift %d, audio delay %d", index, duration, speed, shift, audioDelay), func(t *testing.T) {
			edits := []edit{disturbances[index%len(disturbances)], applyToAudio(delayArrival(audioDelay))}
			checkSynchronization(t, editMessages(buildMessages(1, 24*second), edits...), 21)
		})
	}
}

// A WebRTC receiver holds audio while video waits for a keyframe, and then returns all of it at once.
func TestAudioThatWaitedForAKeyframeStaysSynchronized(t *testing.T) {
	for _, start := range []float64{0, 3.1, 4.5, 6.2} {
		for _, end := range []float64{4, 7, 8} {
			loseVideo := applyToVideo(reportLoss)
			if start == 0 {
				loseVideo = applyToVideo(removeMessage)
			}
			checkSynchronization(t, editMessages(buildMessages(1, 14*second), applyBetween(start, end, loseVideo),
				applyBetween(start, end, applyToAudio(func(m *message) { m.arrivalTime = int64(end * second) })),
				applyToAudio(delayArrival(1))), end+0.1)
		}
	}
}

func TestSmallForwardJumpInsertsNothing(t *testing.T) {
	for _, jump := range []int64{400 * millisecond, 1200 * millisecond} {
		for _, start := range []float64{6.35, 6.36} {
			p := checkSynchronization(t, editMessages(buildMessages(1, 10*second), applyFrom(start, shiftTimestamp(jump))), 6)
			require.Zero(t, p.skipPictureCount)
		}
	}
}

// ffmpeg 5 with -re sends the first frame after a hole at once, and waits after it.
func TestFrameThatIsSentBeforeAHoleIsNoJump(t *testing.T) {
	for _, end := range []float64{6.85, 6.86, 6.87} {
		messages := editMessages(buildMessages(1, 10*second), applyBetween(6.1, end, removeMessage))
		first := &messages[len(messages)-1]
		for index := range messages {
			if m := &messages[index]; m.isBetween(end, 10) && m.captureTime < first.captureTime {
				first = m
			}
		}
		first.arrivalTime = 6100 * millisecond
		checkSynchronization(t, messages, 6)
	}
}

// The picture's step is detected by another rule in the first 3 s than later.
func TestPictureThatIsSentBeforeALongPauseLosesNothing(t *testing.T) {
	for _, start := range []float64{0.2, 1.2, 4.2} {
		for _, fragmentDuration := range []int64{0, second / 5} {
			t.Run(fmt.Sprint(start, "/", fragmentDuration), func(t *testing.T) {
				messages := editMessages(buildMessages(1, 10*second), applyToVideo(applyBetween(start, start+4, removeMessage)),
					applyToVideo(applyBetween(start+4, start+4.01, delayArrival(-4*second))))
				if fragmentDuration > 0 {
					messages = editMessages(messages, sendAsFragments(fragmentDuration))
				}
				p, omittedCount := checkPictureOrder(t, messages)
				require.Zero(t, omittedCount)
				p.checkAudioIsComplete(messages, 10)
			})
		}
	}
}

// buildJumpBackAfterPause returns 12 s of messages, in which the last picture before a pause of 4 s has a timestamp that is 5 s too high.
func buildJumpBackAfterPause(rungCount int) []message {
	return editMessages(buildMessages(rungCount, 12*second), applyToVideo(applyBetween(4.21, 8.2, removeMessage)),
		applyToVideo(applyBetween(4.19, 4.21, shiftTimestamp(5*second))))
}

func TestJumpBackAfterAnEarlyPictureCountsItsWaitOnce(t *testing.T) {
	messages := buildJumpBackAfterPause(1)
	p, omittedCount := checkPictureOrder(t, messages)
	require.Zero(t, omittedCount)
	p.checkAudioIsComplete(messages, 12)
	require.Less(t, p.lastRecord().MediaTime-p.records[0].MediaTime, int64(12*second))
}

func TestKnownIssueJumpBackInALadderCountsAPauseTwice(t *testing.T) {
	p, err := runPipeline(t, buildJumpBackAfterPause(2))
	require.NoError(t, err)
	duration := p.lastRecord().MediaTime - p.records[0].MediaTime
	require.Greater(t, duration, int64(13*second), "MEDIA-603 has disappeared")
	t.Skipf("MEDIA-603: 12 s of input last %d ms", duration/millisecond)
}

func TestEarlyPictureLosesNoPictureIfAudioTimestampsAreAhead(t *testing.T) {
	messages := editMessages(buildMessages(1, 10*second), applyToVideo(applyBetween(0.14, 4.14, removeMessage)),
		applyBetween(0.5, 1.5, shiftTimestamp(595024)), applyBetween(0.12, 1.183, func(m *message) { m.DecodeTime = 489812 }))
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	require.Zero(t, p.checkMarks(messages))
	require.Zero(t, p.countGaps())
}

func TestDiscardIsMarkedIfAudioResumesBeforeTheKeyframe(t *testing.T) {
	for _, audioEnd := range []float64{3.97, 3.85} {
		messages := editMessages(buildMessages(1, 8*second), applyBetween(3.1, audioEnd, removeMessage), applyToVideo(applyBetween(3.1, 4, removeMessage)))
		p, err := runPipeline(t, messages)
		require.NoError(t, err)
		require.EqualValues(t, 1, p.checkDates(messages, millisecond)[fmt.Sprint(0, 4*second)].record.DiscontinuityCount)
		require.Zero(t, p.skipPictureCount)
	}
}

// The transcoder outputs the pictures of a fragment one by one, and then its audio.
func TestAudioOfEarlierPicturesIsNoPause(t *testing.T) {
	format := buildFormat(0, 1)
	format.KeyframeInterval = time.Second
	p := checkSynchronization(t, editMessages(buildMessages(1, 8*second), setFormat(format), func(m *message) {
		if m.arrivalTime = m.captureTime/second*second + second - 20*millisecond + m.captureTime%second/100; !m.isVideo() {
			m.arrivalTime += 10 * millisecond
		}
	}), 4)
	require.Zero(t, p.skipPictureCount)
}

func TestAudioIsSynchronizedSoonAfterAShortHole(t *testing.T) {
	checkSynchronization(t, editMessages(buildMessages(1, 8*second), applyToAudio(applyBetween(4, 4.18, removeMessage))), 4.23)
}

// An encoder stamps each capture buffer on its arrival, and counts samples within it.
func TestJitterThatAudioFramesShareLosesNothing(t *testing.T) {
	checkSynchronization(t, editMessages(buildMessages(1, 10*second), applyFrom(1, applyToAudio(func(m *message) {
		m.DecodeTime += []int64{-50, 0, 50}[m.captureTime/(6*audioFrameDuration)%3] * millisecond
	}))), 4)
}
