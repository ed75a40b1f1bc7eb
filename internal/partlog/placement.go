package partlog

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"vaselka/internal/cluster/topology"
)

// Load counts the open generations that name a node.
type Load struct {
	StoreCount  int
	WriterCount int
}

// addLoad counts a generation's members. A peer's load comes with its pongs, and between them only this node's own
// placements are added to it.
func (n *Node) addLoad(members []Member, delta int, isOwnPlacement bool) {
	for index, member := range members {
		counts := &n.load
		if p := n.peersByName[member.Name]; isOwnPlacement && p != nil && p.BootID == member.BootID {
			counts = &p.load
		} else if !member.isSameProcess(n.self) {
			continue
		}
		counts.StoreCount += delta
		if index == 0 {
			counts.WriterCount += delta
		}
	}
}

// candidate is a peer that could store a generation.
type candidate struct {
	*peer
	health Health
	// fullDiskCount is 1 for a peer that stores only gaps and ends.
	fullDiskCount int
	// canCommit reports that the peer has had at worst slow writes or one fault, so that commits may depend on it.
	canCommit bool
	// excessCount is 1 for a peer that has no capacity for the channel.
	excessCount int
	// moveCount is 1 for a peer that is no member during a zone loss, an overload or a shortage, when no store moves for balance alone.
	moveCount int
	cost      float64
}

// placeMembers returns this node followed by the best one or two peers, or nil if no peer can be the second store.
// assess lowers the health of peers about which the caller knows more than their pongs say.
//
// The members are on distinct machines. The second is in another zone if any peer there can commit, even slowly. Otherwise peers
// are ranked by health, then by adding a zone, then by load. A new third store is optional: it must be healthy and below its capacity,
// so that losing a zone does not overload the others.
func (c *channel) placeMembers(assess func(Member) Health) []Member {
	candidates := c.listCandidates(assess)
	members, chosen := []Member{c.node.self}, []topology.Node{c.node.config.Self}
	for len(members) < storeCount {
		candidates = slices.DeleteFunc(candidates, func(option candidate) bool {
			// A returning zone's etcd members must rejoin, and its other nodes start, before it receives stores.
			isReturning := c.node.readClock()-option.returnedAt < HoldDownPeriod
			isAvoided := isReturning || c.node.isOverloaded() || c.node.isZoneMissing() && countInZone(chosen, option.Zone) > 0
			isIneligibleAsThird := option.excessCount > 0 || option.health != HealthGood || isAvoided
			// A member whose disk is no slower than this node's stays. Over its capacity, it only ranks below a peer that has room.
			if c.state.findMember(option.Name) >= 0 {
				isIneligibleAsThird = option.health > min(c.node.health(), HealthDegraded) || assess(option.member()) != HealthGood
			}
			return option.Machine == chosen[len(chosen)-1].Machine || len(members) == copyCount && isIneligibleAsThird
		})
		if len(candidates) == 0 {
			break
		}
		rankZone := func(option candidate) int {
			if len(members) < copyCount && option.canCommit && option.Zone != chosen[0].Zone {
				return 0
			}
			return 1
		}
		best := slices.MinFunc(candidates, func(a, b candidate) int {
			return cmp.Or(
				cmp.Compare(a.fullDiskCount, b.fullDiskCount),
				cmp.Compare(rankZone(a), rankZone(b)),
				cmp.Compare(a.health, b.health),
				cmp.Compare(countInZone(chosen, a.Zone), countInZone(chosen, b.Zone)),
				cmp.Compare(a.excessCount, b.excessCount),
				cmp.Compare(a.moveCount, b.moveCount),
				cmp.Compare(a.cost, b.cost))
		})
		members, chosen = append(members, best.member()), append(chosen, best.Node)
	}
	if len(members) < copyCount {
		return nil
	}
	return members
}

func (c *channel) listCandidates(assess func(Member) Health) []candidate {
	n := c.node
	candidates := make([]candidate, 0, len(n.peers))
	// The loads differ by chance, and the more so the more nodes place channels on the same peers between two pongs.
	loadError := 1 + float64(min(len(n.peers), 3*candidateCount))/4
	for _, p := range n.peers {
		option := candidate{peer: p, health: max(p.health, assess(p.member()))}
		if option.health == HealthFailed || !n.isResponsive(p) || n.isDistant(p) {
			continue
		}
		if p.isDiskFull {
			option.fullDiskCount = 1
		}
		option.canCommit = p.health <= HealthDegraded && assess(p.member()) == HealthGood && (n.isOverloaded() || !p.diskFaults.areRecurring(n.readClock()))
		if c.state.findMember(p.Name) >= 0 {
			if p.health == HealthDegraded && n.isOverloaded() {
				option.health = assess(p.member())
			}
			// A member keeps the channel unless another peer has clearly less load, so that rebalancing ends.
			option.cost = 0.9*float64(p.load.StoreCount-1) - 2*loadError
			if p.load.StoreCount > p.capacity {
				option.excessCount = 1
			}
		} else {
			// Without the random term, every node that places a channel in the same instant would pick the same peer.
			random := float64(rand.NewPCG(c.seed, p.BootID).Uint64()>>11) / (1 << 53)
			option.cost = float64(p.load.StoreCount) + random*loadError
			if p.roundTrip-n.commonDelay > suspicionTimeout { // As a member, it would count as failed.
				option.health, option.canCommit = max(option.health, HealthDegraded), false
			}
			if !permissionsByState[p.cpuState].acceptsStores {
				option.health = max(option.health, HealthDegraded)
			}
			if p.countFreeSlots() <= 0 {
				option.excessCount = 1
			}
			if n.isZoneMissing() || n.isOverloaded() || n.readClock()-n.peerShortageAt < HoldDownPeriod {
				option.moveCount = 1
			}
		}
		candidates = append(candidates, option)
	}
	return candidates
}

// countFreeSlots returns how many more optional copies the peer takes. It takes none in the last tenth of its capacity
// and loses none up to its capacity, so a load in between is stable.
func (p *peer) countFreeSlots() int { return p.capacity - p.capacity/10 - p.load.StoreCount }

// drawOptionalChange reports whether to change the channel's stores to members now. All writers see the same loads
// until the next pongs, and together they would overshoot and then reverse the change, without end. The probability
// therefore shares the changes that are needed among those that they could make. See journal/placement.md.
func (c *channel) drawOptionalChange(members []Member) bool {
	n := c.node
	var added, removed *peer
	for _, p := range n.peers {
		wasMember, isMember := c.state.findMember(p.Name) >= 0, slices.Contains(members, p.member())
		if isMember && !wasMember {
			added = p
		} else if wasMember && !isMember {
			removed = p
		}
	}
	addsZone := n.countZones(members) > n.countZones(c.state.Members)
	var neededCount int
	switch {
	case addsZone && n.countZones(c.state.Members) == 1: // The loss of that zone would take every copy.
		return true
	case added != nil && removed != nil && !addsZone && removed.load.StoreCount > added.load.StoreCount:
		neededCount = min(added.countFreeSlots(), removed.load.StoreCount-added.load.StoreCount)
	case added != nil:
		neededCount = added.countFreeSlots()
	}
	possibleCount := float64(min(len(n.peers), 3*candidateCount)) * calculateOptionalRate(len(n.origins)) * (2 * pingInterval).Seconds()
	return n.config.Random.Float64()*possibleCount < float64(max(neededCount, 1))
}

// isZoneMissing reports whether a new third store must add a zone. Third copies in the remaining zones add half to
// their traffic when they can least carry it, and have to move again if the lost zone returns.
func (n *Node) isZoneMissing() bool { return n.readClock()-n.massFailureAt < RecoveryPeriod }

// selectRequiredStore returns the State.RequiredStore of a generation that this node writes.
func (n *Node) selectRequiredStore(members []Member) string {
	remote := slices.DeleteFunc(slices.Clone(members[1:]), func(member Member) bool { return n.peersByName[member.Name].Zone == n.config.Self.Zone })
	if len(members) < storeCount || len(remote) != 1 {
		return ""
	}
	return remote[0].Name
}

// countZones returns the number of zones of a generation that this node writes.
func (n *Node) countZones(members []Member) int {
	zones := map[string]bool{n.config.Self.Zone: true}
	for _, member := range members {
		if p := n.peersByName[member.Name]; p != nil {
			zones[p.Zone] = true
		}
	}
	return len(zones)
}

func countInZone(nodes []topology.Node, zone string) int {
	count := 0
	for index := range nodes {
		if nodes[index].Zone == zone {
			count++
		}
	}
	return count
}
