package receiver

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/pion/rtp"

	"vaselka/internal/media"
)

const (
	opusClockRate = 48000
	// Viewers do not notice an offset under minSyncShift.
	minSyncShift = 45 * time.Millisecond
	// A packet that is maxTransitStep later than its predecessor may follow an interruption of the microphone.
	maxTransitStep = 200 * time.Millisecond
	// A sender's audio overtakes its video, which waits in the pacer. Video that is maxAudioLead behind has paused.
	maxAudioLead = media.Timescale / 2
	// maxQueuedAudioCount holds 10 s of the usual packets. Beyond it the oldest are discarded.
	maxQueuedAudioCount = 500
)

// audioTrack outputs a lost packet as a hole in the decode times.
type audioTrack struct {
	track
	// queue holds the frames that are ahead of the video. The newest of them ends at endTime.
	queue   []media.Frame
	endTime int64
	// previousTransit is the transit time at the previous synchronization.
	previousTransit time.Duration
}

func (t *audioTrack) appendFrames(frames []media.Frame, video *videoTrack, now time.Duration) []media.Frame {
	t.synchronize(&video.track)
	for len(t.buffer.slots) > 0 {
		if first := t.buffer.slots[0]; first.packet != nil {
			t.queuePacket(first.packet)
		} else if now-first.detectionTime < t.getTimeout() {
			break
		}
		t.buffer.discard(1)
	}
	for ; len(t.queue) > 0; t.queue = t.queue[1:] {
		frame := t.queue[0]
		if video.hasFrame && frame.DecodeTime <= video.decodeTime || !video.isWaiting() && t.endTime-frame.DecodeTime > maxAudioLead {
			frames = append(frames, frame)
		} else if len(t.queue) <= maxQueuedAudioCount {
			break
		}
	}
	return frames
}

// isOvertaking reports audio that is further ahead of the video than a sender's pacer explains.
func (t *audioTrack) isOvertaking(video *videoTrack) bool {
	return video.hasFrame && t.endTime-video.decodeTime > maxAudioLead/3
}

// getTimeout returns how long a missing packet is awaited. Without retransmission it can only have been reordered.
func (t *audioTrack) getTimeout() time.Duration {
	if t.AcceptsNACK {
		return repairTimeout
	}
	return TickInterval
}

// synchronize moves the audio to the video's timeline. Until both have a sender report, the tracks are aligned by the
// arrival of their first packets. A shift that neither a source delay nor the audio's lateness on arrival explains means
// that the reports use different clocks.
func (t *audioTrack) synchronize(video *track) {
	// Chromium's timestamps stand still while the track has no source, so only a newer report describes them.
	if t.transit-t.previousTransit > maxTransitStep {
		t.senderReport = nil
	}
	if t.previousTransit = t.transit; !t.hasSenderReport() || !video.hasSenderReport() {
		return
	}
	shift := t.getSenderOrigin() - video.getSenderOrigin()
	if shift.Abs() > minSyncShift && min(shift.Abs(), (t.transit-video.transit-shift).Abs()) < media.MaxTimelySourceDelay {
		t.firstDecodeTime, t.transit, t.previousTransit = t.firstDecodeTime+media.DurationToTicks(shift), t.transit-shift, t.transit-shift
	}
}

// queuePacket drops a packet whose time is already covered, as after synchronize has moved the track back.
func (t *audioTrack) queuePacket(packet *rtp.Packet) {
	decodeTime, duration := t.convertTimestamp(packet.Timestamp), opus.PacketDuration2(packet.Payload)*media.Timescale/opusClockRate
	if duration > 0 && decodeTime+duration/2 >= t.endTime {
		t.queue = append(t.queue, media.Frame{Track: media.AudioTrack, DecodeTime: decodeTime, Duration: uint32(duration), IsKeyframe: true, Data: packet.Payload})
		t.endTime = decodeTime + duration
	}
}
