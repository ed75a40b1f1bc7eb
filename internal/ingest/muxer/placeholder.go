package muxer

import (
	"math"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// A part holds audio only beside pictures. Video that the muxer has dropped cannot resume before the host's next keyframe, so gray
// IDR pictures stand in for it between two discontinuities. They show no scene, and so no date of theirs is wrong. See
// journal/deferred-pictures.md.

// placeholderDelay is the duration of a loss after which a placeholder starts. A repair takes over before that.
const placeholderDelay = 300 * millisecond

// placeholder is the state of one track's gray pictures.
type placeholder struct {
	// pictures differ in their ID, and alternate. They are nil unless the newest queued frame is one of them.
	pictures     [2][]byte
	pictureCount int
	// dueTime is the decode time up to which the host's frames have shown that no keyframe starts.
	dueTime int64
}

func (p *placeholder) isRunning() bool { return p.pictures[0] != nil }

// startPlaceholders starts those of all tracks at one presentation time. While a track has video, the gaps of the others make players
// change to it.
func (m *Muxer) startPlaceholders() {
	if !m.audio.hasStarted {
		return
	}
	var tracks []*videoTrack
	startTime := int64(math.MinInt64)
	for _, track := range m.video {
		if !track.hasPicture || m.hasEnded(track) {
			continue
		} else if !track.isLost || track.lossCause == "" || track.placeholder.isRunning() {
			return
		}
		tracks, startTime = append(tracks, track), max(startTime, track.endTime+track.reorderDelay)
	}
	for _, track := range tracks {
		if track.placeholder.dueTime+track.reorderDelay-startTime < placeholderDelay {
			return
		}
	}
	for _, track := range tracks {
		track.startPlaceholder(startTime - track.reorderDelay)
	}
}

// startPlaceholder leaves the loss to gaps if the track's SPS allows no gray picture.
func (t *videoTrack) startPlaceholder(startTime int64) {
	for index := range t.placeholder.pictures {
		t.placeholder.pictures[index], _ = avc.BuildGrayPicture(t.keyframeFormat.sps.Unit, index)
	}
	if t.placeholder.isRunning() {
		t.holdLastPicture(startTime)
		t.endTime, t.placeholder.pictureCount = max(startTime, t.placeholder.dueTime-maxFillDuration), 0
		t.advancePlaceholder(t.placeholder.dueTime)
	}
}

// advancePlaceholder queues gray pictures up to the last boundary of skip pictures before dueTime, if a placeholder is running.
func (t *videoTrack) advancePlaceholder(dueTime int64) {
	t.placeholder.dueTime = dueTime
	t.queueGrayPictures(dueTime - minFrameDuration - measureGridOffset(dueTime-minFrameDuration+t.reorderDelay))
}

func (t *videoTrack) queueGrayPictures(endTime int64) {
	if endTime-t.endTime > maxFillDuration {
		t.placeholder.pictures = [2][]byte{}
	}
	for state := &t.placeholder; state.isRunning() && endTime-t.endTime >= minFrameDuration; state.pictureCount++ {
		frame, duration := t.keyframeFormat, t.measureGridStep()
		if endTime-t.endTime < duration+minFrameDuration {
			duration = endTime - t.endTime
		}
		t.presentationTime = max(t.endTime+t.reorderDelay, t.presentationTime+1)
		frame.Frame = media.Frame{
			DecodeTime: t.endTime, Duration: uint32(duration), CompositionOffset: int32(t.presentationTime - t.endTime),
			IsKeyframe: true, FollowsLoss: state.pictureCount == 0, Data: state.pictures[state.pictureCount%len(state.pictures)],
		}
		t.queue.push(frame)
		t.endTime += duration
	}
}

// fillLoss precedes the keyframe that ends a loss, and keeps the audio up to its startTime.
func (t *videoTrack) fillLoss(startTime int64) {
	if t.placeholder.isRunning() {
		t.queueGrayPictures(startTime)
	} else if t.lossCause != "" {
		t.holdLastPicture(startTime)
	}
	t.placeholder.pictures = [2][]byte{}
}

// holdLastPicture covers a short loss up to the mark at endTime.
func (t *videoTrack) holdLastPicture(endTime int64) {
	if endTime-t.endTime <= placeholderDelay+maxFrameDuration {
		t.queueSkipPictures(endTime)
	}
}
