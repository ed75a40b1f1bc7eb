package fanout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

func TestEdgeKeepsThePayloadsOfAnInterruptedTimeline(t *testing.T) {
	s := newSimulator(t, 1, 0, map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleEdge: 1})
	edge := &s.nodes["edge-000"].tree
	state := edge.useChannel(s.now, simulatedChannel)
	interrupted, current := mediatest.NewLog(1, 1000), mediatest.NewLog(2, 5000)
	for _, log := range []*mediatest.Log{interrupted, current} {
		for range 50 {
			edge.addRecords(state, []*media.Record{log.AppendParts(1)}, true)
		}
	}
	for _, log := range []*mediatest.Log{interrupted, current} {
		require.Nil(t, state.window.FindRecord(log.Records[24].Position).Payload)
		for _, record := range log.Records[25:] {
			require.Equal(t, record, state.window.FindRecord(record.Position))
		}
	}
}
