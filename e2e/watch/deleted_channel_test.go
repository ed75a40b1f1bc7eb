//go:build e2e

package watch

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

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

//ci:extended the edge must receive the end in the second for which the writer serves it
func TestViewerWhoIsInAnOutageDuringADeletionSeesTheEnd(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	harness.StartChannel(t, cluster, "shop")
	edgeURL, err := url.Parse(cluster.FindNode("edge-1").URL)
	require.NoError(t, err)
	var isOffline atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(edgeURL)
	proxy.ModifyResponse = func(*http.Response) error {
		if isOffline.Load() {
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	link := httptest.NewUnstartedServer(proxy)
	link.Config.Protocols = new(http.Protocols)
	link.Config.Protocols.SetUnencryptedHTTP2(true)
	link.Start()
	defer link.Close()
	viewer, err := httpplayer.Start(httpplayer.Config{Player: player.Config{URL: link.URL + "/live/shop/index.m3u8"}})
	require.NoError(t, err)
	defer viewer.Close()
	harness.WaitUntil(t, "playback", func() bool { return viewer.GetStatus().State == player.StatePlaying })
	playlistURL := edgeURL.String() + "/live/shop/240p.m3u8"
	segmentURL := edgeURL.String() + "/live/shop/" + harness.FetchMediaPlaylist(t, playlistURL).Segments[0].URI

	isOffline.Store(true)
	harness.RunChannelCommand(t, cluster, "delete", "shop")
	harness.WaitForAnswer(t, segmentURL, http.StatusNotFound, "not-live")
	time.Sleep(5 * time.Second)
	isOffline.Store(false)
	harness.WaitUntil(t, "the end", func() bool { return viewer.GetStatus().State == player.StateEnded })
	output, err := exec.CommandContext(t.Context(), "ffmpeg", "-v", "warning", "-i", playlistURL, "-f", "null", "-").CombinedOutput()
	require.NoError(t, err, string(output))
	harness.RunChannelCommand(t, cluster, "create", "shop")
	harness.WaitForAnswer(t, playlistURL, http.StatusNotFound, "not-live")
}
