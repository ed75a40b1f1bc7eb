package receiver

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"vaselka/internal/media"
)

// payloadLossTimeout is the time after which a sender whose reports count no further bytes has a still picture. It exceeds the
// interval between its answers to requests for a keyframe.
const payloadLossTimeout = 3 * repairTimeout

// track is the part of video and audio that does not depend on the codec.
type track struct {
	TrackConfig
	clockRate int64
	buffer    packetBuffer
	// hasStarted is set by the first packet, which also selects ssrc.
	hasStarted bool
	ssrc       uint32

	// newestTimestamp is elapsedUnits of the RTP clock after the first packet's, whose decode time is firstDecodeTime.
	newestTimestamp               uint32
	elapsedUnits, firstDecodeTime int64
	// A transit time is an arrival time less a decode time.
	leastTransit    driftingMinimum
	transit, jitter time.Duration

	// senderReport is the newest one. Until the track starts it may be another track's, because ffmpeg sends it first.
	senderReport                      *rtcp.SenderReport
	reportSendTime, reportArrivalTime time.Duration

	// hasNewPayload reports a packet with a payload since the newest report. lossTime is the arrival time of the newest report
	// that counted further bytes without one, while isPayloadLost.
	hasNewPayload, isPayloadLost bool
	lossTime                     time.Duration

	// These count the packets that were not retransmitted, for the next receiver report.
	reportedSequence              int64
	receivedCount, totalLostCount int64
}

func newTrack(config TrackConfig, clockRate int64, statistics *Statistics) track {
	return track{TrackConfig: config, clockRate: clockRate, buffer: packetBuffer{statistics: statistics}}
}

func (t *track) addPacket(packet *rtp.Packet, now time.Duration) {
	if len(packet.Payload) > 0 {
		t.hasNewPayload, t.isPayloadLost = true, false
	}
	if packet.PayloadType == t.RetransmissionType {
		// The payload starts with the original sequence number, unless the packet is padding that probes the uplink.
		if t.hasStarted && len(packet.Payload) >= 2 {
			packet.SequenceNumber, packet.Payload = binary.BigEndian.Uint16(packet.Payload), packet.Payload[2:]
			t.buffer.add(packet, maxSlotCount, now)
		}
		return
	}
	if !t.hasStarted {
		if len(packet.Payload) == 0 {
			return // Padding has an arbitrary timestamp.
		}
		t.hasStarted, t.ssrc, t.newestTimestamp, t.firstDecodeTime = true, packet.SSRC, packet.Timestamp, media.DurationToTicks(now)
		t.buffer.firstSequence, t.reportedSequence = int64(packet.SequenceNumber), int64(packet.SequenceNumber)
	}
	if packet.SSRC != t.ssrc {
		return
	}
	t.receivedCount++
	maxMissingCount := maxSlotCount
	if step := int32(packet.Timestamp - t.newestTimestamp); step >= 0 && len(packet.Payload) > 0 {
		if media.TicksToDuration(int64(step)*media.Timescale/t.clockRate) > media.MaxTimelySourceDelay {
			maxMissingCount = 1 // Packets that are this late would only take the uplink from the new ones.
		}
		t.newestTimestamp, t.elapsedUnits = packet.Timestamp, t.elapsedUnits+int64(step)
		transit := now - media.TicksToDuration(t.convertTimestamp(packet.Timestamp))
		t.jitter += ((transit - t.transit).Abs() - t.jitter) / 16 // RFC 3550 section 6.4.1
		t.transit = transit
		t.leastTransit.observe(transit, now)
	}
	t.buffer.add(packet, maxMissingCount, now)
}

// convertTimestamp returns the decode time of an RTP timestamp that is within hours of the newest one.
func (t *track) convertTimestamp(timestamp uint32) int64 {
	return t.firstDecodeTime + (t.elapsedUnits+int64(int32(timestamp-t.newestTimestamp)))*media.Timescale/t.clockRate
}

// measureQueueDelay returns how much older the newest packet is than the fastest one was on arrival.
func (t *track) measureQueueDelay(now time.Duration) time.Duration {
	return max(0, now-media.TicksToDuration(t.convertTimestamp(t.newestTimestamp))-t.leastTransit.getValue(now))
}

func (t *track) addSenderReport(report *rtcp.SenderReport, sendTime, now time.Duration) {
	if t.hasSenderReport() && report.SSRC == t.ssrc {
		// The count of bytes excludes padding (RFC 3550 section 6.4.1), so a still that sends only padding loses none.
		if int32(report.OctetCount-t.senderReport.OctetCount) > 0 && !t.hasNewPayload {
			t.isPayloadLost, t.lossTime = true, now
		} else if now-t.lossTime > payloadLossTimeout {
			t.isPayloadLost = false
		}
		t.hasNewPayload = false
	}
	if !t.hasStarted || report.SSRC == t.ssrc {
		t.senderReport, t.reportSendTime, t.reportArrivalTime = report, sendTime, now
	}
}

func (t *track) hasSenderReport() bool {
	return t.hasStarted && t.senderReport != nil && t.senderReport.SSRC == t.ssrc
}

// getSenderOrigin returns the time of the sender's clock at decode time 0. It requires a sender report.
func (t *track) getSenderOrigin() time.Duration {
	return t.reportSendTime - media.TicksToDuration(t.convertTimestamp(t.senderReport.RTPTime))
}

func (t *track) buildReport(now time.Duration) rtcp.ReceptionReport {
	const maxTotalLost = 1<<23 - 1
	endSequence := t.buffer.getEndSequence()
	expectedCount := endSequence - t.reportedSequence
	lostCount := expectedCount - t.receivedCount
	t.reportedSequence, t.receivedCount, t.totalLostCount = endSequence, 0, t.totalLostCount+lostCount
	report := rtcp.ReceptionReport{
		SSRC:               t.ssrc,
		FractionLost:       uint8(255 * max(lostCount, 0) / max(expectedCount, 1)),
		TotalLost:          uint32(min(max(t.totalLostCount, 0), maxTotalLost)),
		LastSequenceNumber: uint32(endSequence - 1),
		Jitter:             uint32(t.jitter.Seconds() * float64(t.clockRate)),
	}
	if t.hasSenderReport() {
		report.LastSenderReport = shortenNTP(t.senderReport.NTPTime)
		report.Delay = shortenNTP(convertToNTP(now - t.reportArrivalTime))
	}
	return report
}
