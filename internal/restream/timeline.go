package restream

import (
	"cmp"
	"math"
	"slices"

	"vaselka/internal/media"
)

const (
	// minFrameDistance keeps the times of a track distinct in RTMP's milliseconds.
	minFrameDistance = media.Timescale / 1000
	// maxSilenceTicks bounds the silence that one frame can cause.
	maxSilenceTicks = 10 * media.Timescale
)

// timeline gives the frames of one connection their times. Those of a continuous run keep their distances, so the target's clock is
// the host's. Each run starts where the previous one has ended, and the audio has no hole. It has no I/O and no clock.
type timeline struct {
	// offset is added to the times of the current run.
	offset int64
	// The end times follow the last frames, with offset and without decodeLead. nextVideoTime and nextAudioTime are the earliest for a frame.
	decodeEndTime, presentationEndTime, audioEndTime int64
	nextVideoTime, nextAudioTime                     int64
	// hasRunAudio reports that the current run has had an audio frame.
	hasRunAudio bool
	// decodeLead moves decode times ahead of negative composition offsets, which neither container allows.
	decodeLead int32
}

// startRun takes the run's first packets, which start with a keyframe.
func (t *timeline) startRun(packets []packet) {
	t.offset, t.hasRunAudio = math.MinInt64, false
	for _, next := range packets {
		if next.Track != media.AudioTrack {
			// Earlier B-frames may have had a larger composition offset.
			t.offset = max(t.offset, t.decodeEndTime-next.DecodeTime, t.presentationEndTime-next.DecodeTime-int64(next.CompositionOffset))
		}
	}
}

// retimePackets takes and returns packets in the order of their decode times.
func (t *timeline) retimePackets(packets []packet) (retimed []packet) {
	for _, next := range packets {
		t.decodeLead = max(t.decodeLead, -next.CompositionOffset)
	}
	for _, next := range packets {
		if next.DecodeTime += t.offset; next.Track != media.AudioTrack {
			if retimed = append(retimed, t.placePicture(next)); next.format.isSilent {
				retimed = t.appendSilence(retimed, next.format, t.decodeEndTime)
			}
		} else if t.hasRunAudio || next.DecodeTime+int64(next.Duration)/2 >= t.audioEndTime { // A run's first audio may precede its video.
			retimed = t.appendSilence(retimed, next.format, next.DecodeTime)
			retimed, t.hasRunAudio = append(retimed, t.placeAudio(next)), true
		}
	}
	slices.SortStableFunc(retimed, func(a, b packet) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
	return retimed
}

func (t *timeline) placePicture(next packet) packet {
	presentationTime := next.DecodeTime + int64(next.CompositionOffset)
	t.decodeEndTime = next.DecodeTime + int64(next.Duration)
	t.presentationEndTime = max(t.presentationEndTime, presentationTime+int64(next.Duration))
	next.DecodeTime = max(next.DecodeTime-int64(t.decodeLead), t.nextVideoTime)
	next.CompositionOffset, t.nextVideoTime = int32(max(presentationTime-next.DecodeTime, 0)), next.DecodeTime+minFrameDistance
	return next
}

func (t *timeline) placeAudio(next packet) packet {
	next.DecodeTime = max(next.DecodeTime, t.nextAudioTime)
	t.audioEndTime, t.nextAudioTime = next.DecodeTime+int64(next.Duration), next.DecodeTime+minFrameDistance
	return next
}

// appendSilence adds the whole frames that fit before endTime.
func (t *timeline) appendSilence(packets []packet, format *streamFormat, endTime int64) []packet {
	silence := packet{format.silentFrame, format}
	t.audioEndTime = max(t.audioEndTime, endTime-maxSilenceTicks)
	for silence.Data != nil && t.audioEndTime+int64(silence.Duration) <= endTime {
		silence.DecodeTime = t.audioEndTime
		packets = append(packets, t.placeAudio(silence))
	}
	return packets
}
