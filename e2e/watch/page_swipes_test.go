//go:build e2e

package watch

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
	"vaselka/player"
	"vaselka/player/httpplayer"
)

// The channels are private, so each request to an edge must carry the next channel's token.
//
//ci:cores 4
func TestBothPlayersSwipeWithoutARouter(t *testing.T) {
	t.Parallel()
	keyPath := harness.WriteTemporaryFile(t, "playback.keys", rand.Text()+rand.Text())
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleControl: 1},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath} },
	})
	channels := []string{"shoes", "bags", "hats"}
	var feed, playlistURLs []string
	for _, channel := range channels {
		startHostWithoutDeals(t, cluster, channel)
		token := strings.TrimSpace(harness.RunChannelCommand(t, cluster, "token", channel))
		feed = append(feed, channel+":"+token)
		playlistURLs = append(playlistURLs, fmt.Sprintf("%s/t/%s/live/%s/index.m3u8", cluster.PlaybackURL, token, channel))
	}
	viewer, err := httpplayer.Start(httpplayer.Config{
		Player: player.Config{URL: playlistURLs[0], MaxBitrate: 1},
	})
	require.NoError(t, err)
	t.Cleanup(viewer.Close)
	page := harness.OpenPage(t, cluster.PlaybackURL+"/watch/shoes?feed="+strings.Join(feed, ","))
	require.NoError(t, page.Evaluate(t.Context(), "playback.setMaxBitrate(1)", nil))
	waitForPictures := func() {
		harness.WaitForLivePicture(t, page)
		harness.WaitUntil(t, "the Go player plays", func() bool { return viewer.GetStatus().State == player.StatePlaying })
	}
	waitForPictures()

	for _, router := range cluster.ListNodes(topology.RoleRouter) {
		router.Kill()
	}
	for index := 1; index < len(channels); index++ {
		require.NoError(t, viewer.ChangeChannel(playlistURLs[index]))
		require.NoError(t, page.Evaluate(t.Context(), `document.getElementById("next-button").click()`, nil))
		harness.WaitForText(t, page, "channel", channels[index])
		waitForPictures()
	}
}
