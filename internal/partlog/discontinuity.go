package partlog

import "vaselka/internal/media"

// Discontinuity sequence numbers rise across timelines, and must also stay small: hls.js scans an array of that length for each playlist.
const (
	// maxInheritedDiscontinuityCount is the number above which the next broadcast starts at 0 again, in a new epoch.
	maxInheritedDiscontinuityCount = 500_000
	// restoredSequenceDivisor derives a number from the media sequence after a restore, which grows with the age of the backup.
	restoredSequenceDivisor = 1000
	// discontinuityReserve is how far a record's number may exceed one that etcd or every member knows. The report of any one
	// member therefore bounds the numbers of a lost timeline, and a writer needs no etcd to go on.
	discontinuityReserve = 8
	// discontinuityLimitReserve is how far DiscontinuityLimit is set ahead, with each write of a state that has a commit. A segment adds at
	// most one discontinuity, so 4,000 remain when the sequence limit is raised.
	discontinuityLimitReserve = 4800
)

// findDiscontinuityLimit returns a number that no record of the channel exceeds.
func (s State) findDiscontinuityLimit() uint64 {
	if last := s.decodePreviousHeader(); isEnd(last) {
		return last.DiscontinuityCount
	}
	if s.HasWriter() && s.DiscontinuityLimit == 0 {
		return s.FirstDiscontinuityCount + s.SequenceLimit - s.FirstSequence
	}
	return s.DiscontinuityLimit
}

// selectFirstDiscontinuityCount returns the FirstDiscontinuityCount of the next timeline, which starts at firstSequence, and
// whether the numbers start again.
func (s State) selectFirstDiscontinuityCount(firstSequence uint64) (count uint64, isRestarted bool) {
	count = s.findDiscontinuityLimit()
	isRestarted = !s.IsOpen() && count > maxInheritedDiscontinuityCount
	// A player that was refused or offline has not seen the previous timeline's end, however long ago that was. Only the floor
	// shows that a name without a state may have had one.
	if s.ChannelID != 0 || s.SequenceLimit != 0 {
		count++
	}
	if isRestarted {
		count = 0
	} else if count > max(maxInheritedDiscontinuityCount, firstSequence/2) && count <= firstSequence {
		return firstSequence, false // An earlier release has numbered the broadcast, and marks a loss in this way.
	}
	if s.IsRestored || s.RestoredSequenceLimit != 0 {
		count = max(count, firstSequence/restoredSequenceDivisor)
	}
	return media.CalculateFirstDiscontinuityCount(count, s.IsOpen()), isRestarted
}

// canSendDiscontinuity reports whether DiscontinuityLimit and discontinuityReserve allow a record with the given number.
func (w *Writer) canSendDiscontinuity(count uint64) bool {
	if count <= w.channel.state.KnownDiscontinuityCount+discontinuityReserve {
		return true
	}
	if count > w.channel.state.DiscontinuityLimit {
		return false
	}
	for _, f := range w.listProbedFollowers() {
		if count > f.knownDiscontinuityCount+discontinuityReserve {
			return false
		}
	}
	return true
}

// abandonGeneration is State.closeWithoutReports, with the DiscontinuityLimit that the surviving members prove.
func (t *takeover) abandonGeneration() (closed State, needsTimeline bool) {
	closed, needsTimeline = t.channel.state.recordCommit(t.storedEnd).closeWithoutReports()
	for _, result := range t.reports {
		if !needsTimeline || result == nil || result.status != StatusOK {
			continue
		}
		count := max(closed.KnownDiscontinuityCount, result.discontinuityCount)
		closed.DiscontinuityLimit = min(closed.findDiscontinuityLimit(), count+discontinuityReserve)
	}
	return closed, needsTimeline
}
