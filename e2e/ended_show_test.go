//go:build e2e

package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/node/launcher"
)

func TestEndedShowServesItsPartsAfterItsPlaylists(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{})
	startHost(t, cluster, "shop")
	waitUntil(t, "the broadcast", func() bool { return readChannel(t, cluster, "shop").State == "live" })
	time.Sleep(2 * time.Second)
	require.NoError(t, cluster.Admin.EndBroadcast(t.Context(), "shop"))
	time.Sleep(10 * time.Second)
	channelURL := cluster.FindNode("edge-1").URL + "/live/shop/"
	require.NoError(t, checkPlaylistIsServed(t, cluster))
	first := fetchMediaPlaylist(t, channelURL+"240p.m3u8").Segments[0]
	time.Sleep(15 * time.Second)
	statusCode, _ := fetchURL(t, channelURL+first.URI)
	require.Equal(t, http.StatusOK, statusCode, "15 s after the segment's first listing")
	statusCode, _ = fetchURL(t, cluster.FindNode("edge-2").URL+"/live/shop/"+first.URI)
	require.Equal(t, http.StatusOK, statusCode, "at an edge that has not had the channel")
	for _, url := range []string{channelURL + "240p.m3u8", channelURL + "index.m3u8", cluster.PlaybackURL + "/live/shop/index.m3u8"} {
		statusCode, _ = fetchURL(t, url)
		require.Equal(t, http.StatusNotFound, statusCode, url)
	}
	startChannel(t, cluster, "shop")
	require.False(t, fetchMediaPlaylist(t, channelURL+"240p.m3u8").Endlist)
}
