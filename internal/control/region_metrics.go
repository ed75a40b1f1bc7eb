package control

import (
	"github.com/prometheus/client_golang/prometheus"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

var (
	regionNodesDescription    = prometheus.NewDesc("vaselka_cluster_region_reporting_nodes", "Nodes of a region that are up or draining.", []string{"region"}, nil)
	regionViewersDescription  = prometheus.NewDesc("vaselka_cluster_region_viewers", "Viewers on the edges of a region.", []string{"region"}, nil)
	regionCapacityDescription = prometheus.NewDesc("vaselka_cluster_region_viewer_capacity",
		"Viewers that a region's edges which are not draining can serve at full bitrate.", []string{"region"}, nil)
)

func collectRegionMetrics(nodes []admin.Node, sendGauge func(description *prometheus.Desc, value float64, labels ...string)) {
	type regionTotals struct{ nodeCount, viewerCount, capacity float64 }
	totalsByRegion := map[string]regionTotals{}
	for _, node := range nodes {
		totals := totalsByRegion[node.Region]
		if node.State == admin.NodeUp || node.State == admin.NodeDraining {
			totals.nodeCount++
		}
		if totals.viewerCount += float64(node.ViewerCount); !node.IsDraining {
			totals.capacity += float64(node.ViewerCapacity)
		}
		totalsByRegion[node.Region] = totals
	}
	for region, totals := range totalsByRegion {
		sendGauge(regionNodesDescription, totals.nodeCount, region)
		sendGauge(regionViewersDescription, totals.viewerCount, region)
		sendGauge(regionCapacityDescription, totals.capacity, region)
	}
}

// A channel has between minStoreCount and maxStoreCount stores, on distinct machines.
const minStoreCount, maxStoreCount = 2, 3

// calculateRegionStoreCounts returns the number of stores that a channel can have in each named region. Origins that are down count too.
func calculateRegionStoreCounts(nodes []admin.Node) map[string]int {
	machines, counts := map[[2]string]bool{}, map[string]int{}
	for _, node := range nodes {
		if key := [2]string{node.Region, node.Machine}; node.Role == topology.RoleOrigin && node.Region != "" && !machines[key] {
			machines[key] = true
			counts[node.Region]++
		}
	}
	for region, count := range counts {
		counts[region] = min(max(count, minStoreCount), maxStoreCount)
	}
	return counts
}
