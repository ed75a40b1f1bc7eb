//go:build e2e

package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
	"vaselka/player"
	"vaselka/player/httpplayer"
)

func TestViewerSeesTheEndOfADeletedChannel(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	harness.StartChannel(t, cluster, "shop")
	viewer, err := httpplayer.Start(httpplayer.Config{Player: player.Config{URL: cluster.PlaybackURL + "/live/shop/index.m3u8"}})
	require.NoError(t, err)
	defer viewer.Close()
	harness.WaitUntil(t, "playback", func() bool { return viewer.GetStatus().State == player.StatePlaying })
	harness.RunChannelCommand(t, cluster, "delete", "shop")
	harness.WaitUntil(t, "the end", func() bool { return viewer.GetStatus().State == player.StateEnded })
}
