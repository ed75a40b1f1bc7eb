package packager_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

func TestPartIsEmittedWithItsLastFrame(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	for frameCount := 1; frameCount <= 60; frameCount++ {
		s.step()
		require.Len(t, s.outputs, frameCount/6)
	}
	for index, output := range s.outputs {
		record := output.Record
		require.Equal(t, media.Position{Sequence: firstSequence + uint64(index/5), Part: index % 5}, record.Position)
		require.Equal(t, index%5 == 4, record.EndsSegment)
		require.Equal(t, index%5 == 0, record.Parts[2].IsIndependent)
		require.Equal(t, epoch.Add(time.Duration(index)*media.PartTarget), record.CaptureDate)
		require.EqualValues(t, partTargetTicks, record.Duration)
	}
	s.checkInvariants()
	s.checkNoLoss()
}

func TestListedDurationsOfOneSegment(t *testing.T) {
	for _, test := range []struct {
		name                 string
		frameDuration        float64
		keyframeInterval     int
		timestampUnit        int64
		expectedMilliseconds []int64
	}{
		{"15 frames/s", 6000, 15, 1, []int64{200, 200, 200, 200, 200}},
		{"24 frames/s", 3750, 24, 1, []int64{170, 170, 170, 198, 170, 121}},
		{"25 frames/s", 3600, 25, 1, []int64{200, 200, 200, 200, 200}},
		{"29.97 frames/s", 3003, 30, 1, []int64{170, 197, 170, 197, 170, 96}},
		{"30 frames/s in milliseconds", 3000, 30, 90, []int64{200, 200, 200, 200, 200}},
		{"59.94 frames/s", 1501.5, 60, 1, []int64{183, 183, 183, 183, 183, 83}},
		{"60 frames/s in milliseconds", 1500, 60, 90, []int64{200, 200, 200, 200, 200}},
		{"2 s keyframe interval", 3000, 60, 1, []int64{200, 200, 200, 200, 200, 200, 200, 200, 200, 200}},
	} {
		t.Run(test.name, func(t *testing.T) {
			settings := getDefaultSettings()
			settings.frameDuration, settings.keyframeInterval = test.frameDuration, test.keyframeInterval
			settings.timestampUnit = test.timestampUnit
			s := newSimulator(t, settings)
			for range test.keyframeInterval {
				s.step()
			}
			var milliseconds []int64
			for _, output := range s.outputs {
				milliseconds = append(milliseconds, media.TicksToDuration(output.Record.Duration).Milliseconds())
			}
			require.Equal(t, test.expectedMilliseconds, milliseconds)
			require.True(t, s.lastRecord().EndsSegment)
		})
	}
}

func TestEachKeyframeOfATranscodedSessionStartsASegment(t *testing.T) {
	settings := getDefaultSettings()
	settings.keyframeInterval = 60
	s := newSimulator(t, settings)
	s.runFor(2 * time.Second)
	settings.keyframeInterval, settings.isTranscoded = 30, true
	s.startSession(settings)
	s.runFor(5 * time.Second)
	s.checkInvariants()
	require.Equal(t, 2, s.lastRecord().TargetDuration)
	for _, output := range s.outputs {
		require.Equal(t, output.Record.Part == 0, output.Record.Parts[0].IsIndependent, "part %v", output.Record.Position)
	}
}

func TestStallOfOneSecondLosesNothing(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(2 * time.Second)
	s.stallUplink(time.Second)
	s.runFor(100 * time.Millisecond)
	s.checkNoLoss()
	s.checkLive()
}

func TestLongStallIsMarkedAndLatencyReturnsToNormal(t *testing.T) {
	for stall := 2 * time.Second; stall <= 10*time.Second; stall += 700 * time.Millisecond {
		s := newSimulator(t, getDefaultSettings())
		s.runFor(2500 * time.Millisecond)
		s.stallUplink(stall)
		s.runFor(time.Second)
		s.checkInvariants()
		s.checkLive()
		require.InDelta(t, stall.Seconds()-1, s.countRecords(media.KindGap), 0.7, "stall of %v", stall)
		require.EqualValues(t, 1, s.lastRecord().DiscontinuityCount)
		require.LessOrEqual(t, s.longestRecordInterval(), packager.LossTimeout)
		_, dateError := s.measureLastPart()
		require.InDelta(t, 0, dateError, float64(time.Millisecond))
	}
}

func TestSlowlyDrainingBacklogKeepsItsDates(t *testing.T) {
	settings := getDefaultSettings()
	settings.hasNoClock = true
	s := newSimulator(t, settings)
	s.runFor(2500 * time.Millisecond)
	s.isStalled = true
	s.runFor(4 * time.Second)
	// The uplink now carries twice the stream's rate, and the frames do not say how long they waited.
	for s.sentCount < len(s.unacknowledged) {
		firstEntry := s.nextEntry
		s.step()
		for range min(2*int(s.nextEntry-firstEntry), len(s.unacknowledged)-s.sentCount) {
			next := s.unacknowledged[s.sentCount]
			s.sentCount++
			require.NoError(t, s.packager.AddFrame(next.number, &next.frame, 0, s.now))
			if s.collectOutputs(); s.lastRecord().Kind == media.KindPart {
				_, dateError := s.measureLastPart()
				require.Less(t, dateError, media.PartTarget)
			}
		}
	}
	s.isStalled = false
	s.runFor(time.Second)
	s.checkInvariants()
	s.checkLive()
}

func TestPausedEncoderClockIsReanchoredWithinTwoSeconds(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(2500 * time.Millisecond)
	s.pauseEncoder(10 * time.Second)
	s.runFor(2 * time.Second)
	s.checkInvariants()
	s.checkLive()
	_, dateError := s.measureLastPart()
	require.InDelta(t, -10*time.Second, dateError, float64(10*time.Millisecond), "a paused clock looks like a queue, so the video looks older")
}

func TestAnchorsThatNeverCompleteAPartDoNotStopTheLog(t *testing.T) {
	settings := getDefaultSettings()
	settings.keyframeInterval = 1
	s := newSimulator(t, settings)
	s.runFor(time.Second)
	for range 300 {
		s.timeShift += 3000
		s.step()
	}
	s.checkInvariants()
	require.GreaterOrEqual(t, s.countRecords(media.KindGap), 5)
}

func TestTakeoverIsNotALoss(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(2 * time.Second)
	s.stallUplink(1200 * time.Millisecond)
	s.isStalled = true
	s.takeOver()
	s.stallUplink(1200 * time.Millisecond)
	s.runFor(time.Second)
	s.checkNoLoss()
}

func TestStoppedRungIsAbsentUntilItsNextKeyframe(t *testing.T) {
	for stoppedRung := range 3 {
		s := newSimulator(t, getDefaultSettings())
		s.runFor(1700 * time.Millisecond)
		s.isRungStopped[stoppedRung] = true
		s.runFor(2 * time.Second)
		for rung, part := range s.lastRecord().Parts {
			require.Equal(t, rung == stoppedRung, part.Size == 0)
		}
		s.isRungStopped[stoppedRung] = false
		s.runFor(time.Second)
		s.checkInvariants()
		s.checkLive()
		require.Zero(t, s.lastRecord().DiscontinuityCount)
		require.LessOrEqual(t, s.longestRecordInterval(), 510*time.Millisecond)
	}
}

func TestMissingKeyframeLosesNothing(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(1500 * time.Millisecond)
	s.omitsKeyframes = true
	s.runFor(time.Second)
	s.omitsKeyframes = false
	s.runFor(2 * time.Second)
	s.checkInvariants()
	s.checkNoLoss()
	for index, isIndependent := range []bool{true, true, false, true} {
		require.Equal(t, isIndependent, s.outputs[5*index].Record.Parts[0].IsIndependent, "segment %d", index)
	}
}

func TestCaptureDate(t *testing.T) {
	// An implausible clock is replaced by the arrival time less 300 ms, and the simulated uplink takes 200 ms.
	const estimateError = uplinkDelay - 300*time.Millisecond
	for _, test := range []struct {
		name          string
		change        func(*hostSettings)
		expectedError time.Duration
		tolerance     time.Duration
	}{
		{"correct clock", func(*hostSettings) {}, 0, time.Millisecond},
		{"clock 5 s ahead", func(h *hostSettings) { h.clockOffset = 5 * time.Second }, estimateError, time.Millisecond},
		{"clock 5 s behind", func(h *hostSettings) { h.clockOffset = -5 * time.Second }, estimateError, time.Millisecond},
		{"no clock", func(h *hostSettings) { h.hasNoClock = true }, estimateError, time.Millisecond},
		{"clock 1% fast", func(h *hostSettings) { h.clockRate = 1.01 }, estimateError, 20 * time.Millisecond},
		{"clock 0.19% slow", func(h *hostSettings) { h.clockRate = 0.9981 }, 0, 5 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			settings := getDefaultSettings()
			test.change(&settings)
			s := newSimulator(t, settings)
			s.runFor(3 * time.Minute)
			_, dateError := s.measureLastPart()
			require.InDelta(t, test.expectedError, dateError, float64(test.tolerance))
			require.Zero(t, s.lastRecord().DiscontinuityCount)
		})
	}
}

func TestDatesReturnFromTheFutureAfterMediaThatRanAhead(t *testing.T) {
	settings := getDefaultSettings()
	settings.hasNoClock, settings.clockRate = true, 20
	s := newSimulator(t, settings)
	s.runFor(time.Second)
	s.startSession(getDefaultSettings())
	s.runFor(time.Minute)
	s.checkInvariants()
	_, dateError := s.measureLastPart()
	require.InDelta(t, 0, dateError, float64(time.Millisecond))
}

func TestIdleTimeoutEndsTheTimelineAcrossATakeover(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	s.isStalled = true
	s.advanceTo(s.now.Add(10 * time.Second))
	s.takeOver()
	s.advanceTo(s.now.Add(packager.DefaultIdleTimeout))
	s.checkInvariants()
	require.Equal(t, int(packager.DefaultIdleTimeout.Seconds()), s.countRecords(media.KindGap))
	require.Equal(t, media.KindEnd, s.lastRecord().Kind)
	require.Equal(t, s.outputs[0].Record.InitSections, s.outputs[len(s.outputs)-2].Record.InitSections)
}

func TestEndPackagesTheRemainingFrames(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	for range 8 {
		s.step()
	}
	s.packager.End(s.now)
	s.collectOutputs()
	s.checkInvariants()
	video, _ := s.readPart(1, 2)
	require.Len(t, video, 2)
	require.True(t, s.packager.IsEnded())
}

func TestOversizedPartIsRefused(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	frame := media.Frame{Duration: 1000, IsKeyframe: true, Data: make([]byte, media.MaxFrameSize)}
	var err error
	for entry := uint64(0); entry < 10 && err == nil; entry++ {
		err = s.packager.AddFrame(entry, &frame, 0, s.now)
		frame.DecodeTime += int64(frame.Duration)
	}
	require.ErrorIs(t, err, packager.ErrBufferFull)
}

func TestUnknownStateVersionIsRefused(t *testing.T) {
	_, err := packager.New(packager.Config{Last: &media.Header{ResumeState: []byte{9}}}, epoch)
	require.ErrorContains(t, err, "format version 9")
}

// buildSecond returns one second of the five-rung ladder, in the order in which a host sends it.
func buildSecond() (format media.Format, frames []media.Frame, size int) {
	session := encoder.NewSession("benchmark", 1, epoch)
	for index := range session.KeyframeInterval {
		for rung := range encoder.RungCount {
			frames = append(frames, session.BuildFrame(rung, index))
			size += len(frames[len(frames)-1].Data)
		}
	}
	return session.Format(), frames, size
}

// retainedSecondCount makes both benchmarks write to memory that is not in a cache, as on an origin that keeps the
// windows of several channels.
const retainedSecondCount = 128

// BenchmarkPackageSecond measures one second of one channel.
func BenchmarkPackageSecond(b *testing.B) {
	format, frames, size := buildSecond()
	p, err := packager.New(packager.Config{}, epoch)
	require.NoError(b, err)
	require.NoError(b, p.StartSession(1, format, epoch))
	b.SetBytes(int64(size))
	b.ReportAllocs()
	var entry uint64
	var retained [retainedSecondCount][]packager.Output
	for second := 0; b.Loop(); second++ {
		for index := range frames {
			if err := p.AddFrame(entry, &frames[index], 0, epoch.Add(time.Duration(second)*time.Second)); err != nil {
				b.Fatal(err)
			}
			frames[index].DecodeTime += media.Timescale
			entry++
		}
		outputs := p.TakeOutputs()
		if retained[second%retainedSecondCount] = outputs; len(outputs) != 5 {
			b.Fatalf("one second produced %d records, expected 5", len(outputs))
		}
	}
}

// BenchmarkCopySecond is the roofline of BenchmarkPackageSecond: one copy and one checksum into reused memory.
func BenchmarkCopySecond(b *testing.B) {
	_, frames, size := buildSecond()
	retained := bytes.Repeat([]byte{1}, retainedSecondCount*size)
	b.SetBytes(int64(size))
	for second := 0; b.Loop(); second++ {
		buffer := retained[second%retainedSecondCount*size:][:0]
		for index := range frames {
			buffer = append(buffer, frames[index].Data...)
		}
		media.Checksum(buffer)
	}
}

func TestEndKeepsTheRungsOfTheLastRecord(t *testing.T) {
	settings := getDefaultSettings()
	s := newSimulator(t, settings)
	s.runFor(2 * time.Second)
	settings.rungCount = 1
	s.startSession(settings)
	s.packager.End(s.now)
	s.collectOutputs()
	require.Equal(t, media.KindEnd, s.lastRecord().Kind)
	require.Len(t, s.lastRecord().Ladder, 3)
}

func TestStoppedRungReturnsWhenEachRungSendsWholeParts(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	for firstIndex := 0; firstIndex < 150; firstIndex += 6 {
		for rung := range s.rungCount {
			isStopped := rung == 2 && firstIndex >= 42 && firstIndex < 102
			for index := firstIndex; index < firstIndex+6 && !isStopped; index++ {
				s.writeFrame(media.Frame{Track: rung, DecodeTime: int64(index) * 3000, Duration: 3000, IsKeyframe: index%30 == 0}, index, s.now)
			}
		}
		s.deliverEntries()
	}
	s.checkInvariants()
	require.Positive(t, s.lastRecord().Parts[2].Size)
}
