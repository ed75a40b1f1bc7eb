package packager_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

func TestDriftingClockKeepsDatesAndSourceDelayForFourHours(t *testing.T) {
	const frameRate, frameCountPerWriter = 10, 10 * 40 * 60
	// Each writer's wall clock differs from the first one's by its skew, as it does after a step.
	skews := []time.Duration{0, 0, -7 * time.Second, 30 * time.Millisecond, time.Minute, 0}
	for _, driftPPM := range []time.Duration{-1000, -200, 200, 1000} {
		t.Run(fmt.Sprintf("%d ppm", driftPPM), func(t *testing.T) {
			t.Parallel()
			settings, random := getDefaultSettings(), rand.New(rand.NewPCG(1, 2))
			settings.rungCount, settings.hasAudio = 1, false
			var p *packager.Packager
			var config packager.Config
			for index := range frameCountPerWriter * len(skews) {
				elapsed := time.Duration(index) * time.Second / frameRate
				captureTime, delay := epoch.Add(elapsed-elapsed/1e6*driftPPM), uplinkDelay+time.Duration(random.Int64N(int64(80*time.Millisecond)))
				now := captureTime.Add(delay + skews[index/frameCountPerWriter])
				if index%frameCountPerWriter == 0 {
					var err error
					p, err = packager.New(config, now)
					require.NoError(t, err)
				}
				if index == 0 {
					require.NoError(t, p.StartSession(1, settings.buildFormat(), now))
				}
				require.NoError(t, p.AddFrame(uint64(index), &media.Frame{
					DecodeTime: media.DurationToTicks(elapsed), Duration: media.Timescale / frameRate, IsKeyframe: index%frameRate == 0,
					CaptureTime: epoch.Add(elapsed), Data: []byte{1},
				}, 0, now))
				for _, output := range p.TakeOutputs() {
					config.Last = &output.Record.Header
					require.True(t, config.Last.IsSourceDelayMeasured)
					require.InDelta(t, delay, config.Last.SourceDelay, float64(100*time.Millisecond), "after %v", elapsed)
					require.WithinDuration(t, captureTime.Add(-time.Second/frameRate), config.Last.CaptureDate, 100*time.Millisecond)
					require.WithinDuration(t, captureTime.Add(delay), p.ConvertToDate(now), 100*time.Millisecond)
				}
			}
			require.Zero(t, config.Last.DiscontinuityCount)
		})
	}
}

func TestBacklogOfAPausedNodeIsSkippedToItsNewestKeyframes(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(2500 * time.Millisecond)
	s.isStalled = true
	for range 36 {
		s.packager.RestartLossTimeout(s.now)
		s.runFor(time.Second)
	}
	for index := range s.unacknowledged {
		s.unacknowledged[index].writeTime = s.now // The frames waited in a socket, which reports no age.
	}
	recordCount := len(s.outputs)
	s.isStalled = false
	s.step()
	s.checkInvariants()
	s.checkLive()
	require.EqualValues(t, 1, s.lastRecord().DiscontinuityCount)
	require.Less(t, len(s.outputs)-recordCount, 10)
}

func TestDatesOfAnIngestNodeAreCarriedUnchanged(t *testing.T) {
	settings, declared := getDefaultSettings(), media.SourceDelay{Duration: 8 * time.Second}
	settings.clockOffset = -time.Hour
	s := newSimulator(t, settings)
	for range 2 {
		s.packager.SetSourceDelay(declared, true)
		s.isStalled = false
		s.runFor(3 * time.Second)
		_, dateError := s.measureLastPart()
		require.Equal(t, settings.clockOffset, dateError)
		require.Equal(t, declared.Duration, s.lastRecord().SourceDelay)
		require.Equal(t, s.now.Add(settings.clockOffset+declared.Duration-uplinkDelay), s.packager.ConvertToDate(s.now))
		s.isStalled = true
		s.takeOver()
	}
}

func TestTransitFromAnIngestNodeIsNotTakenForClockSkew(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.clockOffset = -1600 * time.Millisecond
	s.packager.SetSourceDelay(media.SourceDelay{Duration: uplinkDelay}, true)
	s.runFor(time.Second)
	require.Equal(t, s.now, s.packager.ConvertToDate(s.now))
}

func TestFramesThatWaitedInASocketDoNotBackdateADeal(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour, time.Hour} {
		for _, pauseDuration := range []time.Duration{12 * time.Second, 25 * time.Second, 5 * time.Minute} {
			s := newSimulator(t, getDefaultSettings())
			s.clockOffset = skew
			s.packager.SetSourceDelay(media.SourceDelay{Duration: uplinkDelay}, true)
			s.runFor(3 * time.Second)
			s.now = s.now.Add(pauseDuration)
			for range 30 { // These frames report no age, and the host then leaves.
				s.step()
			}
			s.advanceTo(s.now.Add(15 * time.Second))
			requestDate := s.now.Add(skew)
			result, err := s.packager.AddCueCommand(packager.CueCommand{Cue: buildCue("deal")}, s.now)
			require.NoError(t, err)
			s.advanceTo(s.now.Add(2 * time.Second))
			require.NoError(t, result.Err)
			require.Equal(t, requestDate.Truncate(time.Millisecond), result.Cues[0].StartDate, "skew of %v, and pause of %v", skew, pauseDuration)
		}
	}
}

func TestLastingStepOfTheDatesIsTakenForClockSkew(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.packager.SetSourceDelay(media.SourceDelay{Duration: uplinkDelay}, true)
	s.runFor(3 * time.Second)
	s.clockOffset = -time.Minute // The ingest node's machine was suspended, and its monotonic clock has stood still.
	s.runFor(11 * time.Second)
	require.Equal(t, s.now.Add(s.clockOffset), s.packager.ConvertToDate(s.now))
}

func TestWriterWhoseClockIsAheadUsesTheDatesOfTheIngestNode(t *testing.T) {
	for _, skew := range []time.Duration{1500 * time.Millisecond, 8 * time.Second, time.Hour} {
		s := newSimulator(t, getDefaultSettings())
		s.clockOffset = -skew
		s.packager.RecordAcceptance(s.now.Add(-skew), 10*time.Millisecond, s.now)
		require.WithinDuration(t, s.now.Add(-skew), s.packager.ConvertToDate(s.now), 2*time.Second)
		s.packager.SetSourceDelay(media.SourceDelay{Duration: uplinkDelay}, true)
		s.runFor(5 * time.Second)
		require.WithinDuration(t, s.now.Add(-skew), s.packager.ConvertToDate(s.now), uplinkDelay)
	}
}
