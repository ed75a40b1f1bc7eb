package router

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
)

func (f *testFleet) reportChannel(edgeName, channel string, entry status.Channel) {
	report := f.reports[edgeName]
	report.UpdateChannel(channel, func(known *status.Channel) { *known = entry })
	f.reports[edgeName] = report
}

// retryChannel lets a viewer try its primary and its backup, and then ask the router again, 100 times. It returns the edges that were
// tried, and the last primary.
func (f *testFleet) retryChannel(location string, buildEntry func(attempt int, edge topology.Node) status.Channel) (tried map[string]topology.Node, primary topology.Node) {
	routing, tried := f.newSelector(), map[string]topology.Node{}
	for attempt := range 100 {
		f.now = f.now.Add(status.ReportInterval)
		selected := routing.selectEdges(f.now, "deals", location)
		for _, edge := range selected {
			tried[edge.Name], primary = edge, selected[0]
		}
		for name, edge := range tried {
			f.reportChannel(name, "deals", buildEntry(attempt, edge))
		}
	}
	return tried, primary
}

func TestRetriesSpreadAStaleChannelOverFewEdges(t *testing.T) {
	reportStale := func(int, topology.Node) status.Channel { return status.Channel{ViewerCount: 1, IsStale: true} }
	for name, test := range map[string]struct {
		// connectedStride is the distance between the edges that confirm another channel. The others have otherEntry, unless it is nil.
		connectedStride int
		otherEntry      *status.Channel
		buildEntry      func(attempt int, edge topology.Node) status.Channel
		maxEdgeCount    int
	}{
		"idle edges":            {0, nil, reportStale, 6},
		"all channels stale":    {0, &status.Channel{IsStale: true}, reportStale, 4},
		"most channels stale":   {10, &status.Channel{IsStale: true}, reportStale, 4},
		"half of them stale":    {2, &status.Channel{IsStale: true}, reportStale, 6},
		"other channels served": {1, nil, reportStale, 2},
		"busy writer": {0, nil, func(int, topology.Node) status.Channel {
			return status.Channel{ViewerCount: 1, IsStale: true, IsWriterBusy: true}
		}, 2},
		"intermittent confirmations": {1, nil, func(attempt int, edge topology.Node) status.Channel {
			return status.Channel{ViewerCount: 1, IsStale: edge.Zone != "0" || attempt%2 == 0}
		}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(150)
			for index, edge := range fleet.edges {
				if test.connectedStride > 0 && index%test.connectedStride == 0 {
					fleet.reportChannel(edge.Name, "other", status.Channel{})
				} else if test.otherEntry != nil {
					fleet.reportChannel(edge.Name, "other", *test.otherEntry)
				}
			}
			tried, _ := fleet.retryChannel("", test.buildEntry)
			assert.LessOrEqual(t, len(tried), test.maxEdgeCount)
		})
	}
}

func TestChannelLeavesALargeLocationThatIsCutOff(t *testing.T) {
	fleet := newTestFleet(60)
	for index := range fleet.edges {
		edge := &fleet.edges[index]
		edge.Location = []string{"near", "far"}[index/30]
		fleet.reportChannel(edge.Name, "other", status.Channel{IsStale: edge.Location == "near"})
	}
	tried, primary := fleet.retryChannel("near", func(_ int, edge topology.Node) status.Channel {
		return status.Channel{ViewerCount: 1, IsStale: edge.Location == "near"}
	})
	assert.Equal(t, "far", primary.Location)
	assert.LessOrEqual(t, len(tried), 6)
}

func TestChannelLeavesCutOffEdgesForIdleOnes(t *testing.T) {
	for _, test := range []struct{ edgeCount, cutOffCount, viewersPerEdge int }{{6, 3, 1}, {150, 4, 1}, {150, 20, 3000}} {
		fleet := newTestFleet(test.edgeCount)
		routing, isCutOff := fleet.newSelector(), map[string]bool{}
		routing.refresh(fleet.now)
		for edge := range routing.fleet.Load().iterateEdges("deals", "") {
			if len(isCutOff) < test.cutOffCount {
				isCutOff[edge.node.Name] = true
				fleet.reportChannel(edge.node.Name, "deals", status.Channel{ViewerCount: test.viewersPerEdge, IsStale: true})
			}
		}
		for _, edge := range routing.selectEdges(fleet.now, "deals", "") {
			assert.False(t, isCutOff[edge.Name], test)
		}
	}
}

func TestChannelLeavesACutOffLocationForAnIdleOne(t *testing.T) {
	fleet := newTestFleet(60)
	for index := range fleet.edges {
		fleet.edges[index].Location = []string{"near", "far"}[index/30]
	}
	_, primary := fleet.retryChannel("near", func(_ int, edge topology.Node) status.Channel {
		return status.Channel{ViewerCount: 1, IsStale: edge.Location == "near"}
	})
	assert.Equal(t, "far", primary.Location)
}

func TestChannelWithStaleEdgesGainsOthersWhenItsCurrentOneIsFull(t *testing.T) {
	fleet := newTestFleet(9)
	for _, edge := range fleet.edges[1:5] {
		fleet.reportChannel(edge.Name, "deals", status.Channel{IsStale: true})
	}
	fleet.reportChannel("edge-000", "deals", status.Channel{ViewerCount: 10})
	require.Equal(t, map[string]int{"edge-000": 100}, fleet.collectPrimaries(fleet.newSelector(), ""))

	fleet.reports["edge-000"] = status.Report{ViewerCount: fleet.capacity, ViewerCapacity: fleet.capacity}
	fleet.reportChannel("edge-000", "deals", status.Channel{ViewerCount: fleet.capacity})
	for name := range fleet.collectPrimaries(fleet.newSelector(), "") {
		assert.Greater(t, name, "edge-004")
	}
}
