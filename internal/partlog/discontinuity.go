package partlog

import "vaselka/internal/media"

// Discontinuity sequence numbers rise across timelines, and must also stay small: hls.js scans an array of that length for each playlist.
const (
	// maxInheritedDiscontinuityCount is the number above which the next broadcast starts at 0 again.
	maxInheritedDiscontinuityCount = 500_000
	// restoredSequenceDivisor derives a number from the media sequence after a restore, which grows with the age of the backup.
	restoredSequenceDivisor = 1000
)

// InheritDiscontinuityCount returns the lowest number of a broadcast that follows one which reached count.
func InheritDiscontinuityCount(count uint64) uint64 {
	if count > maxInheritedDiscontinuityCount {
		return 0
	}
	return count
}

// MergeDiscontinuityLimits returns the floor that covers another state's limit. Earlier releases used media sequence numbers, which
// cannot be continued. They must not restart the floor of all other channels.
func MergeDiscontinuityLimits(floor, limit uint64) uint64 {
	if limit > 2*maxInheritedDiscontinuityCount {
		return floor
	}
	return InheritDiscontinuityCount(max(floor, limit))
}

// EstimateDiscontinuityLimit returns the floor after a restore that has chosen sequenceLimit. The margin covers the timelines
// that were lost since the backup.
func EstimateDiscontinuityLimit(backupLimit, sequenceLimit uint64) uint64 {
	return min(InheritDiscontinuityCount(backupLimit)+sequenceLimit/restoredSequenceDivisor, maxInheritedDiscontinuityCount)
}

// findDiscontinuityLimit returns a number that no record of the channel exceeds. A segment adds at most one discontinuity.
func (s State) findDiscontinuityLimit() uint64 {
	if last := s.decodePreviousHeader(); isEnd(last) {
		return last.DiscontinuityCount
	}
	if s.HasWriter() && s.DiscontinuityLimit == 0 {
		return s.FirstDiscontinuityCount + s.SequenceLimit - s.FirstSequence
	}
	return s.DiscontinuityLimit
}

// selectFirstDiscontinuityCount returns the FirstDiscontinuityCount of the next timeline, which starts at firstSequence.
func (s State) selectFirstDiscontinuityCount(channelID, firstSequence uint64) uint64 {
	count := s.findDiscontinuityLimit()
	// Players may still have the previous playlist, and those of a deleted channel may not have seen its end.
	if s.HasWriter() || s.ChannelID != 0 && s.ChannelID != channelID {
		count++
	}
	if !s.IsOpen() {
		count = InheritDiscontinuityCount(count)
	} else if count > max(maxInheritedDiscontinuityCount, firstSequence/2) && count <= firstSequence {
		return firstSequence // An earlier release has numbered the broadcast, and marks a loss in this way.
	}
	if s.IsRestored || s.RestoredSequenceLimit != 0 {
		count = max(count, firstSequence/restoredSequenceDivisor)
	}
	return media.CalculateFirstDiscontinuityCount(count, s.IsOpen())
}
