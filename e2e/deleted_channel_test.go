//go:build e2e

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
	"vaselka/player"
	"vaselka/player/httpplayer"
)

func TestViewerSeesTheEndOfADeletedChannel(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	startChannel(t, cluster, "shop")
	viewer, err := httpplayer.Start(httpplayer.Config{Player: player.Config{URL: cluster.PlaybackURL + "/live/shop/index.m3u8"}})
	require.NoError(t, err)
	defer viewer.Close()
	waitUntil(t, "playback", func() bool { return viewer.GetStatus().State == player.StatePlaying })
	runChannelCommand(t, cluster, "delete", "shop")
	waitUntil(t, "the end", func() bool { return viewer.GetStatus().State == player.StateEnded })
}
