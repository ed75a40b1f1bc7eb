package fanout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

func newTreeWithOrigins(originCount int) (*tree, staticDirectory) {
	directory := staticDirectory{}
	for index := range originCount {
		origin := topology.Node{Name: fmt.Sprintf("origin-%03d", index), Role: topology.RoleOrigin, Zone: fmt.Sprint(index % 3)}
		directory[topology.RoleOrigin] = append(directory[topology.RoleOrigin], origin)
	}
	return new(newTree(Config{Self: topology.Node{Role: topology.RoleRelay}, Directory: directory}, nil, nil)), directory
}

func TestCandidatesAreTheStartOfTheRendezvousOrderOfTheCurrentDirectory(t *testing.T) {
	relay, directory := newTreeWithOrigins(750)
	for index := range 100 {
		state, count := &channel{name: fmt.Sprint("channel-", index)}, 1+index%20
		ranked := topology.InterleaveZones(topology.RankNodes(state.name, directory[topology.RoleOrigin]), func(node topology.Node) string { return node.Zone })
		require.Equal(t, ranked[:count], relay.listCandidates(time.Minute, state, topology.RoleOrigin, count))
		directory[topology.RoleOrigin] = slices.Delete(slices.Clone(directory[topology.RoleOrigin]), index, index+1)
	}
}

func BenchmarkSelectCandidate(b *testing.B) {
	relay, _ := newTreeWithOrigins(750)
	state := &channel{name: simulatedChannel, route: route{startedAt: time.Minute}}
	b.ReportAllocs()
	for b.Loop() {
		relay.selectCandidate(time.Minute, state, topology.RoleOrigin, &state.search.originCursor)
	}
}
