package fanout

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

// watchOtherChannels makes the node watch count channels that have the simulated channel's writer.
func (n *simulatedNode) watchOtherChannels(count int) {
	n.schedule(n.simulator.now, func() {
		for index := range count {
			n.tree.addWatcher(n.simulator.now, fmt.Sprint("other-", index), &watcher{notify: func(*channel) {}})
		}
	})
}

func (n *simulatedNode) countSubscribedChannels() (count int) {
	for _, state := range n.tree.channelList {
		if state.route.subscribedTo != nil {
			count++
		}
	}
	return count
}

func TestArchiverSpreadsItsSubscriptionsWhateverTheirNumber(t *testing.T) {
	for _, channelCount := range []int{100, 400} {
		for queueDelay, period := range map[time.Duration]time.Duration{0: subscriptionPeriod, 20 * time.Millisecond: busyIntervalFactor * subscriptionPeriod} {
			s := newSimulator(t, 1, 0, map[topology.Role]int{topology.RoleOrigin: 1})
			s.startNode(topology.Node{Name: "archiver", Role: topology.RoleArchiver}, 0)
			archiver := s.nodes["archiver"]
			s.queueDelay = queueDelay
			archiver.watchOtherChannels(channelCount)
			s.runFor(period / 2)
			require.InEpsilon(t, channelCount/2, archiver.countSubscribedChannels(), 0.2)
			s.runFor(period/2 + time.Second)
			require.Equal(t, channelCount, archiver.countSubscribedChannels())
		}
	}
}

func TestArchiverFollowsANewWriterWithoutAPace(t *testing.T) {
	s := newSimulator(t, 1, 0, map[topology.Role]int{topology.RoleOrigin: 2})
	s.startNode(topology.Node{Name: "archiver", Role: topology.RoleArchiver}, 0)
	archiver, successor := s.nodes["archiver"], s.nodes["origin-001"]
	state := archiver.watchChannel()
	s.runFor(5 * time.Second)
	archiver.tree.useParent(s.now, successor.tree.self).nextSubscriptionAt = s.now + time.Minute
	s.electWriter(successor)
	s.runFor(time.Second)
	require.Less(t, s.now-state.confirmedAt, staleAfter)
}
