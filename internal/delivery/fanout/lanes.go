package fanout

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

// A lane is an ordered stream of a link. On a far link, no lane waits for another.
const (
	// controlLane carries everything but the payloads of a far link.
	controlLane = 0
	// laneCount leaves one lane for each rung of the default ladder. Further rungs share the last.
	laneCount = 6
)

const (
	// minFarRoundTrip is the round-trip time from which a link is far. It is above that between the zones of a region.
	minFarRoundTrip = 20 * time.Millisecond
	// maxStandbyCount bounds the far parents to which a node stays connected without a channel.
	maxStandbyCount = 16
	// standbyInterval separates the attempts to connect to a standby parent.
	standbyInterval = 2 * time.Second
	// isolationDelay is the time after which an unanswered barrier may be waiting behind media.
	isolationDelay = barrierInterval / 2
	// minBacklogSize is the least parent.recentSize with which media can explain that several links are late at once. It is 1.3 Mbit/s.
	minBacklogSize = 32 << 10
	// isolationDuration is how long barriers keep their own connection after the last sign of a backlog.
	isolationDuration = 30 * time.Second
)

func (p *parent) isFar() bool { return p.roundTrip >= minFarRoundTrip }

// selectLane returns the lane of a payload, which has one rung if hasLanes.
func selectLane(rungs media.RungSet, hasLanes bool) int {
	if !hasLanes || rungs == 0 {
		return controlLane
	}
	return min(1+bits.TrailingZeros8(uint8(rungs)), laneCount-1)
}

// laneBitrates holds, for each lane above the lowest, the bit/s from which a ladder's lowest rung takes it. Each lies between two default rungs.
var laneBitrates = []int{600_000, 1_100_000, 2_100_000, 3_900_000}

// selectLadderLane is selectLane for a ladder whose lowest rung may be far above the default one, such as a pass-through show's.
// In the lowest lane, which yields to none, it would stop every other channel of a narrow link.
func selectLadderLane(ladder media.Ladder, rungs media.RungSet, hasLanes bool) int {
	lane := selectLane(rungs, hasLanes)
	if lane == controlLane || len(ladder) == 0 {
		return lane
	}
	offset, _ := slices.BinarySearch(laneBitrates, ladder[0].Bitrate+1)
	return min(lane+offset, laneCount-1)
}

// selectFetchLane returns the lane in which source sends a payload of the window.
func (c *channel) selectFetchLane(source *parent, payload payloadID) int {
	var ladder media.Ladder
	if source.hasLanes {
		if record := c.window.FindRecord(payload.position); record != nil {
			ladder = record.Ladder
		}
	}
	return selectLadderLane(ladder, payload.rungs, source.hasLanes)
}

// splitRungs returns each rung as its own set if hasLanes, and otherwise rungs unless it is empty.
func splitRungs(rungs media.RungSet, hasLanes bool) iter.Seq[media.RungSet] {
	return func(yield func(media.RungSet) bool) {
		for rungs != 0 {
			next := rungs
			if hasLanes {
				next &= -rungs
			}
			if rungs &^= next; !yield(next) {
				return
			}
		}
	}
}

func (t *tree) handleParentConnected(now time.Duration, connected *parent, roundTrip time.Duration) {
	if connected.link == nil {
		return
	}
	connected.roundTrip = roundTrip
	if connected.hasLanes = connected.isFar(); !connected.hasLanes {
		t.nearAddresses[connected.node.PeerAddress] = true
		if connected.isOnlyStandby {
			t.handleParentFailure(now, connected)
			delete(t.parents, connected.node.Name)
		}
		return
	}
	for _, state := range t.channelList {
		if state.route.subscribedTo == connected {
			state.route.subscribedTo = nil
			t.subscribeUpstream(now, state)
		}
	}
}

// connectStandbyParents measures each of the first candidates for a parent once, and keeps the links to those that are far.
// A channel's first viewer would otherwise wait two round trips for the handshakes.
func (t *tree) connectStandbyParents(now time.Duration) {
	if t.isRoot() || now < t.schedule.nextStandbyAt {
		return
	}
	t.schedule.nextStandbyAt = now + standbyInterval
	nodes := topology.RankNodes(t.self.Name, t.directory.ListNodes(topology.RoleOrigin))
	if t.self.Role == topology.RoleEdge && t.hasRelays() {
		nodes = t.selectOwnRegion(topology.RankNodes(t.self.Name, t.directory.ListNodes(topology.RoleRelay)))
	}
	nodes = nodes[:min(len(nodes), maxStandbyCount)]
	if len(nodes) == 0 {
		t.schedule.nextStandbyAt = now
	}
	maps.DeleteFunc(t.nearAddresses, func(address string, _ bool) bool {
		return !slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.PeerAddress == address })
	})
	for _, node := range nodes {
		switch known := t.parents[node.Name]; {
		case t.nearAddresses[node.PeerAddress]:
		case known == nil || known.link == nil:
			t.useParent(now, node).isOnlyStandby = true
		case known.isFar():
			known.lastUsedAt = now
		}
	}
}

// isolateBarriers gives barriers their own connection on each near link that has not answered the periodic one, because a
// backlog of media must not make a working parent suspect. It reports whether a link needs that barrier again.
func (t *tree) isolateBarriers(now time.Duration) (isRepeated bool) {
	if len(t.unansweredParents) == 0 || now < t.schedule.getIsolationTime() {
		return false
	}
	for _, late := range t.unansweredParents {
		if now >= late.isolatedUntil {
			if len(t.unansweredParents) > 1 && late.recentSize < minBacklogSize && late.fetchCounts[controlLane] == 0 {
				continue // A lack of CPU time is likelier, and a handshake on every link would add to it.
			}
			late.isolatedAt, isRepeated = now, true
		}
		late.isolatedUntil = now + isolationDuration
	}
	t.unansweredParents = t.unansweredParents[:0]
	return isRepeated
}

// watchForBacklog is called with each periodic barrier of a channel.
func (t *tree) watchForBacklog(now time.Duration, state *channel) {
	source := state.route.subscribedTo
	if source == nil || source.hasLanes || now < state.route.excusedUntil {
		return
	}
	if now < source.isolatedUntil && len(state.checkpoints) > 0 {
		source.isolatedUntil = now + isolationDuration
	}
	if source.lastPeriodicAt != now {
		source.lastPeriodicAt, t.unansweredParents = now, append(t.unansweredParents, source)
	}
}
