package receiver

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

const (
	pictureInterval = 40 * time.Millisecond
	audioInterval   = 20 * time.Millisecond
)

var (
	simulationStart = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	videoConfig     = TrackConfig{PayloadType: 96, RetransmissionType: 97, AcceptsNACK: true, TransportSequenceID: 3}
	audioConfig     = TrackConfig{PayloadType: 111}
)

// sentTrack is the sender's state of one track. Sequence numbers and timestamps wrap within the first seconds.
type sentTrack struct {
	header         rtp.Header
	firstTimestamp uint32
	clockRate      float64
}

func (t *sentTrack) getTimestamp(captureTime time.Duration) uint32 {
	return t.firstTimestamp + uint32(int64(captureTime.Seconds()*t.clockRate+0.5))
}

// receivedFrame is a frame with what the simulation knows about it.
type receivedFrame struct {
	media.Frame
	trueCaptureTime, arrivalTime time.Duration
}

// simulation is a sender that behaves as a browser does, a link, and a Receiver. It advances in steps of 1 ms.
type simulation struct {
	t        *testing.T
	random   *rand.Rand
	receiver *Receiver
	isVP8    bool
	now      time.Duration
	events   map[time.Duration][]func()

	// A test may change these at any time. Video is sent encoderDelay after its capture.
	uplinkDelay, downlinkDelay, jitter, encoderDelay, clockOffset time.Duration
	lossRate                                                      float64
	ignoresNACK, ignoresReportRequests, isMicrophoneStopped       bool

	video, audio               sentTrack
	history                    map[uint16]rtp.Packet
	sentData                   map[time.Duration][]byte
	isKeyframeDue              bool
	referenceTime              uint32
	referenceArrivalTime       time.Duration
	lostCount, retransmitCount int

	pictures, audioFrames []receivedFrame
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	isVP8 := seed%2 == 0
	return &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), isVP8: isVP8, isKeyframeDue: true,
		receiver: New(Config{Video: videoConfig, Audio: audioConfig, IsVP8: isVP8, AcceptsBitrate: true}, simulationStart),
		events:   map[time.Duration][]func(){}, history: map[uint16]rtp.Packet{}, sentData: map[time.Duration][]byte{},
		now: time.Second, uplinkDelay: 25 * time.Millisecond, downlinkDelay: 25 * time.Millisecond, clockOffset: 1000 * time.Hour,
		video: sentTrack{rtp.Header{Version: 2, PayloadType: 96, SSRC: 10, SequenceNumber: 65400}, 1<<32 - 200_000, 90_000},
		audio: sentTrack{rtp.Header{Version: 2, PayloadType: 111, SSRC: 20, SequenceNumber: 65500}, 1<<32 - 150_000, 48_000},
	}
}

func (s *simulation) runFor(duration time.Duration) {
	for endTime := s.now + duration; s.now < endTime; s.now += time.Millisecond {
		if captureTime := s.now - s.encoderDelay; captureTime%pictureInterval == 0 {
			s.sendPicture(captureTime)
		}
		if s.now%audioInterval == 0 && !s.isMicrophoneStopped {
			const twentyMillisecondsOfCELT = 0xf8
			s.sendRTP(&s.audio, s.now, binary.BigEndian.AppendUint64([]byte{twentyMillisecondsOfCELT}, uint64(s.now)), false)
		}
		if s.now%time.Second == 800*time.Millisecond {
			s.sendReport(&s.video)
			s.sendReport(&s.audio)
		}
		for _, event := range s.events[s.now] {
			event()
		}
		delete(s.events, s.now)
		if s.now%TickInterval == 0 {
			s.deliverFeedback()
		}
		s.collectFrames()
	}
}

// sendPicture sends one to eight packets. The picture ends with its capture time.
func (s *simulation) sendPicture(captureTime time.Duration) {
	body := append(slices.Repeat([]byte{byte(1 + s.random.IntN(255))}, s.random.IntN(9000)), "@"+captureTime.String()...)
	var payloads [][]byte
	if s.isVP8 {
		s.sentData[captureTime] = append([]byte{map[bool]byte{true: 0, false: 1}[s.isKeyframeDue]}, body...)
		payloads = (&codecs.VP8Payloader{EnablePictureID: true}).Payload(1200, s.sentData[captureTime])
	} else {
		units, payloader := [][]byte{append([]byte{0x41}, body...)}, new(codecs.H264Payloader)
		if s.isKeyframeDue {
			units = [][]byte{{0x67, 1}, {0x68, 1}, append([]byte{0x65, 0x80}, body...)}
		}
		s.sentData[captureTime] = avc.AppendUnits(nil, units...)
		for _, unit := range units {
			payloads = append(payloads, payloader.Payload(1200, unit)...)
		}
	}
	s.isKeyframeDue = false
	for index, payload := range payloads {
		packet := s.sendRTP(&s.video, captureTime, payload, index == len(payloads)-1)
		s.history[packet.SequenceNumber] = packet
	}
}

func (s *simulation) sendRTP(track *sentTrack, captureTime time.Duration, payload []byte, isLast bool) rtp.Packet {
	track.header.SequenceNumber++
	packet := rtp.Packet{Header: track.header, Payload: payload}
	packet.Timestamp, packet.Marker = track.getTimestamp(captureTime), isLast
	s.sendUplink(packet.Marshal, s.receiver.AddRTP)
	return packet
}

func (s *simulation) sendReport(track *sentTrack) {
	packets := []rtcp.Packet{
		&rtcp.SenderReport{SSRC: track.header.SSRC, NTPTime: uint64((s.now + s.clockOffset).Seconds() * (1 << 32)), RTPTime: track.getTimestamp(s.now)},
		&rtcp.ExtendedReport{Reports: []rtcp.ReportBlock{&rtcp.DLRRReportBlock{Reports: []rtcp.DLRRReport{
			{LastRR: s.referenceTime, DLRR: uint32((s.now - s.referenceArrivalTime).Seconds() * (1 << 16))},
		}}}},
	}
	s.sendUplink(func() ([]byte, error) { return rtcp.Marshal(packets) }, s.receiver.AddRTCP)
}

func (s *simulation) sendUplink(marshal func() ([]byte, error), deliver func([]byte, time.Time)) {
	data, err := marshal()
	require.NoError(s.t, err)
	if s.random.Float64() < s.lossRate {
		s.lostCount++
		return
	}
	delay := s.uplinkDelay + time.Duration(s.random.Float64()*float64(s.jitter)).Truncate(time.Millisecond)
	s.scheduleEvent(delay, func() { deliver(data, simulationStart.Add(s.now)) })
}

func (s *simulation) scheduleEvent(delay time.Duration, event func()) {
	s.events[s.now+delay] = append(s.events[s.now+delay], event)
}

func (s *simulation) deliverFeedback() {
	for _, datagram := range s.receiver.Tick(simulationStart.Add(s.now)) {
		data, err := rtcp.Marshal(datagram)
		require.NoError(s.t, err)
		packets, err := rtcp.Unmarshal(data)
		require.NoError(s.t, err)
		for _, packet := range packets {
			s.scheduleEvent(s.downlinkDelay, func() { s.handleFeedback(packet) })
		}
	}
}

func (s *simulation) handleFeedback(packet rtcp.Packet) {
	switch packet := packet.(type) {
	case *rtcp.PictureLossIndication:
		s.isKeyframeDue = true
	case *rtcp.RapidResynchronizationRequest:
		if !s.ignoresReportRequests {
			s.sendReport(map[uint32]*sentTrack{s.video.header.SSRC: &s.video, s.audio.header.SSRC: &s.audio}[packet.MediaSSRC])
		}
	case *rtcp.ExtendedReport:
		s.referenceTime, s.referenceArrivalTime = uint32(packet.Reports[0].(*rtcp.ReceiverReferenceTimeReportBlock).NTPTimestamp>>16), s.now
	case *rtcp.TransportLayerNack:
		for _, pair := range packet.Nacks {
			for _, sequenceNumber := range pair.PacketList() {
				if repeated, isKnown := s.history[sequenceNumber]; isKnown && !s.ignoresNACK {
					repeated.PayloadType, repeated.SSRC = videoConfig.RetransmissionType, 11
					repeated.Payload = append(binary.BigEndian.AppendUint16(nil, sequenceNumber), repeated.Payload...)
					s.retransmitCount++
					s.sendUplink(repeated.Marshal, s.receiver.AddRTP)
				}
			}
		}
	}
}

func (s *simulation) collectFrames() {
	frames, err := s.receiver.TakeFrames()
	require.NoError(s.t, err)
	for _, frame := range frames {
		if frame.Track == media.AudioTrack {
			s.audioFrames = append(s.audioFrames, receivedFrame{frame, time.Duration(binary.BigEndian.Uint64(frame.Data[1:])), s.now})
		} else {
			s.addPicture(frame)
		}
	}
}

// addPicture checks what must hold whatever the link does.
func (s *simulation) addPicture(frame media.Frame) {
	captureTime, err := time.ParseDuration(string(frame.Data[bytes.LastIndexByte(frame.Data, '@')+1:]))
	require.NoError(s.t, err)
	require.Equal(s.t, s.sentData[captureTime], frame.Data)
	if len(s.pictures) > 0 {
		previous := s.pictures[len(s.pictures)-1]
		interval := captureTime - previous.trueCaptureTime
		require.Positive(s.t, interval)
		require.Equal(s.t, media.DurationToTicks(interval), frame.DecodeTime-previous.DecodeTime)
		require.Equal(s.t, interval > pictureInterval, frame.FollowsLoss, "picture at %v", captureTime)
	}
	require.True(s.t, frame.IsKeyframe || len(s.pictures) > 0 && !frame.FollowsLoss, "picture at %v", captureTime)
	s.pictures = append(s.pictures, receivedFrame{frame, captureTime, s.now})
}

// measureDateError returns the newest picture's capture time less its true one.
func (s *simulation) measureDateError() time.Duration {
	newest := s.pictures[len(s.pictures)-1]
	return newest.CaptureTime.Sub(simulationStart.Add(newest.trueCaptureTime))
}
