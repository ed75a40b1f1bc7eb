// Package receiver turns the decrypted RTP and RTCP packets of one WebRTC sender into frames, and into the feedback that
// steers the sender. It has no I/O and no clock.
//
//	buffer     packets in sequence order, and the requests for missing ones
//	video      whole pictures, and the keyframe requests
//	audio      Opus packets on the video's timeline
//	clock      the sender's clock, and from it each frame's capture time
//	bitrate    the bitrate that the sender is told to use
//	track      the timestamps, delay and loss of one track
package receiver

import (
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"vaselka/internal/media"
)

const (
	// TickInterval is the interval at which Tick is called.
	TickInterval = 40 * time.Millisecond
	// overdueReportInterval is that of the requests for a sender report while video is overdue.
	overdueReportInterval = 100 * time.Millisecond
	// localSSRC identifies the receiver, which sends no media.
	localSSRC = 1
)

// TrackConfig is what offer and answer have agreed on for one track.
type TrackConfig struct {
	// PayloadType is 0 for a track that is absent, and RetransmissionType for one without RFC 4588.
	PayloadType, RetransmissionType uint8
	AcceptsNACK                     bool
	// TransportSequenceID is the ID of the header extension for transport-wide congestion control, or 0.
	TransportSequenceID uint8
}

// Config describes the sender's tracks. Video is H.264 unless IsVP8 is set, and audio is Opus.
type Config struct {
	Video, Audio TrackConfig
	IsVP8        bool
	// AlternativeVideo is H.264 that replaces Video if the first packet has its payload type.
	AlternativeVideo TrackConfig
	// AcceptsBitrate reports that the sender obeys a receiver estimated maximum bitrate (REMB), as browsers do. Only such a
	// sender is asked for sender reports, because that request stops all media of GStreamer 1.22.
	AcceptsBitrate bool
}

// Statistics counts events since the previous call of TakeStatistics.
type Statistics struct {
	// A packet is repaired if it arrives after it was requested, and lost if the receiver continues without it.
	ReceivedPacketCount, RepairedPacketCount, LostPacketCount int
	KeyframeRequestCount                                      int
}

// Receiver receives one session's media. It is not safe for concurrent use.
type Receiver struct {
	// Times of type time.Duration count from startTime.
	startTime        time.Time
	video            videoTrack
	audio            audioTrack
	clock            senderClock
	alternativeVideo TrackConfig
	// The sender gets either the bitrate of controller, or the arrivals that its own controller needs.
	acceptsBitrate bool
	controller     bitrateController
	arrivals       *twcc.Recorder
	statistics     Statistics
	frames         []media.Frame
	// The first frames wait for the sender report that dates them, until reportDeadline.
	isAwaitingReport bool
	reportDeadline   time.Duration
}

// New returns a Receiver whose frames have decode times that count from about now.
func New(config Config, now time.Time) *Receiver {
	r := &Receiver{
		startTime: now, isAwaitingReport: config.AcceptsBitrate, alternativeVideo: config.AlternativeVideo,
		acceptsBitrate: config.AcceptsBitrate, controller: newBitrateController(0), arrivals: twcc.NewRecorder(localSSRC),
	}
	r.video = videoTrack{track: newTrack(config.Video, media.Timescale, &r.statistics), isVP8: config.IsVP8, needsKeyframe: true}
	r.audio = audioTrack{track: newTrack(config.Audio, opusClockRate, &r.statistics)}
	return r
}

func (r *Receiver) listTracks() [2]*track { return [2]*track{&r.video.track, &r.audio.track} }

// IsVP8 reports the codec of the video, which is final from its first packet.
func (r *Receiver) IsVP8() bool { return r.video.isVP8 }

// AddRTP takes ownership of data. It ignores a packet that is malformed, or that belongs to no track.
func (r *Receiver) AddRTP(data []byte, arrivalTime time.Time) {
	packet, now := new(rtp.Packet), arrivalTime.Sub(r.startTime)
	if packet.Unmarshal(data) != nil || packet.PayloadType == 0 {
		return
	}
	if packet.PayloadType == r.alternativeVideo.PayloadType && !r.video.hasStarted {
		r.video.TrackConfig, r.video.isVP8 = r.alternativeVideo, false
	}
	for _, track := range r.listTracks() {
		if packet.PayloadType != track.PayloadType && packet.PayloadType != track.RetransmissionType {
			continue
		}
		var extension rtp.TransportCCExtension
		if extension.Unmarshal(packet.GetExtension(track.TransportSequenceID)) == nil {
			r.arrivals.Record(packet.SSRC, extension.TransportSequence, now.Microseconds())
		}
		r.controller.byteCount += len(data)
		track.addPacket(packet, now)
	}
	r.releaseFrames(now)
}

// AddRTCP reads the sender's reports from a compound packet.
func (r *Receiver) AddRTCP(data []byte, arrivalTime time.Time) {
	packets, _ := rtcp.Unmarshal(data) // A malformed packet yields none.
	now := arrivalTime.Sub(r.startTime)
	var report *rtcp.SenderReport
	for _, packet := range packets {
		switch packet := packet.(type) {
		case *rtcp.SenderReport:
			report = packet
			sendTime := r.clock.addSenderReport(report, now)
			for _, track := range r.listTracks() {
				track.addSenderReport(report, sendTime, now)
			}
		case *rtcp.ExtendedReport:
			if report != nil {
				r.clock.addEcho(report, packet, now)
			}
		}
	}
	r.releaseFrames(now)
}

// RequestKeyframe makes Tick request a keyframe until one arrives. Video continues meanwhile.
func (r *Receiver) RequestKeyframe() { r.video.isKeyframeRequested = true }

// Tick returns the feedback to send, as one list of packets for each datagram. It always includes a report, so a sender
// can tell within a few intervals that the receiver is unreachable.
func (r *Receiver) Tick(tickTime time.Time) (datagrams [][]rtcp.Packet) {
	now := tickTime.Sub(r.startTime)
	queueDelay := r.measureQueueDelay(now)
	// A retransmission waits in the uplink's queue too, and requests are not repeated into an outage.
	roundTrip := r.clock.getRoundTrip(now) + queueDelay
	feedback := r.buildCongestionFeedback(now, queueDelay)
	if r.video.checkRepair(now, roundTrip) {
		r.statistics.KeyframeRequestCount++
		feedback = append(feedback, &rtcp.PictureLossIndication{SenderSSRC: localSSRC, MediaSSRC: r.video.ssrc})
	}
	r.releaseFrames(now)
	report := &rtcp.ReceiverReport{SSRC: localSSRC}
	compound := []rtcp.Packet{report, rtcp.NewCNAMESourceDescription(localSSRC, "vaselka"), buildReferenceTime(now)}
	for _, track := range r.listTracks() {
		if !track.hasStarted {
			continue
		}
		report.Reports = append(report.Reports, track.buildReport(now))
		// Only two reports can tell video that is lost without a trace from a still, while the audio waits for that answer.
		isOverdue := track == &r.video.track && r.audio.isOvertaking(&r.video) && now-track.reportArrivalTime >= overdueReportInterval
		if r.acceptsBitrate && (isOverdue || !track.hasSenderReport()) {
			// Without this request of RFC 6051, a browser's next report takes up to 1 s for video and 4 s for audio.
			compound = append(compound, &rtcp.RapidResynchronizationRequest{SenderSSRC: localSSRC, MediaSSRC: track.ssrc})
		}
		if missing := track.buffer.requestMissing(now, roundTrip+TickInterval/2); track.AcceptsNACK && len(missing) > 0 {
			feedback = append(feedback, &rtcp.TransportLayerNack{SenderSSRC: localSSRC, MediaSSRC: track.ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(missing)})
		}
	}
	// ffmpeg reads a request only if it is alone in its datagram.
	for _, packet := range feedback {
		datagrams = append(datagrams, []rtcp.Packet{packet})
	}
	return append(datagrams, compound)
}

// measureQueueDelay returns the delay that the uplink adds, which grows during an outage. It is that of the faster track,
// because video also waits for the sender's encoder and pacer.
func (r *Receiver) measureQueueDelay(now time.Duration) time.Duration {
	if r.audio.hasStarted {
		return min(r.video.measureQueueDelay(now), r.audio.measureQueueDelay(now))
	}
	return r.video.measureQueueDelay(now)
}

func (r *Receiver) buildCongestionFeedback(now, queueDelay time.Duration) []rtcp.Packet {
	if !r.acceptsBitrate {
		return r.arrivals.BuildFeedbackPacket()
	}
	if r.video.hasStarted {
		r.controller.update(now, queueDelay)
	} else {
		r.controller = newBitrateController(now)
	}
	return []rtcp.Packet{&rtcp.ReceiverEstimatedMaximumBitrate{SenderSSRC: localSSRC, Bitrate: float32(r.controller.bitrate), SSRCs: []uint32{r.video.ssrc}}}
}

func (r *Receiver) releaseFrames(now time.Duration) {
	firstIndex := len(r.frames)
	r.frames = r.video.appendFrames(r.frames)
	r.frames = r.audio.appendFrames(r.frames, &r.video, now)
	if r.isAwaitingReport {
		if firstIndex == 0 {
			r.reportDeadline = now + repairTimeout
		}
		firstIndex, r.isAwaitingReport = 0, !r.video.hasSenderReport() && now < r.reportDeadline
	}
	r.setCaptureTimes(r.frames[firstIndex:], now)
}

func (r *Receiver) setCaptureTimes(frames []media.Frame, now time.Duration) {
	if !r.video.hasSenderReport() {
		return
	}
	// The first report may have been queued behind the first keyframe, whose first packet was not.
	origin := r.video.getSenderOrigin()
	if offset, isMeasured := r.clock.getOffset(now, r.video.leastTransit.getValue(now)-origin); isMeasured {
		for index := range frames {
			frames[index].CaptureTime = r.startTime.Add(origin + media.TicksToDuration(frames[index].DecodeTime) + offset)
		}
	}
}

// TakeFrames returns the frames that were completed since the previous call. Video has no missing reference: after a
// loss it resumes at a keyframe, which is marked. CaptureTime is on the caller's clock, and zero if it is not measured.
// An error means that the stream cannot be published.
func (r *Receiver) TakeFrames() (frames []media.Frame, _ error) {
	if !r.isAwaitingReport {
		frames, r.frames = r.frames, nil
	}
	return frames, r.video.checkOrder()
}

// TakeStatistics returns the counts, and resets them.
func (r *Receiver) TakeStatistics() Statistics {
	statistics := r.statistics
	r.statistics = Statistics{}
	return statistics
}
