package control

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog"
)

var (
	channelsDescription = prometheus.NewDesc("vaselka_cluster_channels",
		"Channels by health: offline, ok, host, cluster, network or unknown.", []string{"health"}, nil)
	backupsDescription = prometheus.NewDesc("vaselka_cluster_backup_streams",
		"Backup streams by state: ready, not_ready, on_air or on_air_with_standby.", []string{"state"}, nil)
	underReplicatedDescription = prometheus.NewDesc("vaselka_cluster_under_replicated_channels",
		"Channels with a store that lacks a part of the window, and live ones with fewer than three running stores, or in fewer zones than they could be.", nil, nil)
	nodesDescription = prometheus.NewDesc("vaselka_cluster_nodes",
		"Nodes by state: up, draining, unreachable or down.", []string{"role", "state"}, nil)
	unstartedDescription = prometheus.NewDesc("vaselka_cluster_unstarted_viewers", "Viewers that joined over 2 s ago and report no picture.", nil, nil)
	timedDescription     = prometheus.NewDesc("vaselka_cluster_timed_viewers", "Viewers that report their viewing time.", nil, nil)
	onTimeDescription    = prometheus.NewDesc("vaselka_cluster_on_time_viewers", "Viewers that report a picture within 3 s of its capture.", nil, nil)
	// One host's uplink must not page an operator, so these two omit the channels whose health is "host".
	dealReachDescription = prometheus.NewDesc("vaselka_cluster_deal_reach_ratio",
		"Share of timed viewers that are on time, in channels without a problem of the host. It is 1 with up to 20 viewers.", nil, nil)
	stallShareDescription = prometheus.NewDesc("vaselka_cluster_stall_report_ratio",
		"Share of the recent player reports, taken as at least 1,000, that show a stall, in channels without a problem of the host.", nil, nil)
	viewersDescription  = prometheus.NewDesc("vaselka_cluster_viewers", "Viewers on all edges.", nil, nil)
	capacityDescription = prometheus.NewDesc("vaselka_cluster_viewer_capacity", "Viewers that the edges which are not draining can serve at full bitrate.", nil, nil)
)

// clusterCollector exports what the admin API shows, summed so that no label names a channel. Every control node
// exports the same cluster-wide values.
type clusterCollector struct {
	api *API
}

func (c clusterCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		channelsDescription, backupsDescription, underReplicatedDescription, nodesDescription, unstartedDescription, timedDescription, onTimeDescription,
		dealReachDescription, stallShareDescription, viewersDescription, capacityDescription,
		regionNodesDescription, regionViewersDescription, regionCapacityDescription,
	} {
		descriptions <- description
	}
}

func (c clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	if !c.api.Directory.IsCurrent() {
		return // This node may be the one that is cut off, and would then report all others as failed.
	}
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	channelCounts := map[admin.HealthState]float64{
		admin.HealthOffline: 0, admin.HealthOK: 0, admin.HealthHost: 0, admin.HealthCluster: 0, admin.HealthNetwork: 0, admin.HealthUnknown: 0,
	}
	backupCounts := map[admin.BackupState]float64{}
	underReplicatedCount, originZones := 0.0, map[string]map[string]bool{}
	for _, node := range c.api.Directory.ListNodes(topology.RoleOrigin) {
		if originZones[node.Region] == nil {
			originZones[node.Region] = map[string]bool{}
		}
		originZones[node.Region][node.Zone] = true
	}
	nodes := c.api.describeNodes().Nodes
	storeCounts := calculateRegionStoreCounts(nodes)
	var total, withHealthyHost status.Audience
	trees := c.api.buildTrees(nil)
	for _, entry := range c.api.Channels.ListCached() {
		state := c.api.state(entry)
		health := c.api.diagnoseHealth(state, trees[entry.Key])
		channelCounts[health.State]++
		backupCounts[health.Backup]++
		audience, _ := sumAudience(trees[entry.Key])
		if total.Add(audience); health.State != admin.HealthHost {
			withHealthyHost.Add(audience)
		}
		if len(state.IncompleteStores) > 0 || state.IsLive() && c.api.isUnderReplicated(state, originZones, storeCounts) {
			underReplicatedCount++
		}
	}
	for health, count := range channelCounts {
		sendGauge(channelsDescription, count, string(health))
	}
	for _, state := range []admin.BackupState{admin.BackupReady, admin.BackupNotReady, admin.BackupOnAir, admin.BackupOnAirWithStandby} {
		sendGauge(backupsDescription, backupCounts[state], string(state))
	}
	sendGauge(underReplicatedDescription, underReplicatedCount)
	sendGauge(unstartedDescription, countAlertingViewers(total.UnstartedViewerCount, total))
	sendGauge(timedDescription, total.TimedViewerCount)
	sendGauge(onTimeDescription, total.OnTimeViewerCount)
	const minViewerCount, minReportCount = 20, 1000
	dealReach := 1.0
	if withHealthyHost.TimedViewerCount > minViewerCount {
		lateCount := countAlertingViewers(withHealthyHost.TimedViewerCount-withHealthyHost.OnTimeViewerCount, withHealthyHost)
		dealReach = 1 - lateCount/withHealthyHost.TimedViewerCount
	}
	sendGauge(dealReachDescription, dealReach)
	sendGauge(stallShareDescription, float64(countAlertingStalls(withHealthyHost))/float64(max(withHealthyHost.PlayerReportCount, minReportCount)))

	viewerCount, capacity, nodeCounts := 0, 0, map[[2]string]float64{}
	collectRegionMetrics(nodes, sendGauge)
	for _, node := range nodes {
		nodeCounts[[2]string{string(node.Role), string(node.State)}]++
		viewerCount += node.ViewerCount
		if !node.IsDraining {
			capacity += node.ViewerCapacity
		}
	}
	for _, role := range topology.ListRoles() {
		for _, state := range []admin.NodeState{admin.NodeUp, admin.NodeDraining, admin.NodeUnreachable, admin.NodeDown} {
			labels := [2]string{string(role), string(state)}
			sendGauge(nodesDescription, nodeCounts[labels], labels[:]...)
		}
	}
	sendGauge(viewersDescription, float64(viewerCount))
	sendGauge(capacityDescription, float64(capacity))
}

// minCrowdSize is the number of impaired viewers above which they may be a crowd behind one cache or NAT.
const minCrowdSize = 25

// countAlertingViewers counts each client address as one of the viewerCount viewers of audience that have missed time, unless
// those are a crowd. A node of an earlier release names no address.
func countAlertingViewers(viewerCount float64, audience status.Audience) float64 {
	if viewerCount > minCrowdSize || audience.MissedSourceMask == 0 {
		return viewerCount
	}
	return min(viewerCount, float64(audience.CountMissedSources()))
}

// countAlertingStalls counts each client address as one viewer, however many connections and edges it uses. Only more stalls
// than minCrowdSize viewers can report are those of a crowd, which may share the address of a cache or a NAT.
func countAlertingStalls(audience status.Audience) int {
	const stallsPerViewer = 4 // An edge accepts one stall per viewer in 2 s, and an Audience covers 8 s.
	if audience.PlayerStallCount > stallsPerViewer*minCrowdSize {
		return audience.PlayerStallCount
	}
	return min(audience.PlayerStallCount, stallsPerViewer*audience.CountStallSources())
}

// isUnderReplicated counts a store only while it reports, because its registration outlasts it by seconds.
func (a *API) isUnderReplicated(state partlog.State, zonesByRegion map[string]map[string]bool, storeCountsByRegion map[string]int) bool {
	runningCount, zones := 0, map[string]bool{}
	for _, member := range state.Members {
		if node, _ := a.Directory.FindNode(member.Name); node.BootID == member.BootID && a.GetReport(member.Name) != nil {
			runningCount++
			zones[node.Zone] = true
		}
	}
	writer, _ := a.Directory.FindNode(state.WriterName())
	expectedCount := cmp.Or(storeCountsByRegion[writer.Region], maxStoreCount)
	return runningCount < expectedCount || len(zones) < min(expectedCount, len(zonesByRegion[writer.Region]))
}
