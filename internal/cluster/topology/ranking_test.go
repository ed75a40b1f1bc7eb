package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRankingEqualsTheSortedOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for nodeCount := range 150 {
		nodes := make([]Node, nodeCount)
		for index := range nodes {
			nodes[index] = Node{Name: fmt.Sprint("edge-", index), Zone: fmt.Sprint(random.IntN(1 + random.IntN(4))), IsDraining: random.IntN(5) == 0}
		}
		key, included := fmt.Sprint(random.Int()), slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return node.IsDraining })
		expected, actual := InterleaveZones(RankNodes(key, included), func(node Node) string { return node.Zone }), []Node{}
		for index := range NewRanking(nodes, func(node *Node) bool { return !node.IsDraining }).IterateInterleaved(key) {
			actual = append(actual, nodes[index])
		}
		require.Equal(t, append([]Node{}, expected...), actual)
	}
}
