package packager

import (
	"cmp"
	"math"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
	"vaselka/internal/media/fmp4"
)

const (
	// A playlist's BANDWIDTH is peakFactor times a rung's bitrate, and players allow a live segment to exceed that by
	// the same factor.
	peakFactor = 1.25
	// A rung's bitrate is compared with its media after each period of periodSegmentCount segments. It changes only
	// outside these factors, because each change is a write to the cluster's metadata.
	periodSegmentCount = 16
	maxMeanFactor      = 1.15
	minMeanFactor      = 0.75
	// A segment raises a rung's frame rate if it exceeds it by this factor.
	maxFrameRateFactor = 1.15
)

// rendition is one rung of the broadcast's ladder.
type rendition struct {
	// trackIndex is that of the session's video track that the rung carries.
	trackIndex int
	// These count the frames of the current segment. The bitrates are those of the period's segments.
	segmentFrameCount int
	segmentSize       int
	bitrateSum        int
	peakBitrate       int
}

// buildLadder returns a session's ladder. It has every name of the previous one, because viewers hold the URLs. A name
// that no track has goes to the nearest track with a new name or, once there is none, to a copy of the nearest track.
func buildLadder(previous, tracks media.Ladder) (ladder media.Ladder, renditions []rendition) {
	names := make([][]string, len(tracks))
	var unmatched media.Ladder
	for _, rung := range previous {
		if index := tracks.FindRung(rung.Name); index >= 0 {
			names[index] = []string{rung.Name}
		} else {
			unmatched = append(unmatched, rung)
		}
	}
	for _, rung := range unmatched {
		measureDistance := func(index int) int64 {
			return abs(int64(tracks[index].Width*tracks[index].Height - rung.Width*rung.Height))
		}
		nearest := 0
		for index := range tracks {
			if cmp.Or(min(len(names[index]), 1)-min(len(names[nearest]), 1), cmp.Compare(measureDistance(index), measureDistance(nearest))) < 0 {
				nearest = index
			}
		}
		names[nearest] = append(names[nearest], rung.Name)
	}
	for index, rung := range tracks {
		if rung.HasCaptions, rung.CaptionLanguage = false, ""; names[index] == nil {
			names[index] = []string{rung.Name}
		}
		for _, rung.Name = range names[index] {
			ladder, renditions = append(ladder, rung), append(renditions, rendition{trackIndex: index})
		}
	}
	ladder.InheritCaptions(previous)
	return ladder, renditions
}

// removeExcessCopies removes copies of tracks until the ladder's peak is within maxBitrate. Their viewers must change rungs,
// whereas the limit would end the show for all. Of a track's names the first stays, and the lower former rungs go first.
func removeExcessCopies(ladder media.Ladder, renditions []rendition, maxBitrate int) (media.Ladder, []rendition) {
	for {
		bitrate, costliest := 0, -1
		for index, rung := range ladder {
			bitrate += rung.Bitrate
			isCopy := index > 0 && renditions[index].trackIndex == renditions[index-1].trackIndex
			if isCopy && (costliest < 0 || rung.Bitrate > ladder[costliest].Bitrate) {
				costliest = index
			}
		}
		if costliest < 0 || float64(bitrate)*peakFactor <= float64(maxBitrate) {
			return ladder, renditions
		}
		ladder, renditions = slices.Delete(ladder, costliest, costliest+1), slices.Delete(renditions, costliest, costliest+1)
	}
}

// countCopies returns the number of rungs that store a frame of the given media.Frame.Track.
func (s *session) countCopies(trackIndex int) (count int) {
	for index := range s.renditions {
		if trackIndex == media.AudioTrack || s.renditions[index].trackIndex == trackIndex {
			count++
		}
	}
	return count
}

// measureSegment corrects the ladder with the segment that has ended. Bitrates are never below the declared ones.
func (s *session) measureSegment(duration int64) {
	s.measuredSegmentCount = (s.measuredSegmentCount + 1) % periodSegmentCount
	lowerBitrate := 0
	for index := range s.renditions {
		measured, bitrate := &s.renditions[index], float64(s.ladder[index].Bitrate)
		segmentBitrate := int(int64(measured.segmentSize) * 8 * media.Timescale / duration)
		frameRate := computeFrameRate(measured.segmentFrameCount, duration)
		measured.peakBitrate = max(measured.peakBitrate, segmentBitrate)
		measured.bitrateSum += segmentBitrate
		if float64(segmentBitrate) > bitrate*peakFactor*peakFactor {
			bitrate = float64(segmentBitrate)
		}
		if s.measuredSegmentCount == 0 {
			mean := float64(measured.bitrateSum / periodSegmentCount)
			if required := max(mean, float64(measured.peakBitrate)/peakFactor); mean > bitrate*maxMeanFactor || required < bitrate*minMeanFactor {
				bitrate = required
			}
			*measured = rendition{trackIndex: measured.trackIndex}
		}
		lowerBitrate = max(int(bitrate), lowerBitrate, s.format.Video[measured.trackIndex].Rung.Bitrate)
		s.updateRung(index, lowerBitrate, frameRate)
	}
}

// measurePart adds a part to the segment of a rung. The first one gives the rung its frame rate, and any can show captions.
func (s *session) measurePart(rungIndex int, fragment *fmp4.Fragment) {
	measured, frames := &s.renditions[rungIndex], fragment.Video
	measured.segmentSize += fragment.DataSize()
	measured.segmentFrameCount += len(frames)
	duration := getEndTime(&frames[len(frames)-1]) - frames[0].DecodeTime
	if rung := &s.ladder[rungIndex]; rung.FrameRate == 0 && duration >= int64(partTarget)/2 {
		s.updateRung(rungIndex, rung.Bitrate, computeFrameRate(len(frames), duration))
	}
	if !s.ladder[rungIndex].HasCaptions && slices.ContainsFunc(frames, func(frame media.Frame) bool { return bitstream.HasPrimaryCaptions(frame.Data) }) {
		s.ladder = slices.Clone(s.ladder) // Headers share the old one.
		for index := range s.ladder {
			s.ladder[index].HasCaptions = true
		}
	}
}

func computeFrameRate(frameCount int, duration int64) float64 {
	return math.Round(float64(frameCount) * media.Timescale / float64(duration))
}

func (s *session) updateRung(index, bitrate int, frameRate float64) {
	rung := s.ladder[index]
	if rung.Bitrate = bitrate; frameRate > rung.FrameRate*maxFrameRateFactor {
		rung.FrameRate = frameRate
	}
	if rung != s.ladder[index] {
		s.ladder = slices.Clone(s.ladder) // Headers share the old one.
		s.ladder[index] = rung
	}
}
