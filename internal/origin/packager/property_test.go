package packager_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/media"
)

func drawSettings(t *rapid.T) hostSettings {
	frameRate := rapid.SampledFrom([]float64{15, 20, 23.976, 24, 25, 29.97, 30, 48, 50, 59.94, 60}).Draw(t, "frameRate")
	return hostSettings{
		rungCount:        rapid.IntRange(1, 3).Draw(t, "rungCount"),
		hasAudio:         rapid.Bool().Draw(t, "hasAudio"),
		frameDuration:    media.Timescale / frameRate,
		keyframeInterval: int(math.Round(frameRate * rapid.SampledFrom([]float64{0.5, 1, 1.2, 2}).Draw(t, "keyframeSeconds"))),
		timestampUnit:    rapid.SampledFrom([]int64{1, 90}).Draw(t, "timestampUnit"),
		clockRate:        1,
	}
}

func drawDuration(t *rapid.T, limit time.Duration) time.Duration {
	return time.Duration(rapid.Int64Range(0, limit.Milliseconds()).Draw(t, "milliseconds")) * time.Millisecond
}

func TestTakeoverProducesIdenticalRecords(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		settings := drawSettings(t)
		reference, interrupted := newSimulator(t, settings), newSimulator(t, settings)
		for _, frameCount := range rapid.SliceOfN(rapid.IntRange(0, 50), 1, 8).Draw(t, "framesBetweenTakeovers") {
			for range frameCount {
				reference.step()
				interrupted.step()
			}
			interrupted.takeOver()
		}
		reference.runFor(time.Second)
		interrupted.runFor(time.Second)
		require.Equal(t, listRecords(reference.outputs), listRecords(interrupted.outputs))
		interrupted.checkInvariants()
		interrupted.checkNoLoss()
	})
}

func TestHostFaultsAreMarkedAndRecoveredFrom(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulator(t, drawSettings(t))
		s.runFor(time.Second)
		faults := []func(){
			func() { s.stallUplink(drawDuration(t, 5*time.Second)) },
			func() { s.pauseEncoder(drawDuration(t, 3*time.Second)) },
			func() { s.startSession(drawSettings(t)) },
			func() { s.timeShift += rapid.Int64Range(0, 500_000).Draw(t, "forwardJump") },
			// A small backward jump could hide the frames that a stopped rung omitted, which no packager can detect.
			func() { s.timeShift -= rapid.Int64Range(3_000_000, 4_000_000).Draw(t, "backwardJump") },
			func() { s.clockOffset += drawDuration(t, 20*time.Second) - 10*time.Second },
			func() { s.omitsKeyframes = !s.omitsKeyframes },
			func() { s.isAudioStopped = !s.isAudioStopped },
			func() { s.isRungStopped[rapid.IntRange(0, 2).Draw(t, "stoppedRung")] = true },
			func() { clear(s.isRungStopped[:]) },
			s.takeOver,
		}
		for range rapid.IntRange(1, 4).Draw(t, "faultCount") {
			faults[rapid.IntRange(0, len(faults)-1).Draw(t, "fault")]()
			s.runFor(drawDuration(t, 1500*time.Millisecond))
		}
		clear(s.isRungStopped[:])
		s.omitsKeyframes = false
		s.runFor(7 * time.Second)
		s.checkInvariants()
		s.checkLive()
	})
}

func TestAnyTimestampsArePackagedOnceOrCountedAsDropped(t *testing.T) {
	intervals := rapid.OneOf(rapid.Just[int64](3000), rapid.Int64Range(1, 200), rapid.Int64Range(1, 200_000))
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulator(t, drawSettings(t))
		frameCount := rapid.IntRange(1, 300).Draw(t, "frameCount")
		var decodeTime int64
		for index := range frameCount {
			interval := intervals.Draw(t, "interval")
			frame := media.Frame{DecodeTime: decodeTime, Duration: uint32(interval), IsKeyframe: rapid.IntRange(0, 5).Draw(t, "type") == 0}
			for frame.Track = range s.rungCount {
				s.writeFrame(frame, index, s.now)
			}
			s.deliverEntries()
			s.advanceTo(s.now.Add(min(media.TicksToDuration(interval), 80*time.Millisecond)))
			if decodeTime += interval; rapid.IntRange(0, 40).Draw(t, "irregularity") == 40 {
				decodeTime += rapid.Int64Range(-200_000, 200_000).Draw(t, "jump")
			}
		}
		s.packager.End(s.now)
		s.collectOutputs()

		isStored := map[frameIdentity]bool{}
		for outputIndex := range s.outputs {
			for rungIndex := range s.rungCount {
				video, _ := s.readPart(outputIndex, rungIndex)
				for _, frame := range video {
					require.False(t, isStored[frame.frameIdentity], "frame %+v is stored twice", frame)
					isStored[frame.frameIdentity] = true
				}
			}
		}
		require.Equal(t, frameCount*s.rungCount, len(isStored)+s.packager.Progress().DroppedFrameCount)
		require.LessOrEqual(t, s.countRecords(media.KindPart), frameCount)
	})
}

func TestFrameOfOneTickBeforeAKeyframeIsPackaged(t *testing.T) {
	settings := getDefaultSettings()
	settings.hasAudio = false
	s := newSimulator(t, settings)
	var decodeTime int64
	for index := range 60 {
		frame := media.Frame{DecodeTime: decodeTime, Duration: 3000, IsKeyframe: index%25 == 0}
		if index == 24 {
			frame.Duration = 1
		}
		for frame.Track = range s.rungCount {
			s.writeFrame(frame, index, s.now)
		}
		decodeTime += int64(frame.Duration)
	}
	s.deliverEntries()
	s.checkInvariants()
	s.checkNoLoss()
}
