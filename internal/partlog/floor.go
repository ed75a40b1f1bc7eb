package partlog

import (
	"math"
	"time"
)

// The floor is a State without a channel. It has the highest numbers of every state that etcd no longer holds. A channel name
// without a state starts from it, so numbers rise whatever the wall clocks say.

// MergeIntoFloor returns the floor that also covers a state.
func MergeIntoFloor(floor, state State) State {
	if state.DiscontinuityLimit > maxInheritedDiscontinuityCount {
		state.Epoch, state.DiscontinuityLimit = state.Epoch+1, 0
	}
	floor.SequenceLimit, floor.Generation = max(floor.SequenceLimit, state.SequenceLimit), max(floor.Generation, state.Generation)
	epoch, limit := max(floor.Epoch, state.Epoch), uint64(0)
	for _, merged := range []Numbering{floor.Numbering, state.Numbering} {
		// A low number of an earlier epoch is kept for the URLs that name no stream.
		if merged.Epoch == epoch || merged.DiscontinuityLimit <= maxInheritedDiscontinuityCount/2 {
			limit = max(limit, merged.DiscontinuityLimit)
		}
	}
	floor.Epoch, floor.DiscontinuityLimit = epoch, limit
	return floor
}

// RestoreFloor returns the floor after the restore of a backup that had the given limits at backupTime. No recovery can know
// the numbers of another, so each starts an epoch of its own, which random selects.
func RestoreFloor(floor State, backup Numbering, backupTime, now time.Time, random uint32) State {
	const epochCount = 1 << 20 // That of the streams of a channel.
	limit := estimateSequenceLimit(backup.SequenceLimit, backupTime, now)
	if backup.DiscontinuityLimit > maxInheritedDiscontinuityCount {
		backup.DiscontinuityLimit = 0
	}
	// The margin covers the timelines that were lost since the backup.
	discontinuityLimit := min(backup.DiscontinuityLimit+limit/restoredSequenceDivisor, maxInheritedDiscontinuityCount)
	floor.SequenceLimit, floor.DiscontinuityLimit = max(floor.SequenceLimit, limit), max(floor.DiscontinuityLimit, discontinuityLimit)
	floor.ShortReserveEnd = floor.SequenceLimit + minSequenceReserve
	floor.Epoch, floor.IsRestored = floor.Epoch+1+uint64(random%(epochCount-1)), true
	return floor
}

// ApplyRestoredFloor returns an existing state whose later timelines respect the result of RestoreFloor, and whether that changes it.
func (s State) ApplyRestoredFloor(floor State) (State, bool) {
	isChanged := s.RestoredEpoch < floor.Epoch
	s.RestoredSequenceLimit, s.RestoredEpoch = max(s.RestoredSequenceLimit, floor.SequenceLimit), floor.Epoch
	s.ShortReserveEnd = floor.ShortReserveEnd
	return s, isChanged
}

// CanSequenceLimitFollow reports whether a cluster that had the limit earlier can have the limit later without a loss. The end of
// a broadcast gives its reserve back.
func CanSequenceLimitFollow(later, earlier uint64) bool { return later+sequenceReserve >= earlier }

// estimateSequenceLimit returns a bound on the sequence numbers of a cluster whose highest limit was backupLimit at
// backupTime. The fixed margin covers 115 days of segments or 57 abandoned timelines, whatever the clocks say. The
// second one grows with the backup's age, so that a repeated restore starts above what followed the previous one. It
// grows as a square root, because some players need numbers below 2^31.
func estimateSequenceLimit(backupLimit uint64, backupTime, now time.Time) uint64 {
	const fixedMargin, ageFactor = 10_000_000, 50_000
	ageSeconds := max(now.Sub(backupTime).Seconds(), 0)
	return max(backupLimit+uint64(ageSeconds), countSecondsSinceEpoch(now)) + fixedMargin + uint64(ageFactor*math.Sqrt(ageSeconds))
}
