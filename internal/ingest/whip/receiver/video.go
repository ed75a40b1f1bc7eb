package receiver

import (
	"errors"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// repairTimeout is how long after the first possible retransmission a keyframe is requested. Retransmissions are
	// used until that keyframe arrives.
	repairTimeout = 500 * time.Millisecond
	// maxReorderedCount tolerates a sender whose timestamps step back a few times.
	maxReorderedCount = 10
)

// videoTrack assembles pictures, and outputs only those whose references it has output.
type videoTrack struct {
	track
	isVP8 bool
	// needsKeyframe reports that no other picture can be decoded, and isKeyframeRequested that the caller asked for one.
	needsKeyframe, isKeyframeRequested bool
	// nextSequence follows the last packet that was consumed. The buffer starts later if it has discarded any.
	nextSequence        int64
	keyframeRequestTime time.Duration

	hasFrame bool
	// decodeTime is that of the newest frame. reorderedCount counts the steps back since the newest keyframe.
	decodeTime     int64
	reorderedCount int
}

// isWaiting reports that pictures are known to be on their way or lost, so the absence of frames is no still scene.
func (t *videoTrack) isWaiting() bool {
	return t.needsKeyframe || t.isPayloadLost || len(t.buffer.slots) > 0
}

func (t *videoTrack) appendFrames(frames []media.Frame) []media.Frame {
	t.needsKeyframe = t.needsKeyframe || t.nextSequence != t.buffer.firstSequence
	for count := t.countPicturePackets(); count > 0; count = t.countPicturePackets() {
		slots := t.buffer.slots[:count]
		frame, err := depacketizePicture(slots, t.isVP8)
		switch {
		case err != nil:
			t.needsKeyframe = true
		case len(frame.Data) > 0 && (frame.IsKeyframe || !t.needsKeyframe):
			frame.DecodeTime, frame.FollowsLoss = t.convertTimestamp(slots[0].packet.Timestamp), t.needsKeyframe && t.hasFrame
			t.recordFrame(&frame)
			frames = append(frames, frame)
		}
		t.buffer.discard(count)
	}
	t.nextSequence = t.buffer.firstSequence
	return frames
}

// countPicturePackets returns the number of packets in the first picture, or 0 if it is incomplete. A padding packet
// counts as a picture without data.
func (t *videoTrack) countPicturePackets() int {
	for index, slot := range t.buffer.slots {
		switch packet := slot.packet; {
		case packet == nil:
			return 0
		case packet.Timestamp != t.buffer.slots[0].packet.Timestamp:
			return index
		case packet.Marker, index == 0 && len(packet.Payload) == 0:
			return index + 1
		}
	}
	return 0
}

func (t *videoTrack) recordFrame(frame *media.Frame) {
	if frame.IsKeyframe {
		t.reorderedCount, t.isKeyframeRequested = 0, false
	} else if frame.DecodeTime < t.decodeTime {
		t.reorderedCount++
	}
	t.hasFrame, t.needsKeyframe, t.decodeTime = true, false, frame.DecodeTime
}

// checkOrder refuses B-frames, because RTP does not carry their decode times.
func (t *videoTrack) checkOrder() error {
	if t.reorderedCount > maxReorderedCount {
		return errors.New("the video has B-frames, which WebRTC does not support; set the encoder's B-frames to 0")
	}
	return nil
}

// checkRepair skips to a keyframe if an earlier packet is overdue. It reports whether to request a keyframe.
func (t *videoTrack) checkRepair(now, roundTrip time.Duration) (requestsKeyframe bool) {
	timeout, missingIndex := roundTrip+repairTimeout, t.buffer.findMissing()
	isOverdue := missingIndex >= 0 && now-t.buffer.slots[missingIndex].detectionTime >= timeout
	keyframeIndex := t.findNewestKeyframe()
	if keyframeIndex > missingIndex && (isOverdue || t.needsKeyframe) {
		t.buffer.discard(keyframeIndex)
		return false
	}
	isNeeded := isOverdue || t.hasStarted && (t.needsKeyframe || t.isKeyframeRequested || t.isPayloadLost) && keyframeIndex < 0
	if !isNeeded || t.keyframeRequestTime > 0 && now-t.keyframeRequestTime < 2*timeout {
		return false
	}
	t.keyframeRequestTime = now
	return true
}

// findNewestKeyframe returns the index of the first packet of the newest keyframe, or -1. GStreamer repeats the parameter
// sets before each slice, so later packets of that picture look like its start too.
func (t *videoTrack) findNewestKeyframe() int {
	keyframeIndex := -1
	for index, slot := range slices.Backward(t.buffer.slots) {
		switch {
		case slot.packet == nil:
		case keyframeIndex >= 0 && slot.packet.Timestamp != t.buffer.slots[keyframeIndex].packet.Timestamp:
			return keyframeIndex
		case startsKeyframe(slot.packet.Payload, t.isVP8):
			keyframeIndex = index
		}
	}
	return keyframeIndex
}
