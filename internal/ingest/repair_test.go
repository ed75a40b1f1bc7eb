package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/ingest/muxer"
)

func TestHealthReportsNoLackOfCapacityWhileARepairStarts(t *testing.T) {
	var state repairState
	getProblem := func() string {
		var report status.Ingest
		state.fillReport(&report)
		return report.RepairProblem
	}
	state.addRequest(repairRequest{Repair: muxer.Repair{Cause: "the video pauses", IsLost: true}})
	state.setStarting()
	require.Empty(t, getProblem())
	state.setRunning(false)
	require.Contains(t, getProblem(), "the video pauses")
}
