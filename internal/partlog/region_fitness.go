package partlog

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
)

// A region is fit to carry a show if it has origins on copyCount machines that answer, do not drain, and can store a payload, and if another region
// can connect to it. Each origin judges its own region, and sends the verdict with its grants. Placement, drains, moves and the routing
// of encoders all use this verdict. See journal/bugs/loss-605-region-cannot-carry-its-shows.md.

// unfitnessDelay outlasts the replacement of a reset connection, and the time in which a region's origins learn of each other's drain.
const unfitnessDelay = 2 * probeInterval

// regionFitness holds a node's verdicts as of its last tick.
type regionFitness struct {
	// unfitSince is when this node's region last became unfit, or 0 if it is fit.
	unfitSince time.Duration
	// lackedSpaceAt is the last time at which the region was unfit and this node's disk full.
	lackedSpaceAt time.Duration
	// fitRegions lists the other regions that are fit and reachable, nearest first.
	fitRegions []string
}

// canStoreShows reports whether this node's region can commit a payload now, and after the drains that are in progress.
func (n *Node) canStoreShows() bool {
	machines := make([]string, 0, copyCount)
	if n.canBecomeWriter() && !n.disk.isFull {
		machines = append(machines, n.config.Self.Machine)
	}
	for _, p := range n.peers {
		isUsable := p.isMonitored && !n.isSuspected(p) && !p.IsDraining && p.health <= HealthDegraded && !p.isDiskFull
		if isUsable && !slices.Contains(machines, p.Machine) {
			if machines = append(machines, p.Machine); len(machines) == copyCount {
				return true
			}
		}
	}
	return false
}

// isUnreachable reports whether other regions answer, and none has been able to connect to this node for longer than a link takes to recover.
// Their viewers cannot get its shows either.
func (n *Node) isUnreachable() (isUnreachable bool) {
	for _, a := range n.regionLeases.arbiters {
		if n.isSilentArbiter(a) {
			continue
		}
		if isUnreachable = a.reversedSince != 0 && a.answeredAt-a.reversedSince > ProgressTimeout+failureTimeout; !isUnreachable {
			break
		}
	}
	return isUnreachable
}

func (n *Node) updateRegionFitness() {
	f := &n.regionFitness
	if len(n.regionLeases.arbiters) == 0 || n.canStoreShows() && !n.isUnreachable() {
		f.unfitSince = 0
	} else {
		f.unfitSince = cmp.Or(f.unfitSince, n.readClock())
	}
	if n.disk.isFull && n.isRegionUnfit() {
		f.lackedSpaceAt = n.readClock()
	}
	if n.regionLeases.requestedAt >= n.tickedAt {
		f.fitRegions = n.findFitRegions(n.isUsableArbiter)
	}
}

// findFitRegions returns, nearest first, the other regions that copyCount of the selected arbiters, and the directory, show to be fit.
func (n *Node) findFitRegions(isSelected func(*regionArbiter) bool) (regions []string) {
	arbiters := slices.DeleteFunc(slices.Clone(n.regionLeases.arbiters), func(a *regionArbiter) bool { return a.isRegionUnfit || !isSelected(a) })
	slices.SortStableFunc(arbiters, func(a, b *regionArbiter) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	for index, a := range arbiters {
		isFirst := countInRegion(arbiters[:index], a.region) == 0
		if isFirst && a.region != n.config.Self.Region && countInRegion(arbiters, a.region) >= copyCount && topology.SelectRegionOrigins(n.origins, a.region) != nil {
			regions = append(regions, a.region)
		}
	}
	return regions
}

// ListFitRegions returns the other regions that can carry a show and that this node reaches, nearest first. The slice is never modified.
func (n *Node) ListFitRegions() []string { return n.regionFitness.fitRegions }

func (n *Node) isRegionUnfit() bool {
	return n.regionFitness.unfitSince != 0 && n.measureSilence(n.regionFitness.unfitSince) >= unfitnessDelay
}

// refusesDistantChannels is the verdict that other regions get. It outlasts full disks, which have space again as soon as their shows have left.
func (n *Node) refusesDistantChannels() bool {
	return n.isRegionUnfit() || n.readClock()-n.regionFitness.lackedSpaceAt < RecoveryPeriod
}

// isEvacuating reports whether this region's channels and encoders must go to another region.
func (n *Node) isEvacuating() bool { return n.isRegionUnfit() && len(n.regionFitness.fitRegions) > 0 }

// mayEvacuate reports whether another region is fit, or was so before a silence that is too short to show its loss.
func (n *Node) mayEvacuate() bool {
	return len(n.findFitRegions(func(a *regionArbiter) bool {
		return n.isUsableArbiter(a) || a.answeredAt != 0 && a.health != HealthDraining && n.areStatesFresh() && n.readClock()-a.answeredAt < HoldDownPeriod
	})) > 0
}
