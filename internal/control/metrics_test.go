package control

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/cmcd"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func TestEndedChannelIsUnderReplicatedWhileAStoreLacksTheWindow(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		registry := prometheus.NewRegistry()
		registry.MustRegister(clusterCollector{f.API})
		readChannelCount := func() (count float64) {
			families, err := registry.Gather()
			require.NoError(t, err)
			for _, family := range families {
				if strings.HasSuffix(family.GetName(), "_under_replicated_channels") {
					count = family.GetMetric()[0].GetGauge().GetValue()
				}
			}
			return count
		}
		state := partlog.State{
			ChannelID:  f.Channels.Cached("shop").Value.ID,
			Membership: partlog.Membership{Members: []partlog.Member{{Name: "origin-1"}, {Name: "origin-2"}}},
			Broadcast:  partlog.Broadcast{Phase: partlog.PhaseEnded},
		}
		f.writeState(t, state)
		waitUntil(t, func() bool { return readChannelCount() == 0 })
		state.IncompleteStores = []string{"origin-2"}
		f.writeState(t, state)
		waitUntil(t, func() bool { return readChannelCount() == 1 })
	})
}

func TestViewersOfALateHostRaiseNoAlert(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		writer := &status.Writer{HasEncoder: true}
		audience := status.Audience{TimedViewerCount: 100, OnTimeViewerCount: 50, PlayerReportCount: 2000, PlayerStallCount: 200}
		f.reports["origin-1"] = &status.Report{Channels: map[string]status.Channel{"shop": {Writer: writer}}}
		f.reports["edge-1"] = &status.Report{Channels: map[string]status.Channel{"shop": {Audience: audience}}}
		f.reports["router-1"] = &status.Report{}
		f.registerNode(t, "edge-1", topology.RoleEdge)
		f.registerNode(t, "router-1", topology.RoleRouter)
		f.startBroadcast(t)
		registry := prometheus.NewRegistry()
		registry.MustRegister(clusterCollector{f.API})
		readRatios := func() map[string]float64 {
			families, err := registry.Gather()
			require.NoError(t, err)
			ratios := map[string]float64{}
			for _, family := range families {
				if strings.HasSuffix(family.GetName(), "_ratio") {
					ratios[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
				}
			}
			return ratios
		}
		require.NoError(t, f.Directory.WaitUntilConfirmed(t.Context()))
		require.Equal(t, map[string]float64{"vaselka_cluster_deal_reach_ratio": 0.5, "vaselka_cluster_stall_report_ratio": 0.1}, readRatios())
		writer.SourceDelaySeconds = 5
		require.Equal(t, map[string]float64{"vaselka_cluster_deal_reach_ratio": 1, "vaselka_cluster_stall_report_ratio": 0}, readRatios())
	})
}

func TestStallsOfOneAddressCountAsThoseOfOneViewer(t *testing.T) {
	for _, test := range []struct{ addressCount, edgeCount, stallsPerEdge, expectedCount int }{
		{1, 1, 12, 4}, {1, 10, 1, 4}, {1, 10, 10, 4}, {1, 1, 1, 1}, {3, 1, 4, 12}, {8, 2, 2, 32}, {1, 2, 60, 120},
	} {
		var total status.Audience
		for range test.edgeCount {
			var edge status.Audience
			for index := range test.addressCount * test.stallsPerEdge {
				edge.AddStall([]byte{10, 0, 0, byte(index % test.addressCount)})
			}
			total.Add(edge)
		}
		require.Equal(t, test.expectedCount, countAlertingStalls(total), "%+v", test)
	}
}

func TestImpairedViewersOfOneAddressCountAsOne(t *testing.T) {
	for _, test := range []struct{ addressCount, viewerCount, expectedCount int }{{1, 8, 1}, {1, 21, 1}, {3, 8, 3}, {1, 40, 40}} {
		var counter cmcd.Counter
		now := time.Unix(0, 0)
		for index := range test.viewerCount {
			counter.Add(cmcd.Report{UnstartedTime: 8 * time.Second, Source: [16]byte{byte(index % test.addressCount)}}, now)
		}
		audience := counter.Summarize(now.Add(8 * time.Second))
		require.InDelta(t, test.expectedCount, countAlertingViewers(audience.UnstartedViewerCount, audience), 0.01, "%+v", test)
	}
}
