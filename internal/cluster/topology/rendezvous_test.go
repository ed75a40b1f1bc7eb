package topology

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func buildNodes(count int) []Node {
	nodes := make([]Node, count)
	for index := range nodes {
		nodes[index].Name = fmt.Sprintf("edge-%d", index)
	}
	return nodes
}

func TestRemovingANodeKeepsTheOrderOfTheOthers(t *testing.T) {
	nodes := buildNodes(20)
	expected := slices.DeleteFunc(RankNodes("deals", nodes), func(node Node) bool { return node == nodes[0] })
	assert.Equal(t, expected, RankNodes("deals", nodes[1:]))
}

func TestSimilarKeysSpreadEvenly(t *testing.T) {
	nodes, firstCountByName := buildNodes(10), map[string]int{}
	for index := range 10_000 {
		firstCountByName[RankNodes(fmt.Sprintf("channel-%d", index), nodes)[0].Name]++
	}
	for _, node := range nodes {
		assert.InDelta(t, 1000, firstCountByName[node.Name], 120, node.Name)
	}
}
