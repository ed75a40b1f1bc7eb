package control

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func TestDiagnoseChannelNamesTheFirstFaultyStage(t *testing.T) {
	state := partlog.State{
		Membership: partlog.Membership{Members: []partlog.Member{{Name: "origin-1"}}},
		Broadcast:  partlog.Broadcast{Ladder: testLadder, Phase: partlog.PhaseLive},
	}
	healthy := &status.Writer{HasEncoder: true, FrameAgeSeconds: 0.2, CommitDelaySeconds: 0.01}
	stalling := status.Channel{Audience: status.Audience{PlayerReportCount: 1000, PlayerStallCount: 200}}
	for name, test := range map[string]struct {
		writer   *status.Writer
		edge     status.Channel
		expected admin.HealthState
	}{
		"healthy":                    {healthy, status.Channel{Audience: status.Audience{PlayerReportCount: 1000, PlayerStallCount: 10}}, admin.HealthOK},
		"one viewer stalls":          {healthy, status.Channel{Audience: status.Audience{PlayerReportCount: 5, PlayerStallCount: 2}}, admin.HealthOK},
		"writer is silent":           {nil, stalling, admin.HealthCluster},
		"slow commits drop the host": {&status.Writer{CommitDelaySeconds: 2}, stalling, admin.HealthCluster},
		"encoder is gone":            {&status.Writer{Session: media.HostSession{EndCause: media.SessionHostLeft}}, stalling, admin.HealthHost},
		"nobody knows why":           {&status.Writer{}, stalling, admin.HealthUnknown},
		"uplink is stalled":          {&status.Writer{HasEncoder: true, FrameAgeSeconds: 3}, stalling, admin.HealthHost},
		"uplink is bursty":           {&status.Writer{HasEncoder: true, LongestFrameIntervalSeconds: 2}, stalling, admin.HealthHost},
		"edge is stale":              {healthy, status.Channel{IsStale: true, Audience: stalling.Audience}, admin.HealthCluster},
		"only viewers have problems": {healthy, stalling, admin.HealthNetwork},
	} {
		tree := []admin.TreeNode{{Name: "origin-1", Channel: status.Channel{Writer: test.writer}}, {Name: "edge-1", Role: topology.RoleEdge, Channel: test.edge}}
		assert.Equal(t, test.expected, diagnoseChannel(channelEvidence{state: state, tree: tree}).State, name)
	}
	tree := []admin.TreeNode{
		{Name: "origin-1", Channel: status.Channel{Writer: healthy}},
		{Name: "relay-1", Role: topology.RoleRelay, Channel: status.Channel{IsStale: true}},
		{Name: "edge-1", Role: topology.RoleEdge, Channel: status.Channel{IsStale: true, Parent: "relay-1"}},
	}
	assert.Contains(t, diagnoseChannel(channelEvidence{state: state, tree: tree}).Reason, "relay-1")
	assert.Equal(t, admin.HealthOK, diagnoseChannel(channelEvidence{state: state, tree: tree[:2]}).State, "the last viewer has left")
	state.Phase = partlog.PhaseEnded
	assert.Equal(t, admin.HealthOffline, diagnoseChannel(channelEvidence{state: state}).State)
	waiting := []admin.TreeNode{{Name: "origin-2", Channel: status.Channel{IsHostWaiting: true}}}
	assert.Equal(t, admin.Health{State: admin.HealthOffline, Reason: "the host is connected, and waits because origin-2 lacks CPU time"},
		diagnoseChannel(channelEvidence{state: state, tree: waiting}))
}

func TestDescribeAudienceProblem(t *testing.T) {
	for _, test := range []struct {
		audience       status.Audience
		connectedCount int
		expected       string
	}{
		{status.Audience{}, 0, ""},
		{status.Audience{TimedViewerCount: 0.9, UnstartedViewerCount: 0.9}, 0, "1 of 1 viewers have had no picture"},
		{status.Audience{UnstartedViewerCount: 1}, 10, ""},
		{status.Audience{UnstartedViewerCount: 40}, 1000, ""},
		{status.Audience{UnstartedViewerCount: 60}, 1000, "60 of 1000 viewers have had no picture"},
		{status.Audience{TimedViewerCount: 2, OnTimeViewerCount: 1}, 2, ""},
		{status.Audience{TimedViewerCount: 100, OnTimeViewerCount: 88}, 100, ""},
		{status.Audience{TimedViewerCount: 100, OnTimeViewerCount: 60}, 100, "the estimated deal reach is 60%"},
	} {
		assert.Equal(t, test.expected, describeAudienceProblem(test.audience, test.connectedCount), "%+v", test)
	}
}

func TestMissingHostIsAttributedToTheRecordedCause(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		for name, role := range map[string]topology.Role{
			"ingest-1": topology.RoleIngest, "ingest-2": topology.RoleIngest, "edge": topology.RoleEdge, "router": topology.RoleRouter,
		} {
			f.registerNode(t, name, role)
			f.reports[name] = &status.Report{}
		}
		running, restarted := &status.Report{BootID: 1}, &status.Report{BootID: 2}
		withHost := &status.Report{BootID: 1, Channels: map[string]status.Channel{"shop": {Ingest: &status.Ingest{Protocol: "rtmp"}}}}
		for _, test := range []struct {
			cause               media.SessionEndCause
			hostNode, otherNode *status.Report
			state               admin.HealthState
			reason              string
		}{
			{media.SessionHostLeft, running, running, admin.HealthHost, "the encoder is not connected"},
			{media.SessionHostLeft, nil, running, admin.HealthHost, "the encoder is not connected"},
			{media.SessionHostLeft, &status.Report{BootID: 1, IsIsolated: true}, running, admin.HealthHost, "the encoder is not connected"},
			{media.SessionHostLeft, nil, nil, admin.HealthCluster, "no ingest node is up"},
			{media.SessionInvalidInput, running, running, admin.HealthHost, "invalid input"},
			{media.SessionNodeIsolated, restarted, running, admin.HealthCluster, "when ingest-1 was cut off"},
			{media.SessionTranscoderFailed, running, running, admin.HealthCluster, "could not transcode"},
			{"", nil, running, admin.HealthCluster, "when ingest-1 stopped"},
			{"", restarted, running, admin.HealthCluster, "when ingest-1 stopped"},
			{"", &status.Report{BootID: 1, IsIsolated: true}, running, admin.HealthCluster, "when ingest-1 was cut off"},
			{"", withHost, running, admin.HealthCluster, "ingest-1, which has no connection to the writer"},
			{"", running, running, admin.HealthUnknown, "no node has recorded why"},
		} {
			session := media.HostSession{NodeName: "ingest-1", BootID: 1, IsIngestNode: true, EndCause: test.cause}
			f.reports["ingest-1"], f.reports["ingest-2"] = test.hostNode, test.otherNode
			f.reports["origin-1"] = &status.Report{Channels: map[string]status.Channel{"shop": {Writer: &status.Writer{Session: session}}}}
			channel, err := f.client.Channel(t.Context(), "shop")
			require.NoError(t, err)
			assert.Equal(t, test.state, channel.Health.State, "%+v", test)
			assert.Contains(t, channel.Health.Reason, test.reason)
		}
	})
}

func TestHealthNamesAFullDisk(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		f.reports["origin-1"] = &status.Report{Channels: map[string]status.Channel{"shop": {Writer: &status.Writer{CommitDelaySeconds: 6.4}}}}
		f.reports["origin-2"] = &status.Report{DiskFault: "is full"}
		channel, err := f.client.Channel(t.Context(), "shop")
		require.NoError(t, err)
		require.Equal(t, "the disk of origin-2 is full", channel.Health.Reason)
	})
}

func TestHealthNamesTheDisksThatRefuseAnEncoder(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		for _, role := range []topology.Role{topology.RoleEdge, topology.RoleRouter} {
			f.registerNode(t, string(role), role)
			f.reports[string(role)] = &status.Report{}
		}
		f.reports["origin-1"] = &status.Report{DiskFault: "is full", Channels: map[string]status.Channel{"shop": {Writer: &status.Writer{}}}}
		f.reports["origin-2"] = &status.Report{DiskFault: "is full"}
		channel, err := f.client.Channel(t.Context(), "shop")
		require.NoError(t, err)
		require.Equal(t, admin.Health{State: admin.HealthCluster, Reason: "the disk of origin-1 is full"}, channel.Health)
	})
}
