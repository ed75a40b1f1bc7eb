//go:build e2e

package sessions

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/node/launcher"
)

func TestEndedShowServesItsPartsAfterItsPlaylists(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartHost(t, cluster, "shop")
	harness.WaitUntil(t, "the broadcast", func() bool { return harness.ReadChannel(t, cluster, "shop").State == "live" })
	time.Sleep(2 * time.Second)
	require.NoError(t, cluster.Admin.EndBroadcast(t.Context(), "shop"))
	time.Sleep(10 * time.Second)
	channelURL := cluster.FindNode("edge-1").URL + "/live/shop/"
	require.NoError(t, harness.CheckPlaylistIsServed(t, cluster))
	first := harness.FetchMediaPlaylist(t, channelURL+"240p.m3u8").Segments[0]
	time.Sleep(15 * time.Second)
	statusCode, _ := harness.FetchURL(t, channelURL+first.URI)
	require.Equal(t, http.StatusOK, statusCode, "15 s after the segment's first listing")
	statusCode, _ = harness.FetchURL(t, cluster.FindNode("edge-2").URL+"/live/shop/"+first.URI)
	require.Equal(t, http.StatusOK, statusCode, "at an edge that has not had the channel")
	for _, url := range []string{channelURL + "240p.m3u8", channelURL + "index.m3u8", cluster.PlaybackURL + "/live/shop/index.m3u8"} {
		statusCode, _ = harness.FetchURL(t, url)
		require.Equal(t, http.StatusNotFound, statusCode, url)
	}
	harness.StartChannel(t, cluster, "shop")
	require.False(t, harness.FetchMediaPlaylist(t, channelURL+"240p.m3u8").Endlist)
}
