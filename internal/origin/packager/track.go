package packager

import (
	"slices"

	"vaselka/internal/media"
)

const (
	// alignmentTolerance absorbs the rounding of timestamps that count milliseconds.
	alignmentTolerance = 2 * media.Timescale / 1000
	// maxQueueDuration bounds the queue of a track that no part is waiting for.
	maxQueueDuration = 3 * media.Timescale
)

// track queues the frames of one rung, or of the audio, in increasing order of decode time.
type track struct {
	frames []media.Frame
	// entries holds the entry number of each frame.
	entries []uint64
	size    int
	// nextEntry is the lowest entry number that the track has not seen.
	nextEntry uint64
	// endTime is the decode time that the next frame is expected to have.
	endTime int64
	// arrivedTime is the decode time of a rung's newest frame, queued or not.
	arrivedTime int64
	// isPresent reports that a rung continues the previous part, so that the next part waits for it. The queue of
	// any other rung is empty or starts with a keyframe.
	isPresent bool
	// needsGap reports a loss since the rung's newest part. It stays absent until a gap or an anchor has marked that.
	needsGap bool
	// presentationTime is the highest one of the rung's frames in parts.
	presentationTime int64
	// groupTail holds the B-frames that were queued when the rung became absent, and that are presented before a frame in a
	// part. The next part takes them, so that no picture is missing before the rung's mark.
	groupTail []media.Frame
}

// addVideo queues a frame if it can be decoded. A loss mark, or a timestamp that is not the expected one, makes the rung absent.
func (t *track) addVideo(entry uint64, frame media.Frame) {
	frame.Duration, t.arrivedTime = min(frame.Duration, partTarget), frame.DecodeTime
	isContiguous := (t.isPresent || len(t.frames) > 0) && t.isNext(&frame) && !frame.FollowsLoss
	t.needsGap = t.needsGap || t.isPresent && frame.FollowsLoss
	if !isContiguous || (!t.isPresent && (frame.IsKeyframe || t.isTooLong())) {
		t.markAbsent()
	}
	if t.isPresent || len(t.frames) > 0 || frame.IsKeyframe {
		t.pushFrame(entry, frame)
	}
}

// isNext reports whether frame starts within half a frame of where the previous one ended.
func (t *track) isNext(frame *media.Frame) bool {
	if count := len(t.frames); count > 0 && frame.DecodeTime <= t.frames[count-1].DecodeTime {
		return false
	}
	return abs(frame.DecodeTime-t.endTime) <= int64(frame.Duration/2)
}

func (t *track) addAudio(entry uint64, frame media.Frame) {
	if count := len(t.frames); count > 0 && frame.DecodeTime <= t.frames[count-1].DecodeTime {
		t.dropFrames(count)
	}
	t.pushFrame(entry, frame)
	t.dropFrames(t.countFramesBefore(frame.DecodeTime - maxQueueDuration))
}

func (t *track) pushFrame(entry uint64, frame media.Frame) {
	t.frames, t.entries = append(t.frames, frame), append(t.entries, entry)
	t.size += len(frame.Data)
	t.endTime = getEndTime(&frame)
}

func (t *track) dropFrames(count int) {
	for index := range count {
		t.size -= len(t.frames[index].Data)
	}
	t.frames, t.entries = slices.Delete(t.frames, 0, count), slices.Delete(t.entries, 0, count)
}

func (t *track) markAbsent() {
	if t.isPresent {
		count := 0
		for count < len(t.frames) && getPresentationTime(&t.frames[count]) < t.presentationTime {
			count++
		}
		t.groupTail = slices.Clone(t.frames[:count])
	}
	t.isPresent = false
	t.dropFrames(len(t.frames))
}

// restoreGroupTail makes an absent rung present for the frames of its groupTail, if it has any.
func (t *track) restoreGroupTail() {
	for _, frame := range t.groupTail {
		t.pushFrame(t.nextEntry, frame)
	}
	t.isPresent, t.groupTail = len(t.groupTail) > 0, nil
}

// takeFrames removes the frames of a part, which are the first count of a present rung.
func (t *track) takeFrames(count int) {
	for index := range count {
		if frame := &t.frames[index]; frame.IsKeyframe || getPresentationTime(frame) > t.presentationTime {
			t.presentationTime = getPresentationTime(frame)
		}
	}
	t.dropFrames(count)
}

func (t *track) isTooLong() bool {
	return len(t.frames) > 0 && t.endTime-t.frames[0].DecodeTime > maxQueueDuration
}

func (t *track) countFramesBefore(decodeTime int64) int {
	count := 0
	for count < len(t.frames) && t.frames[count].DecodeTime < decodeTime {
		count++
	}
	return count
}

// countFramesWithin counts the video frames of a part that ends at endTime. A frame that starts earlier only because
// its timestamp is rounded belongs to the next part.
func (t *track) countFramesWithin(endTime int64) int {
	count := t.countFramesBefore(endTime - alignmentTolerance)
	for count < len(t.frames) && getEndTime(&t.frames[count]) <= endTime {
		count++
	}
	return count
}

// startsAt reports whether the first queued frame has the given decode time.
func (t *track) startsAt(decodeTime int64) bool {
	return len(t.frames) > 0 && abs(t.frames[0].DecodeTime-decodeTime) <= alignmentTolerance
}

// nextEntryNumber returns the lowest entry number that the track still needs, given that the session has seen every
// number below sessionNextEntry.
func (t *track) nextEntryNumber(sessionNextEntry uint64) uint64 {
	if len(t.entries) > 0 {
		return t.entries[0]
	}
	return max(t.nextEntry, sessionNextEntry)
}

func getEndTime(frame *media.Frame) int64 { return frame.DecodeTime + int64(frame.Duration) }

func getPresentationTime(frame *media.Frame) int64 {
	return frame.DecodeTime + int64(frame.CompositionOffset)
}

func abs(value int64) int64 { return max(value, -value) }
