package partlog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

// stoppedEnvironment has a clock that stands still and a network that loses everything.
type stoppedEnvironment struct {
	Environment
}

func (stoppedEnvironment) Uptime() time.Duration { return 0 }
func (stoppedEnvironment) Send(string, *Message) {}

// buildOrigins returns origins in three zones.
func buildOrigins(count int) []topology.Node {
	origins := make([]topology.Node, count)
	for index := range origins {
		name := fmt.Sprint("origin-", index)
		origins[index] = topology.Node{Name: name, BootID: uint64(index + 1), Machine: name, Zone: fmt.Sprint("zone-", index%3)}
	}
	return origins
}

// buildNodes returns nodes whose pings have been answered.
func buildNodes(count, capacity int) []*Node {
	origins, nodes := buildOrigins(count), make([]*Node, count)
	for index := range nodes {
		n := NewNode(Config{Self: origins[index], Environment: stoppedEnvironment{}, Random: rand.New(rand.NewPCG(uint64(index), 0))})
		nodes[index] = n
		n.SetOrigins(origins)
		for _, p := range n.peers {
			if p.isMonitored {
				n.Receive(&Message{Type: TypePong, Sender: p.member(), Capacity: capacity, Probe: Probe{SentAt: n.readClock()}})
			}
		}
	}
	return nodes
}

func place(n *Node, channelName string) []Member {
	return n.channel(channelName).placeMembers(func(Member) Health { return HealthGood })
}

func listNames(members []Member) []string { return Membership{Members: members}.ListStoreNames() }

func TestPlacementSpreadsZonesAndBalancesLoad(t *testing.T) {
	// Loads become visible only after each round, in which every node places one channel at the same instant.
	const nodeCount, roundCount = 60, 33
	nodes, storeCounts := buildNodes(nodeCount, 1000), map[string]int{}
	for round := range roundCount {
		var placements [][]Member
		for _, n := range nodes {
			members := place(n, fmt.Sprint(round))
			require.Len(t, members, 3)
			zones := []string{n.config.Self.Zone, n.peersByName[members[1].Name].Zone, n.peersByName[members[2].Name].Zone}
			require.ElementsMatch(t, []string{"zone-0", "zone-1", "zone-2"}, zones)
			placements = append(placements, members)
		}
		for _, member := range slices.Concat(placements...) {
			storeCounts[member.Name]++
		}
		for _, n := range nodes {
			for _, p := range n.peers {
				p.load.StoreCount = storeCounts[p.Name]
			}
		}
	}
	counts := slices.Sorted(maps.Values(storeCounts))
	t.Logf("channels per node: %d to %d", counts[0], counts[nodeCount-1])
	require.InEpsilon(t, 3*roundCount, counts[0], 0.1)
	require.InEpsilon(t, 3*roundCount, counts[nodeCount-1], 0.1)
}

func TestMonitoredPeersDoNotGrowWithTheCluster(t *testing.T) {
	n := buildNodes(240, 1000)[0]
	countMonitored := func() int {
		return len(slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool { return !p.isMonitored }))
	}
	require.Equal(t, 3*candidateCount, countMonitored())

	n.peers[0].health = HealthDraining
	n.selectMonitoredPeers()
	require.Equal(t, 3*candidateCount+1, countMonitored())
}

func TestPlacementOfTheSecondAndThirdStore(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(n *Node, second, third *peer)
		expected []string
	}{
		"one machine holds one copy": {
			func(n *Node, second, _ *peer) { second.Machine = n.config.Self.Machine }, []string{"origin-0", "origin-2"},
		},
		"a full peer is not a third store": {
			func(_ *Node, _, third *peer) { third.load.StoreCount = 10 }, []string{"origin-0", "origin-1"},
		},
		"a full peer is a second store if no other is left": {
			func(_ *Node, second, third *peer) {
				second.isDisconnected, third.load.StoreCount = true, 10
			}, []string{"origin-0", "origin-2"},
		},
		"a slow disk is preferred to a draining node": {
			func(_ *Node, second, third *peer) { second.health, third.health = HealthDraining, HealthDegraded },
			[]string{"origin-0", "origin-2"},
		},
		"a failed disk is never chosen": {
			func(_ *Node, second, third *peer) { second.health, third.isDisconnected = HealthFailed, true }, []string{},
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := buildNodes(3, 10)[0]
			test.modify(n, n.peersByName["origin-1"], n.peersByName["origin-2"])
			require.Equal(t, test.expected, listNames(place(n, "shop")))
		})
	}
}

func TestMemberKeepsAChannelUnlessAPeerHasClearlyLessLoad(t *testing.T) {
	n := buildNodes(5, 1000)[0]
	n.channel("shop").state.Members = []Member{n.self, n.peersByName["origin-1"].member(), n.peersByName["origin-2"].member()}
	n.peersByName["origin-1"].load.StoreCount, n.peersByName["origin-2"].load.StoreCount = 100, 100
	n.peersByName["origin-4"].load.StoreCount = 90
	require.ElementsMatch(t, []string{"origin-0", "origin-1", "origin-2"}, listNames(place(n, "shop")))
	n.peersByName["origin-4"].load.StoreCount = 75
	require.ElementsMatch(t, []string{"origin-0", "origin-4", "origin-2"}, listNames(place(n, "shop")))
}
