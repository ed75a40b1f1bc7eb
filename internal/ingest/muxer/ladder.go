package muxer

import (
	"slices"
)

// The rungs of a host's own ladder can pause at different pictures, because their B-frames differ. The packager needs them to
// hold and to catch up together. See journal/bugs/media-180-rungs-have-gaps-after-a-pause.md.

// maxTimingCount covers the longest MP4 fragment at 60 frames/s.
const maxTimingCount = 128

// pictureTiming holds a picture's decode time in the input and in the output, both less its rung's decodeShift.
type pictureTiming struct{ inputTime, outputTime int64 }

func (t *videoTrack) recordTiming(inputTime, outputTime int64) {
	if len(t.otherRungs) > 0 {
		t.timings = append(t.timings[max(len(t.timings)-maxTimingCount, 0):], pictureTiming{inputTime - t.decodeShift, outputTime - t.decodeShift})
	}
}

// findSharedTime returns the output time nearest to ownTime that another rung has given its picture of inputTime.
func (t *videoTrack) findSharedTime(inputTime, ownTime int64) (sharedTime int64, isFound bool) {
	measureDistance := func(a, b int64) int64 { return max(a-b, b-a) }
	var maxDistance int64 = maxRungSkew
	for _, other := range t.otherRungs {
		for _, timing := range other.timings {
			candidate := inputTime + timing.outputTime - timing.inputTime
			if distance := measureDistance(candidate, ownTime); distance < maxDistance && measureDistance(timing.inputTime+t.decodeShift, inputTime) < minFrameDuration {
				sharedTime, isFound, maxDistance = candidate, true, distance
			}
		}
	}
	return sharedTime, isFound
}

// linkRungs sets each track's otherRungs and decodeShift for a new session. The transcoder's rungs always have equal times.
func (m *Muxer) linkRungs() {
	for _, track := range m.video {
		track.otherRungs, track.decodeShift, track.isOnlyRung = nil, 0, len(m.video) == 1
	}
	for _, current := range m.session.rungs {
		current.track.decodeShift = int64(current.decodeShift)
		for _, other := range m.session.rungs {
			if other.track != current.track && !m.isTranscoded() {
				current.track.otherRungs = append(current.track.otherRungs, other.track)
			}
		}
	}
}

// listSynchronizedRungs returns the tracks that are held together with t, including t.
func (t *videoTrack) listSynchronizedRungs() []*videoTrack {
	if !t.isSynchronized() {
		return []*videoTrack{t}
	}
	return append(slices.DeleteFunc(slices.Clone(t.otherRungs), func(other *videoTrack) bool { return !other.isSynchronized() }), t)
}

// isSynchronized reports whether a rung has received pictures up to maxRungSkew before the newest of any other.
func (t *videoTrack) isSynchronized() bool {
	return len(t.otherRungs) > 0 && !t.isLost && !t.isUndeclared && !slices.ContainsFunc(t.otherRungs, func(other *videoTrack) bool {
		return other.latestTime-other.decodeShift > t.receivedTime-t.decodeShift+maxRungSkew
	})
}
