package packager

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"vaselka/internal/media"
)

// Updates take effect in the order in which they have arrived at control nodes, or not at all. See journal/order-of-updates.md.

const (
	// maxRequestAge exceeds the time for which a control node repeats a command.
	maxRequestAge = 30 * time.Second
	// orderTolerance is the interval within which two requests whose order is not known count as simultaneous.
	orderTolerance = 20 * time.Millisecond
	// maxClockTolerance is the error of a far control node's clock, a round trip at worst, that counts in a bid's favor at a cue's end.
	maxClockTolerance = 200 * time.Millisecond
)

// NodeArrival bounds the arrival of a request on the monotonic clock of the control node that has received it.
type NodeArrival struct {
	// ClockID identifies that clock. It is 0 in a command of a release that does not measure arrivals.
	ClockID  uint64        `json:"clock_id"`
	Earliest time.Duration `json:"earliest"`
	Latest   time.Duration `json:"latest"`
}

// arrival bounds the arrival of a request on the Packager's clock, and on that of its control node.
type arrival struct {
	earliestTime, latestTime time.Time
	node                     NodeArrival
}

func newArrival(command CueCommand, now time.Time) arrival {
	latestTime := now.Add(-command.RequestAge)
	return arrival{latestTime.Add(-command.AgeUncertainty), latestTime, command.NodeArrival}
}

// calculateTolerance returns by how much latestTime may follow a cue's end. It excludes the control node's own uncertainty, which is
// as long as its stall.
func (a arrival) calculateTolerance() time.Duration {
	clockError := a.latestTime.Sub(a.earliestTime) - (a.node.Latest - a.node.Earliest)
	return min(max(clockError, orderTolerance), maxClockTolerance)
}

// measureLead returns the least and the most by which a can have preceded other. One node's clock needs no conversion.
func (a arrival) measureLead(other arrival) (minLead, maxLead time.Duration) {
	if a.node.ClockID != 0 && a.node.ClockID == other.node.ClockID {
		return other.node.Earliest - a.node.Latest, other.node.Latest - a.node.Earliest
	}
	return other.earliestTime.Sub(a.latestTime), other.latestTime.Sub(a.earliestTime)
}

// precedes reports whether a's upper bound is below that of other.
func (a arrival) precedes(other arrival) bool {
	if a.node.ClockID != 0 && a.node.ClockID == other.node.ClockID {
		return a.node.Latest < other.node.Latest
	}
	return a.latestTime.Before(other.latestTime)
}

// findQueueIndex returns the index in p.pendingCues at which added precedes the later changes of its cue.
func (p *Packager) findQueueIndex(added pendingCue) int {
	index := slices.IndexFunc(p.pendingCues, func(pending pendingCue) bool {
		switch first, second := added.command, pending.command; {
		case first.ID != second.ID || first.Action == CueStart || second.Action == CueStart:
			return false
		case first.Sequence != 0 && second.Sequence != 0:
			return first.Sequence < second.Sequence
		default:
			return added.arrival.precedes(pending.arrival)
		}
	})
	if index < 0 {
		return len(p.pendingCues)
	}
	return index
}

// updateOrder describes the updates that this Packager has applied. Records carry only its restatements.
type updateOrder struct {
	startTime time.Time
	// assignments holds each control node's newest update of an attribute, for maxRequestAge.
	assignments  map[attributeKey][]assignment
	restatements restatementFilter
}

type attributeKey struct{ cueID, name string }

// assignment is the part of an update that sets one attribute.
type assignment struct {
	arrival
	hasSequence bool
	// followsEarlierWriters reports that no earlier writer has set the attribute for a later request.
	followsEarlierWriters bool
}

// checkOrder refuses an update that would overwrite a value which a later request has set, or may have set. The refusal is final
// only if later requests have set everything that the update would change.
func (o *updateOrder) checkOrder(cues cueList, pending pendingCue, now time.Time) (orderErr error) {
	command, index := pending.command, cues.findNewest(pending.command.ID)
	if command.Action != CueUpdate || index < 0 {
		return nil
	}
	var conflictErr error
	hasOtherChange := false
	for _, change := range command.Attributes {
		if change.Value == getAttributeValue(cues[index], change.Name) {
			continue
		}
		minLead, maxLead := o.measureAttributeLead(pending, change.Name)
		isUnknown := maxLead > orderTolerance || now.Sub(pending.arrival.earliestTime) > maxRequestAge
		assignments := o.assignments[attributeKey{command.ID, change.Name}]
		if pending.arrival.earliestTime.Before(o.startTime) && !slices.ContainsFunc(assignments, func(other assignment) bool { return other.followsEarlierWriters }) {
			isUnknown = isUnknown || o.mayHaveBeenSet(cues, command, change.Name)
		}
		if isUnknown || minLead > 0 {
			orderErr = fmt.Errorf("%w: a later request may have set attribute %s of cue %q; send the current values again", ErrCueOrderUnknown, change.Name, command.ID)
		}
		if hasOtherChange = hasOtherChange || minLead == 0; minLead > 0 {
			conflictErr = fmt.Errorf("%w: a request that arrived %v later has set attribute %s of cue %q", ErrCueConflict, minLead.Round(time.Microsecond), change.Name, command.ID)
		}
	}
	if hasOtherChange {
		return orderErr
	}
	return conflictErr
}

// measureAttributeLead returns the least and the most by which an update can have preceded the latest one that has set an attribute.
// Neither is negative. Two updates with a sequence are not compared.
func (o *updateOrder) measureAttributeLead(pending pendingCue, name string) (minLead, maxLead time.Duration) {
	for _, other := range o.assignments[attributeKey{pending.command.ID, name}] {
		if !other.hasSequence || pending.command.Sequence == 0 {
			otherMinLead, otherMaxLead := pending.arrival.measureLead(other.arrival)
			minLead, maxLead = max(minLead, otherMinLead), max(maxLead, otherMaxLead)
		}
	}
	return minLead, maxLead
}

// dropOvertakenDuration returns an update of several attributes without its duration if a later request has set that, as when a lot's
// extension overtakes a bid. No other attribute may be dropped: it may be the price, whose every confirmed value must be a revision.
func (o *updateOrder) dropOvertakenDuration(pending pendingCue) CueCommand {
	command, index := pending.command, findAttribute(pending.command.Attributes, media.CueDurationName)
	if minLead, _ := o.measureAttributeLead(pending, media.CueDurationName); command.Action == CueUpdate && index >= 0 && len(command.Attributes) > 1 && minLead > 0 {
		command.Attributes = slices.Delete(slices.Clone(command.Attributes), index, index+1)
	}
	return command
}

// mayHaveBeenSet reports whether an earlier writer may have set an attribute of the command's cue, which must exist, since its
// request. The clocks of two writers cannot be compared.
func (o *updateOrder) mayHaveBeenSet(cues cueList, command CueCommand, name string) bool {
	newest, knownRevision := cues[cues.findNewest(command.ID)], max(command.KnownRevision, 1)
	revisions := slices.DeleteFunc(slices.Clone(cues), func(cue media.Cue) bool { return cue.ID != command.ID || cue.Revision < knownRevision })
	// A revision that has left the records may have had any value.
	isComplete := len(revisions) > 0 && len(revisions) == newest.Revision-knownRevision+1
	hasOtherValue := func(cue media.Cue) bool { return getAttributeValue(cue, name) != getAttributeValue(newest, name) }
	return !isComplete || slices.ContainsFunc(revisions, hasOtherValue) || !o.restatements.findElement(command.ID, name).IsZero()
}

// recordUpdate adds a command that has succeeded on cues, in a record of the given date. A repetition of an applied request sets nothing.
func (o *updateOrder) recordUpdate(cues cueList, pending pendingCue, date time.Time) {
	command, index := pending.command, cues.findNewest(pending.command.ID)
	if command.Action != CueUpdate || slices.Contains(cues[index].Tracking.RequestIDs, command.RequestID) {
		return
	}
	if o.assignments == nil {
		o.assignments = map[attributeKey][]assignment{}
	}
	for _, change := range command.Attributes {
		isRestated := change.Value == getAttributeValue(cues[index], change.Name)
		if isRestated {
			*o.restatements.findElement(command.ID, change.Name) = date
		}
		key := attributeKey{command.ID, change.Name}
		added := assignment{pending.arrival, command.Sequence != 0, !isRestated || !pending.arrival.earliestTime.Before(o.startTime)}
		o.assignments[key] = addAssignment(o.assignments[key], added)
	}
	maps.DeleteFunc(o.assignments, func(_ attributeKey, assignments []assignment) bool {
		return !slices.ContainsFunc(assignments, func(other assignment) bool { return pending.arrival.latestTime.Sub(other.latestTime) <= maxRequestAge })
	})
}

// addAssignment keeps the newest assignment of each control node, with and without a sequence.
func addAssignment(assignments []assignment, added assignment) []assignment {
	index := slices.IndexFunc(assignments, func(other assignment) bool {
		return other.node.ClockID == added.node.ClockID && other.hasSequence == added.hasSequence
	})
	if index < 0 {
		return append(assignments, added)
	}
	known := &assignments[index]
	if known.precedes(added.arrival) {
		known.arrival = added.arrival
	}
	known.followsEarlierWriters = cmp.Or(known.followsEarlierWriters, added.followsEarlierWriters)
	return assignments
}

// restatementFilter is a Bloom filter of the attributes that an update has set to their current value, which no revision shows.
// Each element is the date of the newest such record, or zero.
type restatementFilter [64]time.Time

func (f *restatementFilter) findElement(cueID, name string) *time.Time {
	return &f[hashText(cueID+"/"+name)%uint64(len(f))]
}

// buildMask returns a bit for each element that is at most maxRequestAge older than date.
func (f *restatementFilter) buildMask(date time.Time) (mask uint64) {
	for index, element := range f {
		if !element.IsZero() && date.Sub(element) <= maxRequestAge {
			mask |= 1 << index
		}
	}
	return mask
}

func (f *restatementFilter) addMask(mask uint64, date time.Time) {
	for index := range f {
		if mask&(1<<index) != 0 {
			f[index] = date
		}
	}
}

func getAttributeValue(cue media.Cue, name string) string {
	if index := findAttribute(cue.Attributes, name); index >= 0 {
		return cue.Attributes[index].Value
	}
	return ""
}
