package router

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

// testFleet is a set of edges whose reports lag their load, as real ones do.
type testFleet struct {
	edges    []topology.Node
	capacity int
	// viewers is the true load by edge and channel. reports is its copy at the last publishReports.
	viewers map[string]map[string]int
	reports map[string]status.Report
	now     time.Time
}

// newTestFleet spreads edges over three zones, with three consecutive edges in each location.
func newTestFleet(edgeCount int) *testFleet {
	fleet := &testFleet{capacity: 5000, viewers: map[string]map[string]int{}, now: time.Unix(1e9, 0)}
	for index := range edgeCount {
		name := fmt.Sprintf("edge-%03d", index)
		fleet.viewers[name] = map[string]int{}
		fleet.edges = append(fleet.edges, topology.Node{
			Name: name, Zone: fmt.Sprint(index % 3), Location: fmt.Sprintf("city-%d", index/3),
			URL: "http://" + name, TLSURL: "https://" + name,
		})
	}
	fleet.publishReports()
	return fleet
}

func (f *testFleet) ListNodes(role topology.Role) []topology.Node {
	if role == topology.RoleEdge {
		return f.edges
	}
	return nil
}

func (f *testFleet) publishReports() {
	f.reports = map[string]status.Report{}
	for name, viewersByChannel := range f.viewers {
		report := status.Report{ViewerCapacity: f.capacity}
		for channel, viewerCount := range viewersByChannel {
			report.ViewerCount += viewerCount
			report.UpdateChannel(channel, func(entry *status.Channel) { entry.ViewerCount = viewerCount })
		}
		f.reports[name] = report
	}
}

func (f *testFleet) buildConfig() Config {
	return Config{
		Directory: f,
		FindLoad: func(name string) *status.Load {
			if report, isFound := f.reports[name]; isFound {
				return report.ExtractLoad()
			}
			return nil
		},
		HasChannel:     func(_ context.Context, channel string) (bool, error) { return channel != "mistyped", nil },
		GetEndTime:     func(string) time.Time { return time.Time{} },
		CachedStreamID: func(string) (media.StreamID, bool) { return 0, true },
		CachedLadder:   func(channel string) media.Ladder { return map[string]media.Ladder{"deals": mediatest.Ladder}[channel] },
		FindLadder: func(_ context.Context, channel string) (media.Ladder, error) {
			return map[string]media.Ladder{"starting": mediatest.Ladder}[channel], nil
		},
		RequiresToken: func(string) bool { return false }, GetCatalogConfirmationTime: time.Now,
		CachedChannelID: func(string) uint64 { return 0 }, WorkerCount: 1,
	}
}

// testSelector refreshes itself as Router.FollowEdges would, on the clock of its selections.
type testSelector struct {
	*selector
	refreshedAt time.Time
}

func (s *testSelector) selectEdges(now time.Time, channel, location string) []topology.Node {
	if now.Sub(s.refreshedAt) >= refreshInterval {
		s.refresh(now)
		s.refreshedAt = now
	}
	return s.selector.selectEdges(now, channel, location)
}

func (f *testFleet) newSelector() *testSelector {
	config := f.buildConfig()
	return &testSelector{selector: newSelector(&config, rand.New(rand.NewPCG(1, 2)))}
}

// joinViewers adds viewers at a constant rate, with a report each second.
func (f *testFleet) joinViewers(routing *testSelector, seconds, joinsPerSecond int, drawChannel func() string) {
	for range seconds {
		for range joinsPerSecond {
			f.now = f.now.Add(time.Second / time.Duration(joinsPerSecond))
			channel := drawChannel()
			f.viewers[routing.selectEdges(f.now, channel, "")[0].Name][channel]++
		}
		f.publishReports()
	}
}

// collectPrimaries returns how often each edge is the primary in 100 draws, spread over 10 s.
func (f *testFleet) collectPrimaries(routing *testSelector, location string) map[string]int {
	countByName := map[string]int{}
	for range 100 {
		f.now = f.now.Add(refreshInterval)
		countByName[routing.selectEdges(f.now, "deals", location)[0].Name]++
	}
	return countByName
}

func TestFlashCrowdOverloadsNoEdgeAndItsSetShrinksLate(t *testing.T) {
	fleet := newTestFleet(150)
	routing := fleet.newSelector()
	fleet.joinViewers(routing, 30, 5000, func() string { return "deals" })
	usedEdgeCount := 0
	for name, report := range fleet.reports {
		assert.LessOrEqual(t, report.ViewerCount, fleet.capacity, name)
		usedEdgeCount += len(report.Channels)
		clear(fleet.viewers[name])
	}
	assert.InDelta(t, 150_000*headroomFactor/5000, usedEdgeCount, 5)

	fleet.publishReports()
	for range 2 {
		assert.Greater(t, len(fleet.collectPrimaries(routing, "")), 20)
	}
	fleet.collectPrimaries(routing, "")
	fleet.collectPrimaries(routing, "")
	assert.Len(t, fleet.collectPrimaries(routing, ""), 1)
}

func TestLongTailIsPulledByFewEdges(t *testing.T) {
	const channelCount, viewerCount = 200, 300_000
	fleet, random := newTestFleet(90), rand.New(rand.NewPCG(3, 4))
	fleet.joinViewers(fleet.newSelector(), 60, viewerCount/60, func() string {
		// The inverse of the continuous distribution function of Zipf's law with exponent 0.78.
		return fmt.Sprint(int(math.Pow(1+random.Float64()*(math.Pow(channelCount+1, 0.22)-1), 1/0.22)))
	})
	subscriptionCount := 0
	for name, report := range fleet.reports {
		assert.LessOrEqual(t, report.ViewerCount, fleet.capacity, name)
		subscriptionCount += len(report.Channels)
	}
	const ladderKbps, viewerKbps = 10_200, 3_000
	assert.Less(t, float64(subscriptionCount*ladderKbps)/(viewerCount*viewerKbps), 0.01)
}

func TestViewerStaysInItsLocationUntilItIsFull(t *testing.T) {
	fleet := newTestFleet(9)
	routing := fleet.newSelector()
	for range 100 {
		edges := routing.selectEdges(fleet.now, "deals", "city-1")
		require.Len(t, edges, 2)
		assert.Equal(t, []string{"city-1", "city-1"}, []string{edges[0].Location, edges[1].Location})
		assert.NotEqual(t, edges[0].Zone, edges[1].Zone)
	}
	for _, edge := range fleet.edges[3:6] {
		fleet.viewers[edge.Name]["deals"] = fleet.capacity
	}
	fleet.publishReports()
	assert.NotEqual(t, "city-1", routing.selectEdges(fleet.now.Add(time.Second), "deals", "city-1")[0].Location)
}

func TestRouterWithALocationMonitorsFewEdges(t *testing.T) {
	edges := newTestFleet(300).edges
	monitored := SelectMonitoredEdges("", "city-1", edges)
	assert.Len(t, monitored, 6)
	assert.Subset(t, monitored, edges[3:6])
	assert.Len(t, SelectMonitoredEdges("", "city-without-edges", edges), minOverflowEdgeCount)
	assert.Equal(t, edges, SelectMonitoredEdges("", "", edges))
}

func TestSilentStaleAndDrainingEdgesAreSkipped(t *testing.T) {
	fleet := newTestFleet(4)
	delete(fleet.reports, "edge-000")
	fleet.edges[1].IsDraining = true
	fleet.reports["edge-002"] = status.Report{ViewerCapacity: 5000, Channels: map[string]status.Channel{"deals": {IsStale: true}}}
	assert.Equal(t, map[string]int{"edge-003": 100}, fleet.collectPrimaries(fleet.newSelector(), "unknown-location"))

	clear(fleet.reports)
	assert.NotEmpty(t, fleet.newSelector().selectEdges(fleet.now, "deals", ""), "a router that hears no edge still answers")
}

func TestBackupIsNotAStaleEdgeWhileAnotherIsCurrent(t *testing.T) {
	for staleIndex := range 6 {
		fleet := newTestFleet(6)
		for index := range fleet.edges {
			fleet.edges[index].Zone = fmt.Sprint(index % 2)
		}
		staleName := fleet.edges[staleIndex].Name
		fleet.reports[staleName] = status.Report{ViewerCapacity: 5000, Channels: map[string]status.Channel{"deals": {IsStale: true}}}
		routing := fleet.newSelector()
		for range 20 {
			require.NotEqual(t, staleName, routing.selectEdges(fleet.now, "deals", "")[1].Name)
		}
	}
}

func TestEdgeWithoutAReportIsTheBackupOfLastResort(t *testing.T) {
	fleet := newTestFleet(3)
	delete(fleet.reports, "edge-001")
	fleet.edges[2].IsDraining = true
	selected := fleet.newSelector().selectEdges(fleet.now, "deals", "")
	require.Equal(t, fleet.edges[:2], selected)
}
