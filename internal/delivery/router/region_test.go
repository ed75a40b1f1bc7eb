package router

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
)

func TestViewerLeavesItsRegionOnlyIfThatIsFullOrSilent(t *testing.T) {
	fleet := newTestFleet(18)
	for index := range fleet.edges {
		fleet.edges[index].Region = fmt.Sprint("region-", index/6)
	}
	fleet.viewers["edge-000"]["deals"] = 100 // A subscriber would otherwise come first.
	fleet.publishReports()
	config := fleet.buildConfig()
	config.Region = "region-1"
	routing := &testSelector{selector: newSelector(&config, rand.New(rand.NewPCG(1, 2)))}
	listRegions := func(location string) (regions []string) {
		fleet.now = fleet.now.Add(time.Second)
		for _, edge := range routing.selectEdges(fleet.now, "deals", location) {
			regions = append(regions, edge.Region)
		}
		require.Len(t, regions, maxPathwayCount)
		require.NotEqual(t, regions[0], regions[2])
		return regions[:pathwayCount]
	}
	require.Equal(t, []string{"region-1", "region-1"}, listRegions(""))
	assert.Equal(t, []string{"region-2", "region-2"}, listRegions("city-5"))

	for _, edge := range fleet.edges[6:9] {
		fleet.viewers[edge.Name]["other"] = fleet.capacity
	}
	fleet.publishReports()
	assert.Equal(t, []string{"region-1", "region-1"}, listRegions("city-2"), "a full location overflows within the region")
	monitored := SelectMonitoredEdges("region-1", "city-2", fleet.edges)
	assert.ElementsMatch(t, fleet.edges[6:12], monitored[:6])
	assert.Len(t, monitored, 6+2*minOverflowEdgeCount)

	for _, edge := range fleet.edges[9:12] {
		delete(fleet.reports, edge.Name)
	}
	assert.Equal(t, "region-0", listRegions("")[0])
}

// newRegionalFleet returns three regions of six edges, and a router in region-0, which is nearer to region-2 than to region-1.
func newRegionalFleet() (*testFleet, *testSelector) {
	fleet := newTestFleet(18)
	regionByName := map[string]int{}
	for index := range fleet.edges {
		fleet.edges[index].Region, regionByName[fleet.edges[index].Name] = fmt.Sprint("region-", index/6), index/6
	}
	config := fleet.buildConfig()
	findLoad := config.FindLoad
	config.Region, config.FindLoad = "region-0", func(name string) *status.Load {
		load := findLoad(name)
		if load != nil {
			load.RoundTrip = []time.Duration{1, 250, 80}[regionByName[name]] * time.Millisecond
		}
		return load
	}
	return fleet, &testSelector{selector: newSelector(&config, rand.New(rand.NewPCG(1, 2)))}
}

func listEdgeRegions(edges []topology.Node) (regions []string) {
	for _, edge := range edges {
		regions = append(regions, edge.Region)
	}
	return regions
}

func TestThirdEdgeIsTheSubscriberInTheNearestRegion(t *testing.T) {
	fleet, routing := newRegionalFleet()
	fleet.viewers["edge-015"]["deals"] = 3
	fleet.publishReports()
	for range 20 {
		fleet.now = fleet.now.Add(time.Second)
		edges := routing.selectEdges(fleet.now, "deals", "")
		require.Equal(t, []string{"region-0", "region-0", "region-2"}, listEdgeRegions(edges))
		require.Equal(t, "edge-015", edges[2].Name)
	}
}

func TestViewersOfALostRegionFitIntoTheOthers(t *testing.T) {
	fleet, routing := newRegionalFleet()
	for _, edge := range fleet.edges {
		fleet.viewers[edge.Name]["deals"] = fleet.capacity * 2 / 3
	}
	fleet.publishReports()
	const drawCount = 6000
	countByEdge := map[string]int{}
	for range drawCount {
		fleet.now = fleet.now.Add(time.Millisecond)
		countByEdge[routing.selectEdges(fleet.now, "deals", "")[2].Name]++
	}
	for _, edge := range fleet.edges[6:] {
		assert.InEpsilon(t, drawCount/12, countByEdge[edge.Name], 0.2, edge.Name)
	}
}

func TestRouterOfACutOffRegionSendsViewersElsewhere(t *testing.T) {
	fleet, routing := newRegionalFleet()
	fleet.viewers["edge-001"]["local"] = 3
	fleet.publishReports()
	for _, edge := range fleet.edges[6:12] {
		delete(fleet.reports, edge.Name)
	}
	assert.Equal(t, []string{"region-0", "region-0", "region-2"}, listEdgeRegions(routing.selectEdges(fleet.now, "deals", "")), "one silent region")
	for _, edge := range fleet.edges[12:] {
		delete(fleet.reports, edge.Name)
	}
	fleet.now = fleet.now.Add(time.Second)
	assert.NotEqual(t, "region-0", routing.selectEdges(fleet.now, "deals", "")[0].Region)
	assert.NotEqual(t, "region-0", routing.renewEdges(fleet.now, "deals", "", []string{"edge-000", "edge-001"})[0].Region)
	assert.Equal(t, "edge-001", routing.selectEdges(fleet.now, "local", "")[0].Name, "an edge that confirms the channel")
}

func TestSteeringKeepsTheThirdEdgeLast(t *testing.T) {
	fleet, routing := newRegionalFleet()
	routing.selectEdges(fleet.now, "deals", "")
	names := []string{"edge-000", "edge-001", "edge-014"}
	assert.Equal(t, names, listNames(routing.renewEdges(fleet.now, "deals", "", names)))
	assert.Equal(t, names, listNames(routing.renewEdges(fleet.now, "deals", "", append([]string{"edge-014"}, names...))), "after the region's return")

	delete(fleet.reports, "edge-000")
	fleet.now = fleet.now.Add(time.Second)
	routing.selectEdges(fleet.now, "deals", "")
	assert.Equal(t, []string{"region-0", "region-0", "region-2"}, listEdgeRegions(routing.renewEdges(fleet.now, "deals", "", names)))
}
