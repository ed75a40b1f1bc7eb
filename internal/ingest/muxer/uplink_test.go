package muxer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/media"
)

// checkDates checks every stored picture's date.
func (p *pipeline) checkDates(messages []message, tolerance int64) map[string]storedFrame {
	stored := p.readStoredFrames()
	for _, m := range messages {
		if frame, isStored := stored[readIdentity(m.Data)]; isStored && m.isVideo() {
			require.InDelta(p.t, m.captureTime, frame.captureTime(), float64(tolerance), "date of frame %s", readIdentity(m.Data))
		}
	}
	return stored
}

func TestLateStreamsKeepTheirDatesAndTheirPicture(t *testing.T) {
	const startSecond = 5.3
	for name, test := range map[string]struct{ stallSeconds, speed float64 }{
		"92% of the bitrate":     {0, 0.92},
		"80% of the bitrate":     {0, 0.8},
		"20% of the bitrate":     {0, 0.2},
		"2 s more delay":         {2, 1},
		"4 s stall, then 110%":   {4, 1.1},
		"20 s stall, then 90%":   {20, 0.9},
		"45 s stall, then 1000%": {45, 10},
	} {
		t.Run(name, func(t *testing.T) {
			messages := editMessages(buildMessages(1, 100*second), stallUplink(startSecond, test.stallSeconds, test.speed))
			p, err := runPipeline(t, messages)
			require.NoError(t, err)
			stored := p.checkDates(messages, 150*millisecond)
			last := messages[len(messages)-1]
			require.InDelta(t, last.arrivalTime-last.captureTime, media.DurationToTicks(p.lastRecord().SourceDelay), 150*millisecond)
			resumptionTime := int64((startSecond + test.stallSeconds + 1.1) * second)
			for _, m := range messages {
				if test.stallSeconds == 0 || m.arrivalTime > resumptionTime {
					require.NotNil(t, stored[readIdentity(m.Data)].record, "frame %s is lost", readIdentity(m.Data))
				}
			}
			require.LessOrEqual(t, float64(p.countGaps()), test.stallSeconds)
		})
	}
}

func (p *pipeline) countGaps() (count int) {
	for _, record := range p.records {
		if record.Kind == media.KindGap {
			count++
		}
	}
	return count
}

func TestAnyUplinkKeepsDates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// The uplink needs transferTimes[n] ticks for second n of the stream, whose first and last seconds meet no queue.
		transferTimes := rapid.SliceOfN(rapid.Int64Range(0, 8*second), 20, 20).Draw(t, "transferTimes")
		stall := stallUplink(rapid.Float64Range(2, 12).Draw(t, "stallStart"), rapid.Float64Range(0, 20).Draw(t, "stallDuration"), 1000)
		transferTimes[0], transferTimes[19] = 0, 0
		var linkTime int64
		messages := editMessages(buildMessages(1, 20*second), applyToAudio(removeMessage), applyToVideo(stall), applyToVideo(func(m *message) {
			linkTime = max(linkTime, m.arrivalTime) + transferTimes[m.captureTime/second]*frameDuration/second
			m.arrivalTime = linkTime
		}))
		p, err := runPipeline(t, messages)
		require.NoError(t, err)
		p.checkDates(messages, 100*millisecond)
	})
}

func reportLoss(m *message) { m.Data, m.FollowsLoss = []byte{}, true }

func TestTransportLossIsMarkedAndNeverHeld(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		start := rapid.Float64Range(2, 4).Draw(t, "start")
		end, rungCount := start+rapid.Float64Range(0, 3).Draw(t, "duration"), rapid.IntRange(1, 2).Draw(t, "rungCount")
		loseMessage := []edit{removeMessage, applyToVideo(reportLoss)}[rapid.IntRange(0, 1).Draw(t, "keepsAudio")]
		var isReported [2]bool
		messages := editMessages(buildMessages(rungCount, 12*second), applyBetween(start, end, loseMessage),
			applyToVideo(applyFrom(end, func(m *message) { m.FollowsLoss, isReported[m.Track] = !isReported[m.Track], true })))
		p, err := runPipeline(t, messages)
		require.NoError(t, err)
		stored := p.checkDates(messages, media.DurationToTicks(40*time.Millisecond))
		require.Zero(t, p.skipPictureCount)
		keyframeTime := (int64(end*second) + second - 1) / second * second
		for _, m := range messages {
			switch frame, isStored := stored[readIdentity(m.Data)]; {
			case !m.isVideo():
			case m.captureTime >= keyframeTime:
				require.True(t, isStored, "frame %s is lost", readIdentity(m.Data))
				require.EqualValues(t, 1, frame.record.DiscontinuityCount)
			case m.captureTime >= int64(end*second):
				require.False(t, isStored, "frame %s lacks its references", readIdentity(m.Data))
			case isStored:
				require.Zero(t, frame.record.DiscontinuityCount)
			}
		}
	})
}

func TestEncoderThatDiscardsItsQueueCausesADiscontinuity(t *testing.T) {
	messages := editMessages(buildMessages(1, 8*second), applyBetween(3.2, 4, removeMessage))
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	require.Contains(t, p.checkDates(messages, millisecond), fmt.Sprint(0, 4*second))
	require.Zero(t, p.skipPictureCount)
	require.EqualValues(t, 1, p.lastRecord().DiscontinuityCount)
}

func TestStallThatWasHeldAsAPauseIsMarkedAndKeepsItsDates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		start, duration := rapid.Float64Range(7, 9).Draw(t, "start"), rapid.Float64Range(1.5, 6).Draw(t, "duration")
		speed, rungCount := rapid.SampledFrom([]float64{0.9, 1.1, 10}).Draw(t, "speed"), rapid.IntRange(1, 2).Draw(t, "rungCount")
		messages := editMessages(buildMessages(rungCount, 25*second), applyToAudio(removeMessage),
			applyBetween(3.2, 6.5, removeMessage), stallUplink(start, duration, speed))
		p, err := runPipeline(t, messages)
		require.NoError(t, err)
		stored := p.checkDates(messages, 150*millisecond)
		require.Greater(t, p.lastRecord().DiscontinuityCount, stored[fmt.Sprint(0, 3*second)].record.DiscontinuityCount)
		for _, m := range messages {
			if m.arrivalTime > int64((start+duration+2)*second) {
				require.Contains(t, stored, readIdentity(m.Data))
			}
		}
	})
}

func TestBacklogOfAHandshakeKeepsItsDates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		duration, speed := rapid.Float64Range(0, 3).Draw(t, "duration"), rapid.Float64Range(3, 100).Draw(t, "speed")
		messages := editMessages(buildMessages(1, 10*second), stallUplink(0, duration, speed))
		p, err := runPipeline(t, messages)
		require.NoError(t, err)
		require.Contains(t, p.checkDates(messages, 150*millisecond), fmt.Sprint(0, 0))
	})
}

func TestShortStallThatWasHeldAsAPauseLosesNothing(t *testing.T) {
	messages := editMessages(buildMessages(1, 14*second), applyToAudio(removeMessage), applyBetween(4, 6, removeMessage), stallUplink(10.1, 1.2, 100))
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	stored := p.readStoredFrames()
	for _, m := range messages {
		require.True(t, stored[readIdentity(m.Data)].record != nil || m.isBetween(0, 7), "frame %s is lost", readIdentity(m.Data))
	}
}

func TestStallOfAnyLengthAfterASilentPauseKeepsItsDates(t *testing.T) {
	for _, frameInterval := range []int64{frameDuration, 3 * frameDuration, 6 * frameDuration} {
		for duration := 0.3; duration < 2.5; duration += 0.1 {
			for _, speed := range []float64{1.2, 100} {
				t.Run(fmt.Sprintf("interval %d, %.1f s, speed %g", frameInterval, duration, speed), func(t *testing.T) {
					messages := editMessages(buildMessages(1, 22*second), applyToAudio(removeMessage), keepOneFramePer(frameInterval),
						applyBetween(4, 7, removeMessage), stallUplink(10.01, duration, speed))
					p, err := runPipeline(t, messages)
					require.NoError(t, err)
					stored := p.checkDates(messages, 250*millisecond)
					isMarked := p.lastRecord().DiscontinuityCount > stored[fmt.Sprint(0, 9*second)].record.DiscontinuityCount
					require.False(t, isMarked && duration < 1.35, "a short stall is a loss")
					for _, m := range messages {
						require.True(t, stored[readIdentity(m.Data)].record != nil || m.isBetween(0, 8) || isMarked, "frame %s is lost", readIdentity(m.Data))
					}
				})
			}
		}
	}
}

// TCP with a long round trip delivers one window, and then nothing until the next.
func TestLateKeyframeIsPublishedWhenItsBurstEnds(t *testing.T) {
	for _, burstSecond := range []float64{8.8, 9.1, 9.5} {
		messages := editMessages(buildMessages(1, 16*second), applyFrom(4.1, func(m *message) {
			if m.arrivalTime = int64(burstSecond*second) + m.captureTime/1000; m.captureTime >= 5.5*second {
				m.arrivalTime = max(m.arrivalTime+4*second, m.captureTime)
			}
		}))
		p, err := runPipeline(t, messages)
		require.NoError(t, err)
		listedTime := p.listedTimes[p.checkDates(messages, 150*millisecond)[fmt.Sprint(0, 5*second)].record]
		require.InDelta(t, burstSecond+0.1, listedTime.Sub(epoch).Seconds(), 0.06)
	}
}
