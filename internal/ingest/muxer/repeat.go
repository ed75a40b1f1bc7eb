package muxer

import (
	"math"
	"slices"
)

// A skip picture can copy only a reference since the newest keyframe. These functions hold the other pictures.
// See journal/bugs/media-230-held-picture-is-a-later-one.md.

// maxRepeatedSize bounds the bitrate of a held picture to 5 Mbit/s. Repetitions stop while a queue has maxRepeatQueueSize.
const maxRepeatedSize, maxRepeatQueueSize = 64 << 10, 1 << 20

// maxKeyframeDelay keeps the wait for the part after a delayed keyframe within the packager's loss timeout.
const maxKeyframeDelay = 600 * millisecond

// recordRepeatable takes each picture that is queued.
func (t *videoTrack) recordRepeatable(queued *picture) {
	if queued.slice.IsReference() || t.history.MayRenumber {
		t.repeatable = nil
	} else if len(queued.Data) <= maxRepeatedSize {
		t.repeatable = append(t.repeatable[max(len(t.repeatable)-maxReorderCount, 0):], *queued)
	}
}

// buildHeldPicture returns an access unit that shows the picture of presentationTime again, or nil.
func (t *videoTrack) buildHeldPicture(presentationTime int64) []byte {
	var displayedTime int64 = math.MinInt64
	for _, other := range t.order.pictures {
		if other.presentationTime <= presentationTime {
			displayedTime = max(displayedTime, other.presentationTime)
		}
	}
	index := slices.IndexFunc(t.repeatable, func(p picture) bool { return p.DecodeTime+int64(p.CompositionOffset) == displayedTime })
	if index >= 0 && t.queue.size < maxRepeatQueueSize {
		t.repeatCount++
		if data := t.assembler.sets.RepeatPicture(t.repeatable[index].Data, &t.repeatable[index].slice, t.repeatCount); data != nil {
			return data
		}
	}
	return t.history.BuildSkipPicture(presentationTime)
}

// delayKeyframe moves a keyframe's decode time past the pauses between the pictures that are presented before it. Their
// held pictures could otherwise copy only the keyframe.
func (t *videoTrack) delayKeyframe(keyframe *picture) {
	times := []int64{keyframe.DecodeTime}
	for _, other := range t.order.pictures {
		if offset := other.presentationTime - keyframe.DecodeTime; offset > 0 && offset < min(int64(keyframe.CompositionOffset), maxKeyframeDelay) {
			times = append(times, other.presentationTime)
		}
	}
	slices.Sort(times)
	for index := len(times) - 1; index > 0; index-- {
		if times[index]-times[index-1] > maxFrameDuration {
			// The next picture is decoded when the pause ends. If another pause follows, the last picture is first held for skipDuration.
			decodeTime := times[index] - min(t.interval, skipDuration)
			if last := times[len(times)-1]; keyframe.DecodeTime+int64(keyframe.CompositionOffset)-last > maxFrameDuration {
				decodeTime = last + skipDuration
			}
			keyframe.CompositionOffset -= int32(decodeTime - keyframe.DecodeTime)
			keyframe.DecodeTime, keyframe.Duration = decodeTime, 0
			return
		}
	}
}
