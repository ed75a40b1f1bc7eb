package fanout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

// measureZoneLoss kills one zone of 250 origins, 250 relays and edgeCount edges. It returns, for each edge that
// survives, the longest time from a record's commit to its arrival.
func measureZoneLoss(t *testing.T, seed uint64, edgeCount int, lostZone string) (delays []time.Duration) {
	const takeoverDuration = 150 * time.Millisecond
	s := newSimulator(t, seed, 3, map[topology.Role]int{topology.RoleOrigin: 250, topology.RoleRelay: 250, topology.RoleEdge: edgeCount})
	s.handshakeDuration, s.recordSendDuration = 15*time.Millisecond, 2*time.Millisecond
	s.runFor(idleParentTimeout + 4*time.Second + s.drawDuration(media.PartTarget))
	for _, role := range []topology.Role{topology.RoleOrigin, topology.RoleRelay, topology.RoleEdge} {
		for _, node := range s.listNodes(role) {
			if node.longestDeliveryDelay = 0; node.tree.self.Zone == lostZone {
				node.kill()
			}
		}
	}
	if s.writer.isDead {
		s.runFor(takeoverDuration)
		s.electWriter(s.nodes["origin-001"])
		s.commitPart()
	}
	s.runFor(3 * time.Second)
	for _, edge := range s.listNodes(topology.RoleEdge) {
		if !edge.isDead {
			assert.Less(t, s.now-edge.confirmedAt, staleAfter)
			delays = append(delays, edge.longestDeliveryDelay)
		}
	}
	return delays
}

func TestEdgesOfALargeChannelFindAnotherRelaySoon(t *testing.T) {
	for name, test := range map[string]struct {
		lostZone string
		maxDelay time.Duration
	}{"writer_lost": {"0", 500 * time.Millisecond}, "writer_survives": {"1", media.PartTarget}} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 3, func(t *testing.T, seed uint64) {
				assert.Less(t, slices.Max(measureZoneLoss(t, seed, 375, test.lostZone)), test.maxDelay)
			})
		})
	}
}
