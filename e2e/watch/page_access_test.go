//go:build e2e

package watch

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
	"vaselka/player"
	"vaselka/player/httpplayer"
)

// startPrivateShow starts the channel "shop" in a cluster with playback keys.
func startPrivateShow(t *testing.T) (_ *launcher.Cluster, issueToken func(viewerID string) string) {
	keyPath := harness.WriteTemporaryFile(t, "playback.keys", rand.Text()+rand.Text())
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleControl: 1},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath} },
	})
	harness.StartChannel(t, cluster, "shop")
	return cluster, func(viewerID string) string {
		return strings.TrimSpace(harness.RunChannelCommand(t, cluster, "token", "shop", "--viewer-id", viewerID))
	}
}

func TestPlayersFollowRenewalsRevocationsAndTakedowns(t *testing.T) {
	t.Parallel()
	cluster, issueToken := startPrivateShow(t)
	first := issueToken("ann")
	page := harness.OpenPage(t, cluster.PlaybackURL+"/watch/shop?token="+first)
	viewer, err := httpplayer.Start(httpplayer.Config{Player: player.Config{URL: cluster.PlaybackURL + "/t/" + first + "/live/shop/index.m3u8"}})
	require.NoError(t, err)
	defer viewer.Close()
	setToken := func(token string) {
		require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf("playback.setToken(%q)", token), nil))
		require.NoError(t, viewer.SetToken(token))
	}
	waitForBoth := func() {
		startTime := time.Now()
		harness.WaitForLivePicture(t, page)
		harness.WaitUntil(t, "a new frame in the Go player", func() bool { return viewer.GetStatus().CaptureDate.After(startTime) })
	}
	waitForBoth()

	require.NoError(t, page.Evaluate(t.Context(), `globalThis.states = []; playback.addEventListener("statechange", () => states.push(playback.state))`, nil))
	setToken(issueToken("bob"))
	harness.RunChannelCommand(t, cluster, "revoke-viewer", "shop", "ann")
	waitForBoth()
	assert.Subset(t, []string{"live", "buffering"}, harness.EvaluateScript[[]string](t, page, "states"), "the session continues")

	harness.RunChannelCommand(t, cluster, "revoke-viewer", "shop", "bob")
	harness.WaitForText(t, page, "notice", "You have been removed from this channel")
	setToken(issueToken("eve"))
	waitForBoth()

	harness.RunChannelCommand(t, cluster, "set", "shop", "--suspended")
	harness.WaitForText(t, page, "notice", "A moderator has suspended this channel")
	assert.Empty(t, harness.EvaluateScript[string](t, page, "document.querySelector('video').src"))
	harness.RunChannelCommand(t, cluster, "set", "shop", "--suspended=false")
	harness.StartChannel(t, cluster, "shop")
	harness.WaitForLivePicture(t, page)
}

func TestBrowsersOwnClientGetsARenewedToken(t *testing.T) {
	t.Parallel()
	cluster, issueToken := startPrivateShow(t)
	page := harness.OpenPage(t, "about:blank")
	require.NoError(t, page.AddStartScript(t.Context(), "delete globalThis.MediaSource"))
	require.NoError(t, page.Navigate(t.Context(), cluster.PlaybackURL+"/watch/shop?token="+issueToken("ann")))
	harness.WaitForScript(t, page, `playback.state === "live"`)
	renewed := issueToken("bob")
	require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf("playback.setToken(%q)", renewed), nil))
	harness.RunChannelCommand(t, cluster, "revoke-viewer", "shop", "ann")
	harness.WaitForScript(t, page, fmt.Sprintf(`playback.state === "live" && document.querySelector("video").src.includes(%q)`, renewed))
	harness.RunChannelCommand(t, cluster, "set", "shop", "--suspended")
	harness.WaitForText(t, page, "notice", "A moderator has suspended this channel")
}
