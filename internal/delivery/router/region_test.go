package router

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
		return regions
	}
	require.Equal(t, []string{"region-1", "region-1"}, listRegions(""))
	assert.Equal(t, []string{"region-2", "region-2"}, listRegions("city-5"))

	for _, edge := range fleet.edges[6:9] {
		fleet.viewers[edge.Name]["other"] = fleet.capacity
	}
	fleet.publishReports()
	assert.Equal(t, []string{"region-1", "region-1"}, listRegions("city-2"), "a full location overflows within the region")
	assert.ElementsMatch(t, fleet.edges[6:12], SelectMonitoredEdges("region-1", "city-2", fleet.edges))

	for _, edge := range fleet.edges[9:12] {
		delete(fleet.reports, edge.Name)
	}
	assert.Equal(t, "region-0", listRegions("")[0])
}
