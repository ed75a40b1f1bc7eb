package receiver

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func runSeeds(t *testing.T, seedCount uint64, run func(*testing.T, *simulation)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { run(t, newSimulation(t, seed)) })
	}
}

func countLosses(pictures []receivedFrame) int {
	return len(slices.DeleteFunc(slices.Clone(pictures), func(picture receivedFrame) bool { return !picture.FollowsLoss }))
}

func TestRandomLossIsRepairedWithoutDuplicates(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, s *simulation) {
		s.runFor(time.Second)
		s.lossRate = 0.03
		s.runFor(20 * time.Second)
		statistics := s.receiver.TakeStatistics()
		assert.Zero(t, countLosses(s.pictures))
		assert.Zero(t, statistics.KeyframeRequestCount)
		assert.Greater(t, statistics.RepairedPacketCount, 30)
		assert.LessOrEqual(t, s.retransmitCount, s.lostCount)
		assert.Greater(t, len(s.pictures), 515)
	})
}

func TestQueueDoesNotMultiplyRequests(t *testing.T) {
	s := newSimulation(t, 0)
	s.runFor(2 * time.Second)
	s.uplinkDelay, s.lossRate = time.Second, 0.005
	s.runFor(10 * time.Second)
	assert.Positive(t, s.retransmitCount)
	assert.LessOrEqual(t, s.retransmitCount, s.lostCount)
	assert.Zero(t, s.receiver.TakeStatistics().KeyframeRequestCount)
}

func TestUnrepairedLossResumesAtRequestedKeyframe(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, s *simulation) {
		s.runFor(2 * time.Second)
		s.lossRate, s.ignoresNACK = 1, true
		s.runFor(100 * time.Millisecond)
		s.lossRate = 0
		s.runFor(200 * time.Millisecond)
		lastPicture, lastAudio := s.pictures[len(s.pictures)-1], s.audioFrames[len(s.audioFrames)-1]
		assert.LessOrEqual(t, lastAudio.DecodeTime, lastPicture.DecodeTime, "audio alone would look like a still scene")

		s.runFor(repairTimeout + 150*time.Millisecond)
		assert.Equal(t, 1, countLosses(s.pictures))
		s.runFor(2 * time.Second)
		assert.Equal(t, 1, s.receiver.TakeStatistics().KeyframeRequestCount)
	})
}

func TestLostFirstKeyframeIsRequested(t *testing.T) {
	s := newSimulation(t, 1)
	s.lossRate = 1
	s.runFor(50 * time.Millisecond)
	s.lossRate = 0
	s.runFor(300 * time.Millisecond)
	assert.NotEmpty(t, s.pictures)
}

func TestRequestedKeyframeLosesNothing(t *testing.T) {
	s := newSimulation(t, 0)
	s.runFor(time.Second)
	pictureCount := len(s.pictures)
	s.receiver.RequestKeyframe()
	s.runFor(2 * time.Second)
	assert.True(t, slices.ContainsFunc(s.pictures[pictureCount:], func(picture receivedFrame) bool { return picture.IsKeyframe }))
	assert.Zero(t, countLosses(s.pictures))
	assert.Equal(t, 1, s.receiver.TakeStatistics().KeyframeRequestCount)
}

// The simulation itself checks each picture's bytes, order, timestamp and loss mark.
func TestVideoRecoversFromAnyLink(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, s *simulation) {
		for range 15 {
			s.lossRate = []float64{0, 0.05, 0.4, 1}[s.random.IntN(4)]
			s.uplinkDelay = time.Duration(1+s.random.IntN(1000)) * time.Millisecond
			s.jitter, s.ignoresNACK = time.Duration(s.random.IntN(200))*time.Millisecond, s.random.IntN(3) == 0
			s.runFor(time.Duration(s.random.IntN(2000)) * time.Millisecond)
		}
		s.lossRate, s.uplinkDelay, s.jitter = 0, 25*time.Millisecond, 0
		s.runFor(4 * time.Second)
		assert.Less(t, s.now-s.pictures[len(s.pictures)-1].trueCaptureTime, 100*time.Millisecond)
		assert.Less(t, s.now-s.audioFrames[len(s.audioFrames)-1].trueCaptureTime, 150*time.Millisecond)
		assert.True(t, slices.IsSortedFunc(s.audioFrames, func(first, second receivedFrame) int { return int(first.DecodeTime - second.DecodeTime) }))
	})
}

func TestOutageLongerThanTheBufferIsOneLoss(t *testing.T) {
	s := newSimulation(t, 0)
	for _, s.lossRate = range []float64{0, 1, 0} {
		s.runFor(time.Duration(2+60*s.lossRate) * time.Second)
	}
	assert.Equal(t, 1, countLosses(s.pictures))
	assert.Greater(t, s.receiver.TakeStatistics().LostPacketCount, maxSlotCount)
}

func TestLongOutageIsNotRepaired(t *testing.T) {
	s := newSimulation(t, 0)
	for _, s.lossRate = range []float64{0, 1} {
		s.runFor(3 * time.Second)
	}
	s.lossRate = 0
	s.runFor(200 * time.Millisecond)
	assert.Equal(t, 1, countLosses(s.pictures))
	assert.Zero(t, s.retransmitCount)
}

func TestCaptureTimeIgnoresQueuesAndClockSteps(t *testing.T) {
	s := newSimulation(t, 0)
	s.encoderDelay = 120 * time.Millisecond
	s.runFor(2 * time.Second)
	assert.Less(t, s.measureDateError().Abs(), 2*time.Millisecond)

	s.uplinkDelay = 2 * time.Second
	s.runFor(time.Minute)
	assert.Less(t, s.measureDateError().Abs(), 10*time.Millisecond)

	s.uplinkDelay = 25 * time.Millisecond
	s.runFor(5 * time.Second)
	for _, step := range []time.Duration{time.Minute, -time.Hour} {
		s.clockOffset += step
		s.runFor(2 * time.Second)
		assert.Less(t, s.measureDateError().Abs(), 2*time.Millisecond, "step of %v", step)
	}
}

func TestFirstPicturesHaveCaptureTimes(t *testing.T) {
	for _, queueDelay := range []time.Duration{0, 300 * time.Millisecond} {
		s := newSimulation(t, 0)
		s.runFor(time.Millisecond)
		s.uplinkDelay += queueDelay
		s.runFor(queueDelay + 150*time.Millisecond)
		require.NotEmpty(t, s.pictures)
		for _, picture := range s.pictures {
			assert.WithinDuration(t, simulationStart.Add(picture.trueCaptureTime), picture.CaptureTime, 2*time.Millisecond)
		}
	}
}

func TestFirstPicturesDoNotWaitForAPeriodicReport(t *testing.T) {
	s := newSimulation(t, 0)
	s.ignoresReportRequests = true
	s.runFor(600 * time.Millisecond)
	require.NotEmpty(t, s.pictures)
	assert.Zero(t, s.pictures[0].CaptureTime)
}

func TestSenderReportsSynchronizeAudio(t *testing.T) {
	s := newSimulation(t, 0)
	s.encoderDelay = 200 * time.Millisecond
	s.runFor(3 * time.Second)
	picture, audio := s.pictures[len(s.pictures)-1], s.audioFrames[len(s.audioFrames)-1]
	assert.InDelta(t, picture.trueCaptureTime-audio.trueCaptureTime, media.TicksToDuration(picture.DecodeTime-audio.DecodeTime), float64(time.Millisecond))
}

// Chromium's audio timestamps stand still while the track has no source.
func TestAudioIsSynchronizedSoonAfterEachInterruptionOfTheMicrophone(t *testing.T) {
	s := newSimulation(t, 0)
	for _, seconds := range []uint32{5, 1, 60, 2, 1} {
		s.runFor(3 * time.Second)
		s.isMicrophoneStopped = true
		s.runFor(time.Duration(seconds) * time.Second)
		s.isMicrophoneStopped, s.audio.firstTimestamp = false, s.audio.firstTimestamp-seconds*opusClockRate
		s.runFor(300 * time.Millisecond)
		picture, audio := s.pictures[len(s.pictures)-1], s.audioFrames[len(s.audioFrames)-1]
		require.Less(t, s.now-audio.trueCaptureTime, 100*time.Millisecond)
		require.InDelta(t, picture.trueCaptureTime-audio.trueCaptureTime, media.TicksToDuration(picture.DecodeTime-audio.DecodeTime), float64(time.Millisecond), seconds)
	}
}

func TestAudioContinuesWhileOnlyOneTrackReportsAClockStep(t *testing.T) {
	s := newSimulation(t, 0)
	s.runFor(2 * time.Second)
	s.clockOffset -= time.Minute
	s.sendReport(&s.video)
	s.runFor(2 * time.Second)
	assert.Greater(t, len(s.audioFrames), 190)
}

func buildVideoPacket(sequenceNumber uint16, timestamp uint32, payload ...byte) []byte {
	packet := rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: 96, Marker: true, SequenceNumber: sequenceNumber, Timestamp: timestamp}, Payload: payload}
	_ = packet.SetExtension(videoConfig.TransportSequenceID, binary.BigEndian.AppendUint16(nil, sequenceNumber))
	data, _ := packet.Marshal()
	return data
}

// aggregatedKeyframe is a STAP-A packet with an SPS and an IDR slice.
var aggregatedKeyframe = []byte{24, 0, 2, 0x67, 1, 0, 2, 0x65, 0x80}

func TestBFramesAreRefused(t *testing.T) {
	receiver := New(Config{Video: videoConfig}, simulationStart)
	receiver.AddRTP(buildVideoPacket(1, 0, aggregatedKeyframe...), simulationStart)
	for index := uint16(2); index < 30; index++ {
		receiver.AddRTP(buildVideoPacket(index, 3000*uint32(index^1), 0x41, 1), simulationStart)
	}
	_, err := receiver.TakeFrames()
	assert.ErrorContains(t, err, "B-frames")
}

func TestOnlyBrowsersAreAskedForSenderReports(t *testing.T) {
	receiver := New(Config{Video: videoConfig}, simulationStart)
	receiver.AddRTP(buildVideoPacket(1, 0, aggregatedKeyframe...), simulationStart)
	for _, packet := range slices.Concat(receiver.Tick(simulationStart)...) {
		assert.IsNotType(t, new(rtcp.RapidResynchronizationRequest), packet)
	}
	frames, _ := receiver.TakeFrames()
	assert.Len(t, frames, 1)
}

// GStreamer repeats the parameter sets before each slice of a keyframe.
func TestVideoResumesOnlyAtTheFirstSliceOfAKeyframe(t *testing.T) {
	secondSlice := []byte{24, 0, 2, 0x67, 1, 0, 2, 0x65, 0x40}
	receiver := New(Config{Video: videoConfig}, simulationStart)
	var frames []media.Frame
	for index, packets := range [][][]byte{
		{buildVideoPacket(1, 0, aggregatedKeyframe...), buildVideoPacket(2, 0, secondSlice...)},
		{buildVideoPacket(4, 3000, secondSlice...)},
		{buildVideoPacket(6, 6000, aggregatedKeyframe...), buildVideoPacket(7, 6000, secondSlice...)},
	} {
		now := simulationStart.Add(time.Duration(index) * 2 * time.Second)
		if len(packets) > 1 {
			packets[0][1] &^= 0x80 // Only a picture's last packet has the marker bit.
		}
		for _, packet := range packets {
			receiver.AddRTP(packet, now)
		}
		receiver.video.checkRepair(now.Sub(simulationStart)+repairTimeout, 0)
		receiver.Tick(now.Add(repairTimeout))
		released, _ := receiver.TakeFrames()
		frames = append(frames, released...)
	}
	require.Len(t, frames, 2)
	assert.Equal(t, frames[0].Data, frames[1].Data)
}

func TestArrivalTimesAreReportedToTheSender(t *testing.T) {
	receiver := New(Config{Video: videoConfig}, simulationStart)
	receiver.AddRTP(buildVideoPacket(7, 0, aggregatedKeyframe...), simulationStart)
	receiver.AddRTP(buildVideoPacket(8, 3000, 0x41, 1), simulationStart.Add(12*time.Millisecond))
	feedback := receiver.Tick(simulationStart.Add(TickInterval))[0][0].(*rtcp.TransportLayerCC)
	assert.EqualValues(t, 7, feedback.BaseSequenceNumber)
	assert.EqualValues(t, 12_000, feedback.RecvDeltas[1].Delta)
}

// The input is a series of packets, each after its length and the milliseconds since the previous one.
func FuzzReceiver(f *testing.F) {
	report, _ := rtcp.Marshal([]rtcp.Packet{
		&rtcp.SenderReport{NTPTime: 1 << 60}, &rtcp.ExtendedReport{Reports: []rtcp.ReportBlock{&rtcp.DLRRReportBlock{Reports: []rtcp.DLRRReport{{LastRR: 1}}}}},
	})
	audio, _ := (&rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: 111, SSRC: 2}, Payload: []byte{0xf8, 1}}).Marshal()
	var seed []byte
	for _, packet := range [][]byte{buildVideoPacket(1, 0, aggregatedKeyframe...), report, audio, buildVideoPacket(3, 6000, 0x10, 0, 1)} {
		seed = append(append(seed, byte(len(packet)), 200), packet...)
	}
	f.Add(seed, false)
	f.Add(seed, true)
	f.Fuzz(func(t *testing.T, input []byte, isVP8 bool) {
		now, hasPicture := simulationStart, false
		receiver := New(Config{Video: videoConfig, Audio: audioConfig, IsVP8: isVP8, AcceptsBitrate: len(input)%2 == 0}, now)
		for len(input) >= 2 && len(input) >= 2+int(input[0]) {
			packet := input[2:][:input[0]]
			now, input = now.Add(time.Duration(input[1])*time.Millisecond), input[2+len(packet):]
			receiver.AddRTCP(packet, now)
			receiver.AddRTP(packet, now)
			receiver.Tick(now)
			frames, _ := receiver.TakeFrames()
			for _, frame := range frames {
				require.NotEmpty(t, frame.Data)
				require.True(t, frame.IsKeyframe || hasPicture && !frame.FollowsLoss)
				hasPicture = hasPicture || frame.Track == 0
			}
			require.LessOrEqual(t, len(receiver.video.buffer.slots), maxSlotCount)
		}
	})
}
