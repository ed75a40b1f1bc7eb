//go:build e2e

package watch

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

func TestFirstVisitAfterTheWindowSaysThatTheShowHasEnded(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	harness.RunChannelCommand(t, cluster, "end", "shop")
	require.Eventually(t, func() bool {
		response, err := http.Head(cluster.PlaybackURL + "/live/shop/index.m3u8")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusNotFound
	}, media.Retention+harness.WaitTimeout, media.PartTarget, "the router stops listing the ended broadcast")
	harness.WaitForText(t, harness.OpenPage(t, cluster.PlaybackURL+"/watch/shop"), "notice", "This show has ended")
}
