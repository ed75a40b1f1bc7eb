package control

import (
	"github.com/prometheus/client_golang/prometheus"

	"vaselka/internal/control/admin"
)

var (
	channelsDescription = prometheus.NewDesc("vaselka_cluster_channels",
		"Channels by health: offline, ok, host, cluster or network.", []string{"health"}, nil)
	underReplicatedDescription = prometheus.NewDesc("vaselka_cluster_under_replicated_channels",
		"Live channels with fewer than three running stores.", nil, nil)
	viewersDescription  = prometheus.NewDesc("vaselka_cluster_viewers", "Viewers on all edges.", nil, nil)
	capacityDescription = prometheus.NewDesc("vaselka_cluster_viewer_capacity", "Viewers that the edges which are not draining can serve at full bitrate.", nil, nil)
)

// clusterCollector exports what the admin API shows, summed so that no label names a channel. Every control node
// exports the same cluster-wide values.
type clusterCollector struct {
	api *API
}

func (c clusterCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value int, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	channelCounts := map[admin.HealthState]int{
		admin.HealthOffline: 0, admin.HealthOK: 0, admin.HealthHost: 0, admin.HealthCluster: 0, admin.HealthNetwork: 0,
	}
	underReplicatedCount := 0
	trees := c.api.buildTrees("")
	for _, entry := range c.api.Channels.ListCached() {
		state := c.api.state(entry)
		channelCounts[diagnoseChannel(state, trees[entry.Key]).State]++
		runningCount := 0
		for _, member := range state.Members {
			if node, _ := c.api.Directory.FindNode(member.Name); node.BootID == member.BootID {
				runningCount++
			}
		}
		if state.IsLive() && runningCount < 3 {
			underReplicatedCount++
		}
	}
	for health, count := range channelCounts {
		sendGauge(channelsDescription, count, string(health))
	}
	sendGauge(underReplicatedDescription, underReplicatedCount)

	viewerCount, capacity := 0, 0
	for _, node := range c.api.describeNodes().Nodes {
		viewerCount += node.ViewerCount
		if !node.IsDraining {
			capacity += node.ViewerCapacity
		}
	}
	sendGauge(viewersDescription, viewerCount)
	sendGauge(capacityDescription, capacity)
}
