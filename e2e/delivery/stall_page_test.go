//go:build e2e

package delivery

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/node/launcher"
)

func TestOneClientOnThreeEdgesRaisesNoStallPage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleEdge: 3}})
	harness.StartChannel(t, cluster, "shop")
	var ratio float64
	for end := time.Now().Add(12 * time.Second); ratio <= 0.01 && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, edge := range cluster.ListNodes(topology.RoleEdge) {
			channelURL := edge.URL + "/live/shop/"
			for _, name := range []string{harness.FetchMediaPlaylist(t, channelURL+"240p.m3u8").Segments[0].URI, "index.m3u8?CMCD=bs"} {
				statusCode, _ := harness.FetchURL(t, channelURL+name)
				require.Equal(t, http.StatusOK, statusCode, name)
			}
		}
		metrics, err := usage.ScrapeMetrics(t.Context(), http.DefaultClient, cluster.ListNodes(topology.RoleControl)[0].URL)
		require.NoError(t, err)
		require.Contains(t, metrics, "vaselka_cluster_stall_report_ratio")
		ratio = metrics["vaselka_cluster_stall_report_ratio"]
	}
	require.Positive(t, ratio, "the stalls were not counted")
	require.LessOrEqual(t, ratio, 0.01, "the page fires above 0.01")
}
