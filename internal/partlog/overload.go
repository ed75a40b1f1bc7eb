package partlog

import (
	"slices"
	"time"
)

// A delay that most nodes share is an overload, and not a fault: no takeover can end it, and each adds to it. A node that has
// evidence of one raises its timeouts, takes over no working channel, and replaces only stores that have failed.
// See journal/placement.md.

const (
	// roundTripSampleCount is the number of ping intervals for which a slow round trip counts.
	roundTripSampleCount = 12
	// overloadDelayCount delays that began at different times show an overload. One pause or partition delays many pongs too, but all
	// from the same ping on, and it must not slow the next failover.
	overloadDelayCount = 3
)

// overload is a node's evidence of an overload.
type overload struct {
	observedAt time.Duration
	// longestDelay is the highest round trip of the present overload, or 0.
	longestDelay time.Duration
	// sharedDelay is the round trip that most peers have.
	sharedDelay  time.Duration
	recentDelays []delay
}

// delay is a period in which the pongs of one or more peers were overdue.
type delay struct {
	start, end time.Duration
}

func (n *Node) isOverloaded() bool { return n.readClock()-n.overload.observedAt < HoldDownPeriod }

func (o *overload) recordDelay(added delay) {
	if !slices.ContainsFunc(o.recentDelays, func(known delay) bool { return (known.start - added.start).Abs() < pingInterval/2 }) {
		o.recentDelays = append(o.recentDelays, added)
	}
}

// assessDelays ends the peers' current round trip samples, and updates the overload and commonDelay.
func (n *Node) assessDelays() {
	var excessRoundTrips, highRoundTrips []time.Duration
	var longestDelay time.Duration
	now, o := n.readClock(), &n.overload
	nodeCount, degradedCount, ineligibleCount := 1, 0, 0
	delayedCount := n.countConcurrentlyDelayedPeers()
	timelyCount := 0
	countDisk := func(health Health, load Load) {
		if health == HealthDegraded {
			degradedCount++
		} else if health == HealthGood && load.StoreCount > 0 { // An idle disk shows nothing.
			timelyCount++
		}
	}
	countDisk(n.health(), n.load)
	for _, p := range n.peers {
		if !p.isMonitored {
			continue
		}
		highest, secondHighest := p.takeHighestRoundTrips()
		if nodeCount++; highest > delayLimit {
			longestDelay = max(longestDelay, highest)
		}
		if !p.isEligibleWriter || !n.isResponsive(p) {
			ineligibleCount++
		}
		if !n.isResponsive(p) {
			continue
		}
		countDisk(p.health, p.load)
		excessRoundTrips, highRoundTrips = append(excessRoundTrips, p.roundTrip-calculateAllowance(p.queueDelay)), append(highRoundTrips, max(p.roundTrip, secondHighest))
	}
	o.recentDelays = slices.DeleteFunc(o.recentDelays, func(known delay) bool { return now-known.end > HoldDownPeriod/2 })
	// A fault affects at most one node, or one zone of three.
	switch maxFaultyCount := max(nodeCount/3, 1); {
	case delayedCount > maxFaultyCount && len(o.recentDelays) >= overloadDelayCount:
		o.observedAt, o.longestDelay = now, max(o.longestDelay, longestDelay)
	case degradedCount > max(maxFaultyCount, 2*timelyCount): // With more healthy disks, replacing the slow ones helps.
		o.observedAt = now
	case !n.isOverloaded():
		o.longestDelay = 0
	}
	o.sharedDelay = selectMedian(highRoundTrips)
	if ineligibleCount > 0 { // If every peer is an eligible writer, the delays were this node's own.
		o.sharedDelay = max(o.sharedDelay, o.longestDelay)
	}
	n.updateCommonDelay()
	// Suspensions, and not a handover of every channel, relieve a node that lacks CPU time.
	allowance := calculateAllowance(n.GetQueueDelay())
	if selectMedian(excessRoundTrips) > delayLimit+allowance && n.cpuState == cpuSpare {
		n.isolation.record(now)
	}
	// An etcd that confirms late is slow and not lost, and a handover would give it more work.
	if excess := now - n.stateConfirmedAt - n.getIsolationTimeout() - allowance; n.stateConfirmedAt != 0 && excess >= 0 {
		if n.lateConfirmationAt = now; excess >= min(2*n.confirmationDelay, HoldDownPeriod) {
			n.isolation.record(now)
		}
	}
}

// countConcurrentlyDelayedPeers returns the most peers whose periods from their first to their last slow sample overlap. Peers
// that are slow one after another have separate faults.
func (n *Node) countConcurrentlyDelayedPeers() int {
	var counts [roundTripSampleCount]int
	for _, p := range n.peers {
		for index := range counts {
			if p.isMonitored && min(slices.Max(p.roundTripSamples[:index+1]), slices.Max(p.roundTripSamples[index:])) > delayLimit {
				counts[index]++
			}
		}
	}
	return slices.Max(counts[:])
}

// takeHighestRoundTrips starts a new sample, and returns the two highest of the previous ones.
func (p *peer) takeHighestRoundTrips() (highest, secondHighest time.Duration) {
	sorted := p.roundTripSamples
	slices.Sort(sorted[:])
	copy(p.roundTripSamples[1:], p.roundTripSamples[:])
	p.roundTripSamples[0] = 0
	return sorted[roundTripSampleCount-1], sorted[roundTripSampleCount-2]
}

// selectMedian returns the lower median, or 0 if there are no values.
func selectMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
