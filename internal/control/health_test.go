package control

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog"
)

func TestDiagnoseChannelNamesTheFirstFaultyStage(t *testing.T) {
	state := partlog.State{Members: []partlog.Member{{Name: "origin-1"}}, Ladder: testLadder}
	healthy := &status.Writer{HasEncoder: true, FrameAgeSeconds: 0.2, CommitDelaySeconds: 0.01}
	stalling := status.Channel{PlayerReportCount: 1000, PlayerStallCount: 200}
	for name, test := range map[string]struct {
		writer   *status.Writer
		edge     status.Channel
		expected admin.HealthState
	}{
		"healthy":                    {healthy, status.Channel{PlayerReportCount: 1000, PlayerStallCount: 10}, admin.HealthOK},
		"one viewer stalls":          {healthy, status.Channel{PlayerReportCount: 5, PlayerStallCount: 2}, admin.HealthOK},
		"writer is silent":           {nil, stalling, admin.HealthCluster},
		"slow commits drop the host": {&status.Writer{CommitDelaySeconds: 2}, stalling, admin.HealthCluster},
		"encoder is gone":            {&status.Writer{}, stalling, admin.HealthHost},
		"uplink is stalled":          {&status.Writer{HasEncoder: true, FrameAgeSeconds: 3}, stalling, admin.HealthHost},
		"uplink is bursty":           {&status.Writer{HasEncoder: true, LongestFrameIntervalSeconds: 2}, stalling, admin.HealthHost},
		"edge is stale":              {healthy, status.Channel{IsStale: true, PlayerStallCount: 200}, admin.HealthCluster},
		"only viewers have problems": {healthy, stalling, admin.HealthNetwork},
	} {
		tree := []admin.TreeNode{{Name: "origin-1", Channel: status.Channel{Writer: test.writer}}, {Name: "edge-1", Channel: test.edge}}
		assert.Equal(t, test.expected, diagnoseChannel(state, tree).State, name)
	}
	state.IsEnded = true
	assert.Equal(t, admin.HealthOffline, diagnoseChannel(state, nil).State)
}

func TestHealthNamesAFullDisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startBroadcast(t)
	f.reports["origin-1"] = &status.Report{Channels: map[string]status.Channel{"shop": {Writer: &status.Writer{CommitDelaySeconds: 6.4}}}}
	f.reports["origin-2"] = &status.Report{DiskFault: "is full"}
	channel, err := f.client.Channel(t.Context(), "shop")
	require.NoError(t, err)
	require.Equal(t, "the disk of origin-2 is full", channel.Health.Reason)
}
