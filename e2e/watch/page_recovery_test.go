//go:build e2e

package watch

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

func TestWatchPageFollowsARecoveryToLowerNumbers(t *testing.T) {
	t.Parallel()
	checkRecoveryToLowerNumbers(t, "refusedPattern = /./")
}

func TestPausedPageFollowsARecoveryToLowerNumbers(t *testing.T) {
	t.Parallel()
	checkRecoveryToLowerNumbers(t, "refusedPattern = /./, playback.setPaused(true)")
}

func TestPageWithoutAStreamIDKeepsItsPictureWhenTheRouterNamesItsStream(t *testing.T) {
	t.Parallel()
	counts := map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleEdge: 1}
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: counts})
	harness.StartChannel(t, cluster, "shop")
	page, err := browser.Start(t.Context(), "--ignore-certificate-errors")
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, page.AddStartScript(t.Context(), faultyFetchScript+`; if (window === top) replacement = ["?stream=", "?unnamed="]`))
	fixture := &pageFixture{t, cluster, page, "shop"}
	fixture.openChannel("", "LIVE")

	fixture.runScript(`globalThis.emptiedCount = 0, document.querySelector("video").addEventListener("emptied", () => emptiedCount++),
		replacement = null, refusalStatus = 410, refusedPattern = /unnamed=/`)
	harness.WaitForScript(t, page, `requestURLs.filter((url) => url.includes("stream=")).length > 10`)
	harness.WaitForLivePicture(t, page)
	var emptiedCount int
	require.NoError(t, page.Evaluate(t.Context(), "emptiedCount", &emptiedCount))
	require.Zero(t, emptiedCount)
}

func checkRecoveryToLowerNumbers(t *testing.T, outageScript string) {
	counts := map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleEdge: 1}
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: counts})
	restoreChannel := func(backupAge time.Duration) (mediaSequence int) {
		createdAt := time.Now().Add(-backupAge)
		backup := admin.Backup{Version: 3, CreatedAt: createdAt, Channels: map[string]metadata.Channel{"shop": {ID: 7, CreatedAt: createdAt}}}
		_, err := cluster.Admin.RestoreBackup(t.Context(), backup)
		require.NoError(t, err)
		harness.StartChannel(t, cluster, "shop")
		return harness.FetchMediaPlaylist(t, cluster.FindNode("edge-1").URL+"/live/shop/240p.m3u8").MediaSequence
	}
	firstSequence := restoreChannel(48 * time.Hour)
	page, err := browser.Start(t.Context(), "--ignore-certificate-errors")
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, page.AddStartScript(t.Context(), faultyFetchScript))
	fixture := &pageFixture{t, cluster, page, "shop"}
	fixture.openChannel("", "LIVE")

	// A router's 404 before the host returns would also restart the player.
	fixture.runScript("%s", outageScript)
	for _, node := range cluster.Nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start())
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.WaitUntilHealthy(t.Context()))
	}
	require.Less(t, restoreChannel(time.Hour), firstSequence, "the newer backup has the smaller margin")
	fixture.runScript("refusedPattern = null, playback.setPaused(false)")
	harness.WaitForLivePicture(t, page)
}
