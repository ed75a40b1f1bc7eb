package fanout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

// startLargeCluster returns 125 origins and 125 relays whose channel has a full window, and 375 registered edges of
// which none runs. A record of 255 kB takes 2 ms on a link with 1 Gbit/s to spare.
func startLargeCluster(t *testing.T, seed uint64) *simulator {
	s := newSimulator(t, seed, 3, map[topology.Role]int{topology.RoleOrigin: 125, topology.RoleRelay: 125})
	s.handshakeDuration, s.recordSendDuration = 15*time.Millisecond, 2*time.Millisecond
	for index := range 375 {
		s.directory[topology.RoleEdge] = append(s.directory[topology.RoleEdge], topology.Node{
			Name: fmt.Sprintf("edge-%03d", index), Role: topology.RoleEdge,
		})
	}
	s.runFor(media.Retention)
	return s
}

// measureSubscriptionTimes starts edges, and returns the times from each one's first request until it is
// confirmed and has the payloads with which a player starts.
func measureSubscriptionTimes(s *simulator, edges []topology.Node) []time.Duration {
	const startupRecordCount = 12
	for _, edge := range edges {
		s.startNode(edge, 0)
	}
	var durations []time.Duration
	pending, requestedAt := slices.Clone(edges), map[string]time.Duration{}
	for end := s.now + 10*time.Second; len(pending) > 0 && s.now < end; s.runFor(5 * time.Millisecond) {
		pending = slices.DeleteFunc(pending, func(edge topology.Node) bool {
			state := s.nodes[edge.Name].channel()
			if state != nil && requestedAt[edge.Name] == 0 {
				requestedAt[edge.Name] = s.now
			}
			if state == nil || state.confirmedAt == 0 || !state.window[len(state.window)-startupRecordCount].HasPayload() {
				return false
			}
			durations = append(durations, s.now-requestedAt[edge.Name])
			return true
		})
	}
	assert.Empty(s.t, pending)
	return durations
}

func TestCrowdOfEdgesSubscribesThroughFewRelays(t *testing.T) {
	for _, batchSize := range []int{5, 125, 375} {
		t.Run(fmt.Sprintf("batch_size=%d", batchSize), func(t *testing.T) {
			forEachSeed(t, 2, func(t *testing.T, seed uint64) {
				s := startLargeCluster(t, seed)
				var durations []time.Duration
				for edges := range slices.Chunk(s.directory[topology.RoleEdge], batchSize) {
					durations = append(durations, measureSubscriptionTimes(s, edges)...)
				}
				slices.Sort(durations)
				var queueDelay time.Duration
				for _, node := range s.nodes {
					queueDelay = max(queueDelay, node.longestQueueDelay)
				}
				childCount := len(s.writer.channel().subscriptions)
				t.Logf("ready after %v (median) and %v (worst); %d children at the writer; %d links; queue delay %v",
					durations[len(durations)/2], slices.Max(durations), childCount, s.connectionCount, queueDelay)
				assert.Less(t, slices.Max(durations), 2*time.Second)
				assert.LessOrEqual(t, childCount, 32)
				assert.Less(t, queueDelay, 250*time.Millisecond)
			})
		})
	}
}

// The lost zone holds the writer, and the first two origins and relays of the channel's rendezvous order.
func TestEdgeFindsTheNextWriterAfterAZoneLoss(t *testing.T) {
	faults := map[string]func(node *simulatedNode){
		"kill":  (*simulatedNode).kill,
		"pause": func(node *simulatedNode) { node.pausedUntil = time.Hour },
	}
	for name, injectFault := range faults {
		for _, takeoverDuration := range []time.Duration{400 * time.Millisecond, 3 * time.Second} {
			t.Run(fmt.Sprintf("%s/takeover=%v", name, takeoverDuration), func(t *testing.T) {
				forEachSeed(t, 4, func(t *testing.T, seed uint64) {
					s := startLargeCluster(t, seed)
					lostZone := s.writer.tree.self.Zone
					var lostNodes []*simulatedNode
					for _, role := range []topology.Role{topology.RoleOrigin, topology.RoleRelay} {
						firstNodes := topology.RankNodes(simulatedChannel, s.directory[role])[:2]
						for index, node := range s.directory[role] {
							if node.Zone == lostZone || slices.Contains(firstNodes, node) {
								s.directory[role][index].Zone = lostZone
								lostNodes = append(lostNodes, s.nodes[node.Name])
							}
						}
					}
					measureSubscriptionTimes(s, s.directory[topology.RoleEdge][:1])
					s.runFor(2 * idleParentTimeout)
					for _, node := range lostNodes {
						injectFault(node)
					}
					s.writer, s.connectionCount = nil, 0
					s.runFor(takeoverDuration)
					s.electWriter(s.nodes["origin-001"])
					electedAt := s.now
					for s.nodes["edge-000"].confirmedAt < electedAt-barrierTimeout/4 && s.now < electedAt+20*time.Second {
						s.runFor(5 * time.Millisecond)
					}
					assert.Less(t, s.now-electedAt, time.Second)
					// Most of these are attempts to connect to killed nodes, which cost no handshake.
					assert.Less(t, s.connectionCount, 150)
				})
			})
		}
	}
}
