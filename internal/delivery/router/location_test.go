package router

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/lab/experiment/scenario"
)

// locationSimulation plays one shard of a scenario on the three edges of one location.
type locationSimulation struct {
	*testFleet
	routing *testSelector
	start   time.Time
	// pending is sorted by join time.
	pending []scenario.Session
	playing []routedSession
	// deadEdge is empty while all edges run.
	deadEdge string
}

type routedSession struct {
	leave                 time.Duration
	channel, edge, backup string
}

func newLocationSimulation(plan *scenario.Scenario, shard scenario.Shard) *locationSimulation {
	fleet := newTestFleet(3)
	fleet.capacity = 2400
	fleet.publishReports()
	sessions := slices.SortedFunc(plan.NewSchedule(shard).Sessions(), func(a, b scenario.Session) int { return int(a.Join - b.Join) })
	return &locationSimulation{testFleet: fleet, routing: fleet.newSelector(), start: fleet.now, pending: sessions}
}

// runUntil routes the sessions that join before end, and publishes reports every 500 ms.
func (l *locationSimulation) runUntil(end time.Duration) {
	for reportTime := l.now.Sub(l.start) + 500*time.Millisecond; reportTime <= end; reportTime += 500 * time.Millisecond {
		for ; len(l.pending) > 0 && l.pending[0].Join < reportTime; l.pending = l.pending[1:] {
			session := l.pending[0]
			channel := strconv.Itoa(session.Channel)
			edges := l.routing.selectEdges(l.start.Add(session.Join), channel, "")
			l.playing = append(l.playing, routedSession{session.Leave, channel, edges[0].Name, edges[1].Name})
		}
		l.playing = slices.DeleteFunc(l.playing, func(session routedSession) bool { return session.leave < reportTime })
		for _, viewersByChannel := range l.viewers {
			clear(viewersByChannel)
		}
		for index := range l.playing {
			session := &l.playing[index]
			if session.edge == l.deadEdge {
				session.edge = session.backup
			}
			l.viewers[session.edge][session.channel]++
		}
		l.publishReports()
		delete(l.reports, l.deadEdge)
		l.now = l.start.Add(reportTime)
	}
}

func TestSubscriptionsStayFewThroughFlashCrowdAndZoneLoss(t *testing.T) {
	// Each location has 4,000 viewers on 18 channels. maxSubscriptionCount is the mean per location.
	const shardCount, shardStride = 125, 12
	plan, err := scenario.Parse([]byte(`
duration: 150s
channels: {count: 2000}
audiences:
  - {viewers: 350000, ramp: 25s, mean_stay: 300s, mean_swipe_interval: 150s}
  - {viewers: 150000, channel: 2000, start: 30s, ramp: 30s}`))
	require.NoError(t, err)
	var locations []*locationSimulation
	for index := 0; index < shardCount; index += shardStride {
		locations = append(locations, newLocationSimulation(plan, scenario.Shard{Index: index, Count: shardCount}))
	}
	for _, phase := range []struct {
		name, deadEdge                       string
		end                                  time.Duration
		maxSubscriptionCount, maxViewerCount int
	}{
		{"before the crowd", "", 30 * time.Second, 21, 1700},
		{"peak", "", 80 * time.Second, 24, 1800},
		{"zone lost", "edge-000", 105 * time.Second, 24, 2400},
		{"zone back for 5 s", "", 110 * time.Second, 26, 2400},
		{"zone back for 45 s", "", 150 * time.Second, 26, 2250},
	} {
		var viewerCounts []int
		subscriptionCount, firstZoneSubscriptionCount := 0, 0
		for _, location := range locations {
			location.deadEdge = phase.deadEdge
			location.runUntil(phase.end)
			firstZoneSubscriptionCount += len(location.reports["edge-000"].Channels)
			for report := range maps.Values(location.reports) {
				subscriptionCount += len(report.Channels)
				viewerCounts = append(viewerCounts, report.ViewerCount)
			}
		}
		t.Logf("%s: %d subscriptions, %d in the first zone; %d to %d viewers per edge",
			phase.name, subscriptionCount, firstZoneSubscriptionCount, slices.Min(viewerCounts), slices.Max(viewerCounts))
		assert.LessOrEqual(t, subscriptionCount, phase.maxSubscriptionCount*len(locations), phase.name)
		assert.LessOrEqual(t, slices.Max(viewerCounts), phase.maxViewerCount, phase.name)
	}
}

func TestSmallChannelStaysOnItsBackupAfterItsPrimaryReturns(t *testing.T) {
	fleet := newTestFleet(6)
	routing := fleet.newSelector()
	edges := routing.selectEdges(fleet.now, "deals", "")
	primary, backup := edges[0], edges[1]
	fleet.joinViewers(routing, 10, 10, func() string { return "deals" })
	require.Equal(t, 100, fleet.viewers[primary.Name]["deals"])
	require.Equal(t, edges, routing.selectEdges(fleet.now, "deals", ""))
	require.NotEqual(t, primary.Zone, backup.Zone)

	fleet.viewers[backup.Name], fleet.viewers[primary.Name] = fleet.viewers[primary.Name], nil
	fleet.publishReports()
	for _, current := range []*testSelector{routing, fleet.newSelector()} {
		assert.Equal(t, map[string]int{backup.Name: 100}, fleet.collectPrimaries(current, ""))
	}
}

func TestSmallChannelLeavesAFullEdgeAfterTheLargeOnes(t *testing.T) {
	fleet := newTestFleet(3)
	routing := fleet.newSelector()
	edges := routing.selectEdges(fleet.now, "deals", "")
	fleet.viewers[edges[0].Name] = map[string]int{"deals": 50, "other": fleet.capacity - 50}
	fleet.publishReports()
	assert.Equal(t, map[string]int{edges[0].Name: 100}, fleet.collectPrimaries(routing, ""))
	assert.NotEqual(t, edges[0], routing.selectEdges(fleet.now, "other", "")[0])

	fleet.viewers[edges[0].Name]["other"] += fleet.capacity / 10
	fleet.publishReports()
	assert.Equal(t, map[string]int{edges[1].Name: 100}, fleet.collectPrimaries(routing, ""))
}

func TestStaleChannelLeavesItsEdgeOnlyIfAnotherConfirmsIt(t *testing.T) {
	fleet := newTestFleet(3)
	routing := fleet.newSelector()
	edges := routing.selectEdges(fleet.now, "deals", "")
	fleet.viewers[edges[0].Name]["other"] = 50
	fleet.viewers[edges[1].Name]["other"] = 50
	fleet.publishReports()
	fleet.reports[edges[0].Name].Channels["deals"] = status.Channel{ViewerCount: 50, IsStale: true}
	assert.Equal(t, map[string]int{edges[0].Name: 100}, fleet.collectPrimaries(routing, ""))
	fleet.reports[edges[1].Name].Channels["deals"] = status.Channel{ViewerCount: 1}
	assert.Equal(t, map[string]int{edges[1].Name: 100}, fleet.collectPrimaries(routing, ""))
}

func TestEdgeWithoutMemoryGetsNoNewChannel(t *testing.T) {
	fleet := newTestFleet(3)
	preferred := fleet.newSelector().selectEdges(fleet.now, "deals", "")[0]
	fleet.reports[preferred.Name] = status.Report{ViewerCapacity: fleet.capacity, IsMemoryFull: true}
	assert.NotContains(t, fleet.newSelector().selectEdges(fleet.now, "deals", ""), preferred)
}

func TestOverloadIsSpreadOverAllEdges(t *testing.T) {
	fleet := newTestFleet(9)
	for _, edge := range fleet.edges[1:] {
		fleet.viewers[edge.Name]["other"] = fleet.capacity
	}
	fleet.publishReports()
	fleet.joinViewers(fleet.newSelector(), 25, 2000, func() string { return "deals" })
	for name, report := range fleet.reports {
		assert.InEpsilon(t, 2*fleet.capacity, report.ViewerCount, 0.1, name)
	}
}

func TestReturningZoneFillsWithFewSubscriptions(t *testing.T) {
	const shardCount, shardStride = 250, 16
	plan, err := scenario.Load("../../../scenarios/peak/1m-tls.yaml")
	require.NoError(t, err)
	for _, capacity := range []int{1900, 2400, 4000} {
		var subscriptionCounts [3]int
		returnedViewerCount, viewerCount := 0, 0
		for index := 0; index < shardCount; index += shardStride {
			location := newLocationSimulation(plan, scenario.Shard{Index: index, Count: shardCount})
			location.capacity = capacity
			for phase, end := range []time.Duration{60 * time.Second, 78 * time.Second, 95 * time.Second} {
				location.deadEdge = map[int]string{1: "edge-000"}[phase]
				location.runUntil(end)
				for report := range maps.Values(location.reports) {
					subscriptionCounts[phase] += len(report.Channels)
				}
			}
			returnedViewerCount, viewerCount = returnedViewerCount+location.reports["edge-000"].ViewerCount, viewerCount+len(location.playing)
		}
		t.Logf("capacity %d: %v subscriptions at peak, without the zone and after its return; it has %d of %d viewers",
			capacity, subscriptionCounts, returnedViewerCount, viewerCount)
		assert.Less(t, float64(subscriptionCounts[2]), 1.2*float64(subscriptionCounts[0]))
		// 16% of the viewers have started a session since the return.
		assert.Greater(t, float64(returnedViewerCount), 0.16/3*float64(viewerCount))
	}
}
