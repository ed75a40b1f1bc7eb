package transcoder

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
)

// simulatedProcess encodes a testHost's pictures in virtual time.
type simulatedProcess struct {
	testHost
	shedder                shedder
	load                   loadMeter
	busyUntil              time.Time
	nextIndex, outputIndex int
}

type simulationResult struct {
	encodedCount          int
	maxDelay, maxOwnDelay time.Duration
	maxDroppedShare       float64
}

// simulateBursts adds 600 pictures, of which burstCount arrive at once. It checks that exactly the omissions are marked.
func (p *simulatedProcess) simulateBursts(t *testing.T, burstCount int, pictureCost time.Duration) (result simulationResult) {
	for range 600 / burstCount {
		p.addPictures(burstCount, 0)
		for offset := range burstCount {
			p.pictures[len(p.pictures)-1-offset].arrivalTime, p.frames[len(p.frames)-1-offset].arrivalTime = p.now(), p.now()
		}
		nextArrivalTime := p.now().Add(time.Duration(burstCount) * nominalFrameDuration)
		for ; p.nextIndex < len(p.pictures) && p.busyUntil.Before(nextArrivalTime); p.nextIndex++ {
			picture, previousTime := p.pictures[p.nextIndex], p.videoOutputTime
			p.busyUntil = slices.MaxFunc([]time.Time{p.busyUntil, picture.arrivalTime}, time.Time.Compare)
			if !p.shedder.shouldEncode(&p.history, picture, p.busyUntil) {
				p.busyUntil = p.busyUntil.Add(pictureCost / 5)
				continue
			}
			p.busyUntil = p.busyUntil.Add(pictureCost)
			_, followsLoss := p.resolveVideo(picture.time)
			require.Equal(t, p.nextIndex > p.outputIndex+1, followsLoss)
			require.Equal(t, followsLoss, previousTime > 0 && picture.time-previousTime >= keyframeInterval, "a loss ends with a keyframe")
			delay := p.busyUntil.Sub(picture.arrivalTime)
			ownDelay := p.load.recordPicture(delay,
				time.Duration(picture.time-previousTime)*time.Millisecond, time.Duration(p.omittedDuration)*time.Millisecond, p.busyUntil)
			p.outputIndex, result = p.nextIndex, simulationResult{
				result.encodedCount + 1, max(result.maxDelay, delay), max(result.maxOwnDelay, ownDelay), max(result.maxDroppedShare, p.load.droppedShare),
			}
		}
	}
	return result
}

func TestProcessWithHalfOfItsCPUStaysLiveMarksItsLossesAndRecovers(t *testing.T) {
	var process simulatedProcess
	result := process.simulateBursts(t, 1, 2*nominalFrameDuration)
	require.Greater(t, result.encodedCount, 200)
	require.Less(t, result.maxDelay, 1200*time.Millisecond)
	require.Greater(t, result.maxOwnDelay, time.Second)
	require.Greater(t, result.maxDroppedShare, 0.5)
	process.simulateBursts(t, 1, nominalFrameDuration/2)
	require.Equal(t, 600, process.simulateBursts(t, 1, nominalFrameDuration/2).encodedCount)

	process.busyUntil = process.busyUntil.Add(1300 * time.Millisecond)
	require.Equal(t, 600, process.simulateBursts(t, 1, nominalFrameDuration/2).encodedCount, "after a stall")
}

func TestBurstOfTheHostLosesNothingAndIsNoLackOfCPU(t *testing.T) {
	for _, burstCount := range []int{30, 60, 200} {
		result := new(simulatedProcess).simulateBursts(t, burstCount, nominalFrameDuration/2)
		require.Equal(t, burstCount < 200, result.encodedCount == 600, "only a burst that takes over staleAge to encode is skipped")
		require.Less(t, result.maxOwnDelay, 300*time.Millisecond)
		require.Zero(t, result.maxDroppedShare)
	}
}

func TestRestartForAnotherCauseKeepsTheLadderOfASourceThatHasShrunk(t *testing.T) {
	var host testHost
	host.addPictures(1, 0)
	subject := New(Config{})
	subject.history, subject.history.sourceChangeTime = host.history, maxInterval
	larger := host.history.pictures.source
	larger.Width, larger.Height = 2*larger.Width, 2*larger.Height
	subject.startProcess(&placement{job: job{Source: larger}}, host.format)
	require.Len(t, subject.planJob().Rungs, 3)
	subject.history.decodeTime += refitDelay * ticksPerMillisecond
	require.Len(t, subject.planJob().Rungs, 1)
}

func TestRestartLongAfterAKeyframeContinuesOrStopsTheAudio(t *testing.T) {
	for seconds, canContinue := range map[int]bool{60: true, 400: false} {
		subject, session := New(Config{}), encoder.NewSession("shop", 1, startTime)
		input, format := &subject.history, session.Format()
		format.AudioConfig = []byte{0x11, 0x90}
		require.NoError(t, input.declare(&format))
		addAudio := func() (isOutput bool) {
			_, isOutput = input.resolveAudio(input.add(&format, &media.Frame{Track: media.AudioTrack, Data: []byte{1}}, startTime).time)
			return isOutput
		}
		frames := []media.Frame{session.BuildFrame(0, 0), session.BuildFrame(0, 1)}
		for index := range 30 * seconds {
			frame := frames[min(index, 1)]
			frame.DecodeTime = int64(index) * frameTicks
			input.resolveVideo(input.add(&format, &frame, startTime).time)
			require.True(t, addAudio())
		}
		subject.startProcess(&placement{}, input.format)
		require.Equal(t, canContinue, input.countPictures() == 30*seconds)
		require.Equal(t, canContinue, addAudio(), "audio without pictures would be published as a still scene")
	}
}

func TestInputOfAProcessIsBoundedBySize(t *testing.T) {
	subject := New(Config{})
	started, frame := subject.startProcess(&placement{}, inputFormat{}), &inputFrame{isAudio: true, data: make([]byte, 128<<10)}
	for range 1000 {
		started.addFrame(frame)
	}
	require.ErrorIs(t, context.Cause(started.ctx), errBehind)
	require.LessOrEqual(t, len(started.input)*len(frame.data), 2*maxHistorySize)
}

func TestOutputContinuesAfterTheTimestampsOfFLVWrap(t *testing.T) {
	const wrapTime = 1 << 31
	var host testHost
	host.decodeTime = (wrapTime - 100) * ticksPerMillisecond
	host.addPictures(10, 0)
	subject := New(Config{})
	subject.history, subject.outputs = host.history, make(chan Output, 10)
	started := subject.startProcess(&placement{job: job{Rungs: make([]rung, 1)}}, host.format)
	for _, picture := range host.pictures {
		newCollector(started).addVideo(0, packet{time: picture.time % wrapTime})
	}
	require.Len(t, subject.outputs, 10)
}

func TestAudioThatOvertakesItsPicturesWaitsForThem(t *testing.T) {
	var host testHost
	format := media.Format{AudioConfig: []byte{0x11, 0x90}}
	require.NoError(t, host.declare(&format))
	host.addPictures(30, 0)
	subject := New(Config{})
	subject.history, subject.outputs = host.history, make(chan Output, 100)
	outputs := newCollector(subject.startProcess(&placement{job: job{Rungs: make([]rung, 1)}}, host.format))
	outputAudio := func(firstIndex, endIndex int64) {
		for index := firstIndex; index < endIndex; index++ {
			frame := media.Frame{Track: media.AudioTrack, DecodeTime: index * 1920, Data: []byte{1}}
			outputs.addAudio(packet{time: subject.history.add(&format, &frame, startTime).time})
		}
	}
	outputs.addVideo(0, packet{time: host.pictures[0].time})
	outputAudio(0, 40)
	require.Len(t, subject.outputs, 1+10)
	outputs.addVideo(0, packet{time: host.pictures[1].time})
	require.Len(t, subject.outputs, 2+11)
	outputAudio(40, 60)
	require.Len(t, subject.outputs, 2+60, "the video has paused")
}
