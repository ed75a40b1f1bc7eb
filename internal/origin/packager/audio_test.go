package packager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

// checkAudioCoverage checks that audio lacks no whole frame and reaches the newest part, and counts the silent frames.
func (s *simulator) checkAudioCoverage() (silentCount int) {
	var last packagedFrame
	for outputIndex := range s.outputs {
		_, audio := s.readPart(outputIndex, 0)
		for _, frame := range audio {
			if last.decodeTime != 0 {
				require.Less(s.t, frame.decodeTime-last.decodeTime, int64(2*audioFrameDuration))
			}
			if last = frame; frame.isSilence {
				silentCount++
			}
		}
	}
	record := s.lastRecord()
	require.InDelta(s.t, record.MediaTime+record.Duration, last.decodeTime, 2*audioFrameDuration)
	return silentCount
}

func TestMissingAudioBecomesSilence(t *testing.T) {
	for _, duration := range []time.Duration{300 * time.Millisecond, 5 * time.Second} {
		s := newSimulator(t, getDefaultSettings())
		s.runFor(2 * time.Second)
		s.isAudioStopped = true
		s.runFor(duration)
		if duration > time.Second {
			s.takeOver()
			s.runFor(time.Second)
			s.checkAudioCoverage()
			duration += time.Second
		}
		s.isAudioStopped = false
		s.runFor(2 * time.Second)
		s.checkInvariants()
		assert.InDelta(t, media.DurationToTicks(duration)/audioFrameDuration, s.checkAudioCoverage(), 4)
	}
}

func TestLateAudioIsKept(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.audioBurstSize = 36
	s.runFor(10 * time.Second)
	s.checkNoLoss()
}

func TestLateAudioResumesAfterSilence(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.audioBurstSize, s.isAudioStopped = 30, true
	s.runFor(3 * time.Second)
	s.isAudioStopped = false
	s.runFor(3 * time.Second)
	s.audioBurstSize = 1
	s.runFor(time.Second)
	s.checkInvariants()
	assert.InDelta(t, 3*media.Timescale/audioFrameDuration, s.checkAudioCoverage(), 12)
}

func TestLostAudioIsMarkedOnceAtTheNextKeyframeAndLosesNoVideo(t *testing.T) {
	for duration, expectedCount := range map[time.Duration]uint64{0: 0, time.Millisecond: 1, 100 * time.Millisecond: 1, time.Second: 1, 6 * time.Second: 1} {
		var runs [2]*simulator
		for index := range runs {
			s := newSimulator(t, getDefaultSettings())
			runFor := func(duration time.Duration) {
				for end := s.now.Add(duration); s.now.Before(end); {
					if s.step(); index > 0 {
						s.takeOver()
					}
				}
			}
			runFor(2300 * time.Millisecond)
			s.isAudioStopped = true
			runFor(duration)
			s.isAudioStopped = false
			runFor(1300 * time.Millisecond)
			require.Equal(t, expectedCount, s.lastRecord().DiscontinuityCount, duration)
			runFor(3 * time.Second)
			require.Equal(t, expectedCount, s.lastRecord().DiscontinuityCount, duration)
			s.checkInvariants()
			s.checkAudioCoverage()
			require.Zero(t, s.packager.Progress().DroppedFrameCount)
			runs[index] = s
		}
		for index, output := range runs[0].outputs {
			require.Equal(t, output.Record.DiscontinuityCount, runs[1].outputs[index].Record.DiscontinuityCount)
		}
	}
}

func TestAudioThatStartsLateIsNoLoss(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.isAudioStopped = true
	s.runFor(3 * time.Second)
	s.isAudioStopped = false
	s.runFor(3 * time.Second)
	require.Zero(t, s.lastRecord().DiscontinuityCount)
}
