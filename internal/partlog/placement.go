package partlog

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
)

// zoneReturnTimeout is how long after a mass failure a new third store must add a zone. Third copies in the remaining
// zones add half to their traffic when they can least carry it, and have to move again if the lost zone returns.
const zoneReturnTimeout = time.Minute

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
	// otherStoreCount excludes the channel that is being placed.
	otherStoreCount int
	// moveCount is 1 for a peer that is no member while a zone is missing, when no store moves for balance alone.
	moveCount int
	cost      float64
}

// placeMembers returns this node followed by the best one or two peers, or nil if no peer can be the second store.
// assess lowers the health of peers about which the caller knows more than their pongs say.
//
// The members are on distinct machines. Peers are ranked by health, then by adding a zone, then by load. A third
// store is optional: it must be healthy and below its capacity, so that losing a zone does not overload the others.
func (c *channel) placeMembers(assess func(Member) Health) []Member {
	candidates := c.listCandidates(assess)
	members, chosen := []Member{c.node.self}, []topology.Node{c.node.config.Self}
	for len(members) < storeCount {
		candidates = slices.DeleteFunc(candidates, func(option candidate) bool {
			isAvoided := c.node.isOverloaded() || c.node.isZoneMissing() && countInZone(chosen, option.Zone) > 0
			isUnfitAsThird := option.health != HealthGood || option.otherStoreCount >= option.capacity ||
				isAvoided && c.state.findMember(option.Name) < 0
			return option.Machine == chosen[len(chosen)-1].Machine || len(members) == copyCount && isUnfitAsThird
		})
		if len(candidates) == 0 {
			break
		}
		best := slices.MinFunc(candidates, func(a, b candidate) int {
			return cmp.Or(
				cmp.Compare(a.health, b.health),
				cmp.Compare(countInZone(chosen, a.Zone), countInZone(chosen, b.Zone)),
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
	for _, p := range n.peers {
		option := candidate{peer: p, health: max(p.health, assess(p.member())), otherStoreCount: p.load.StoreCount}
		if option.health == HealthFailed || !n.isResponsive(p) {
			continue
		}
		if c.state.findMember(p.Name) >= 0 {
			// A member keeps the channel unless another peer has clearly less load, so that rebalancing ends.
			option.otherStoreCount--
			option.cost = 0.9*float64(option.otherStoreCount) - 1
		} else {
			// Without the random term, every node that places a channel in the same instant would pick the same peer.
			// The term grows with the number of nodes that have this peer as a candidate.
			random := float64(rand.NewPCG(c.seed, p.BootID).Uint64()>>11) / (1 << 53)
			option.cost = float64(option.otherStoreCount) + random*(1+float64(min(len(n.peers), 3*candidateCount))/4)
			if n.isZoneMissing() {
				option.moveCount = 1
			}
		}
		candidates = append(candidates, option)
	}
	return candidates
}

func (n *Node) isZoneMissing() bool { return n.readClock()-n.massFailureAt < zoneReturnTimeout }

func countInZone(nodes []topology.Node, zone string) int {
	count := 0
	for index := range nodes {
		if nodes[index].Zone == zone {
			count++
		}
	}
	return count
}
