package topology

import "iter"

// Ranking gives the start of a key's rendezvous order of a fixed list of nodes, without sorting the rest.
type Ranking struct {
	// zones has the nodes of each zone, without scores.
	zones     [][]rankedNode
	nodeCount int
}

type rankedNode struct {
	// value is the hash of the name in a Ranking, and otherwise the score.
	value uint64
	index int
}

// NewRanking ranks those of nodes that isIncluded accepts.
func NewRanking(nodes []Node, isIncluded func(*Node) bool) *Ranking {
	ranking, indexByZone := new(Ranking), map[string]int{}
	for index := range nodes {
		if node := &nodes[index]; isIncluded(node) {
			zoneIndex, isKnown := indexByZone[node.Zone]
			if !isKnown {
				zoneIndex, indexByZone[node.Zone], ranking.zones = len(ranking.zones), len(ranking.zones), append(ranking.zones, nil)
			}
			ranking.zones[zoneIndex] = append(ranking.zones[zoneIndex], rankedNode{hashName(node.Name), index})
			ranking.nodeCount++
		}
	}
	return ranking
}

// CountZones returns the number of zones that have a node.
func (r *Ranking) CountZones() int { return len(r.zones) }

// IterateInterleaved yields the indexes of the nodes in the order of RankNodes and then InterleaveZones. Its cost is linear in the
// number of nodes for each fourfold growth of the prefix that the caller reads.
func (r *Ranking) IterateInterleaved(key string) iter.Seq[int] {
	return func(yield func(int) bool) {
		keyHash, yieldedCount := hashText(key), 0
		for firstRound, roundCount := 0, 4; yieldedCount < r.nodeCount; firstRound, roundCount = roundCount, 4*roundCount {
			leaders := make([][]rankedNode, len(r.zones))
			for index, zone := range r.zones {
				leaders[index] = selectHighest(zone, keyHash, roundCount)
			}
			round := make([]rankedNode, 0, len(r.zones))
			for roundIndex := firstRound; roundIndex < roundCount && yieldedCount < r.nodeCount; roundIndex++ {
				round = round[:0]
				for _, zone := range leaders {
					if roundIndex < len(zone) {
						round = insertDescending(round, zone[roundIndex])
					}
				}
				for _, node := range round {
					if yieldedCount++; !yield(node.index) {
						return
					}
				}
			}
		}
	}
}

// selectHighest returns the count nodes with the highest scores, in descending order.
func selectHighest(nodes []rankedNode, keyHash uint64, count int) []rankedNode {
	highest := make([]rankedNode, 0, min(count, len(nodes)))
	for _, node := range nodes {
		score := mixBits(keyHash ^ node.value)
		if len(highest) == count {
			if score <= highest[count-1].value {
				continue
			}
			highest = highest[:count-1]
		}
		highest = insertDescending(highest, rankedNode{score, node.index})
	}
	return highest
}

func insertDescending(nodes []rankedNode, node rankedNode) []rankedNode {
	nodes = append(nodes, node)
	index := len(nodes) - 1
	for ; index > 0 && nodes[index-1].value < node.value; index-- {
		nodes[index] = nodes[index-1]
	}
	nodes[index] = node
	return nodes
}
