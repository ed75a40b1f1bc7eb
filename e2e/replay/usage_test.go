//go:build e2e

package replay

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestUsageCountsReplaysOnceAcrossArchivers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleArchiver: 2}})
	harness.StartChannel(t, cluster, "shop")
	harness.WaitUntil(t, "four recorded seconds", func() bool {
		list, err := cluster.Admin.ListBroadcasts(t.Context(), "shop", url.Values{})
		return err == nil && len(list.Broadcasts) > 0 && list.Broadcasts[0].BroadcastSeconds >= 4
	})
	harness.WaitUntil(t, "the end", func() bool { return cluster.Admin.EndBroadcast(t.Context(), "shop") == nil })
	var showSeconds float64
	var endDate time.Time
	harness.WaitUntil(t, "the recording's end", func() bool {
		list, err := cluster.Admin.ListBroadcasts(t.Context(), "shop", url.Values{})
		if err != nil || list.Broadcasts[0].EndDate == nil {
			return false
		}
		showSeconds, endDate = list.Broadcasts[0].BroadcastSeconds, *list.Broadcasts[0].EndDate
		return true
	})
	time.Sleep(2 * time.Second) // Edges cache a recording's state for 0.5 s.
	for index, archiver := range cluster.ListNodes(topology.RoleArchiver) {
		harness.WaitUntil(t, "a clip", func() bool {
			statusCode, _ := harness.FetchURL(t, cluster.PlaybackURL+"/replay/shop/latest/clip.mp4?rung=240p")
			return statusCode == http.StatusOK
		})
		var seconds float64
		harness.WaitUntil(t, "the replay's usage", func() bool {
			list, err := cluster.Admin.ListUsage(t.Context(), url.Values{"start_date": {endDate.Format(time.RFC3339Nano)}})
			if err == nil && len(list.Usage) > 0 {
				require.Equal(t, "shop", list.Usage[0].ChannelName)
				seconds = list.Usage[0].ReplayViewerSeconds
			}
			return seconds > (float64(index)+0.5)*showSeconds
		})
		require.InDelta(t, float64(index+1)*showSeconds, seconds, 0.1*showSeconds)
		// The restarted archiver sees the counters that it or the other one has stored.
		archiver.Kill()
		harness.StartAndWaitUntilHealthy(t, archiver)
	}
}
