package router

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSwipingViewerKeepsItsEdgeOnlyWhereThatIsCheap(t *testing.T) {
	const own, other = "edge-001", "edge-004"
	largeAudience := 6 * minStayingViewersPerEdge
	for name, test := range map[string]struct {
		change   func(*testFleet)
		expected string
	}{
		"unwatched":      {func(*testFleet) {}, own},
		"small audience": {func(f *testFleet) { f.viewers[other]["deals"] = largeAudience - 1 }, other},
		"large audience": {func(f *testFleet) { f.viewers[other]["deals"] = largeAudience }, own},
		"busier edge":    {func(f *testFleet) { f.viewers[other]["deals"], f.viewers[own]["news"] = largeAudience, 2000 }, other},
		"draining edge":  {func(f *testFleet) { f.viewers[other]["deals"], f.edges[1].IsDraining = largeAudience, true }, other},
	} {
		for _, fromURL := range []string{"http://" + own, "http://" + own + ":80", "https://" + own + ":443"} {
			fleet := newTestFleet(6)
			test.change(fleet)
			fleet.publishReports()
			routing := fleet.newSelector()
			routing.refresh(fleet.now)
			edges := routing.selectEdgesFrom(fleet.now, "deals", "", fromURL)
			assert.Equal(t, test.expected, edges[0].Name, name)
			assert.NotEqual(t, edges[0].Zone, edges[1].Zone, name)
		}
	}
}

func TestViewersWhoSwipeToAnUnwatchedChannelShareOneEdge(t *testing.T) {
	fleet := newTestFleet(6)
	routing := fleet.newSelector()
	routing.refresh(fleet.now)
	assert.Len(t, routing.selectEdgesFrom(fleet.now, "deals", "", "http://unknown"), 2)
	for _, edge := range fleet.edges {
		assert.Equal(t, "edge-000", routing.selectEdgesFrom(fleet.now, "deals", "", edge.URL)[0].Name)
	}
}
