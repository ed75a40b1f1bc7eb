package partlog

import "time"

// Longer timeouts keep an overload of all origins from becoming a collapse. An origin that alone lacks CPU time must not ask for them:
// it may soon be too slow to hand a channel over, and then only the timeouts of its encoders and members move the channel.
// See journal/bugs/starved-origin-keeps-channels.md.

// maxSolitaryDelay is the highest delay that a node announces while most others have spare CPU time. Encoders then wait for 600 ms.
const maxSolitaryDelay = 35 * time.Millisecond

// starvation is a node's evidence that its lack of CPU time is its own.
type starvation struct {
	// hasIdleMajority reports that the node has no spare CPU time, and that most origins had when it last heard from them.
	hasIdleMajority bool
	// isFailure reports that they have confirmed that since the shortage began, and that the node can answer no barrier in time.
	isFailure bool
}

// updateStarvation runs after each sample of the queue delay.
func (n *Node) updateStarvation() {
	if n.starvation = (starvation{}); n.cpuState == cpuSpare {
		return
	}
	nodeCount, idleCount := 1, 0
	for _, p := range n.peers {
		if p.isMonitored {
			nodeCount++
			if n.isResponsive(p) && p.health == HealthGood && p.cpuState == cpuSpare {
				idleCount++
			}
		}
	}
	n.starvation.hasIdleMajority = 2*idleCount > nodeCount
	// A peer that shares so deep a shortage answers as an idle one until its first late sample has passed its queue.
	n.starvation.isFailure = n.starvation.hasIdleMajority && n.saturation.delay >= barrierTimeout && n.isSaturated() && n.isStarvedAlone() &&
		n.calculateEligibleShare(n.saturation.busySince+failureTimeout) > 0.5
}

// GetAnnouncedDelay returns the delay from which encoders and peers derive their timeouts for this node.
func (n *Node) GetAnnouncedDelay() time.Duration {
	if !n.starvation.hasIdleMajority {
		return n.GetQueueDelay()
	}
	delay := min(n.GetLoadDelay(), maxSolitaryDelay)
	if n.cpuState == cpuExhausted {
		return delay
	}
	return max(delay, n.stalls.calculateDelay())
}
