//go:build e2e

package storage

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media/hls"
	"vaselka/internal/node/launcher"
)

// recoveredCluster has the live channel "shop" from a backup.
type recoveredCluster struct{ *launcher.Cluster }

func recoverCluster(t *testing.T, backupAge time.Duration, discontinuityLimit uint64) recoveredCluster {
	counts := map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleEdge: 1}
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: counts})
	createdAt := time.Now().Add(-backupAge)
	_, err := cluster.Admin.RestoreBackup(t.Context(), admin.Backup{
		Version: 3, CreatedAt: createdAt, DiscontinuityLimit: discontinuityLimit,
		Channels: map[string]metadata.Channel{"shop": {ID: 7, CreatedAt: createdAt}},
	})
	require.NoError(t, err)
	harness.StartChannel(t, cluster, "shop")
	return recoveredCluster{cluster}
}

// readRoutedPath returns the path and query of a media playlist that the router hands out.
func (c recoveredCluster) readRoutedPath(t *testing.T) string {
	var body string
	harness.WaitUntil(t, "the router's playlist", func() bool {
		var statusCode int
		statusCode, body = harness.FetchURL(t, c.FindNode("router-1").URL+"/live/shop/index.m3u8")
		return statusCode == http.StatusOK
	})
	playlist, err := hls.ParseMultivariantPlaylist([]byte(body))
	require.NoError(t, err)
	variant, err := url.Parse(playlist.Variants[0].URI)
	require.NoError(t, err)
	return variant.RequestURI()
}

// readNewestSegment returns nil if the stream of path has ended. It waits for a live playlist otherwise.
func (c recoveredCluster) readNewestSegment(t *testing.T, path string) (newest *hls.Segment) {
	harness.WaitUntil(t, path, func() bool {
		statusCode, body := harness.FetchURL(t, c.FindNode("edge-1").URL+path)
		if playlist, err := hls.ParseMediaPlaylist([]byte(body)); statusCode == http.StatusOK && err == nil && !playlist.IsEnded {
			newest = &playlist.Segments[len(playlist.Segments)-1]
		}
		return newest != nil || statusCode == http.StatusGone
	})
	return newest
}

func (c recoveredCluster) startNextBroadcast(t *testing.T) {
	harness.WaitUntil(t, "the end", func() bool { return c.Admin.EndBroadcast(t.Context(), "shop") == nil })
	harness.StartHost(t, c.Cluster, "shop")
	require.NotNil(t, c.readNewestSegment(t, "/live/shop/240p.m3u8"))
}

func TestURLOfOneRecoveryEndsInAnother(t *testing.T) {
	t.Parallel()
	first := recoverCluster(t, 48*time.Hour, 0)
	firstPath := first.readRoutedPath(t)
	seen := first.readNewestSegment(t, firstPath)
	first.startNextBroadcast(t)
	require.Greater(t, first.readNewestSegment(t, firstPath).Sequence, seen.Sequence, "a URL follows its channel into the next broadcast")
	first.Stop()

	second := recoverCluster(t, 24*time.Hour, 0)
	require.Less(t, second.readNewestSegment(t, second.readRoutedPath(t)).Sequence, seen.Sequence, "the newer backup has the smaller margin")
	require.Nil(t, second.readNewestSegment(t, firstPath))
}

func TestURLEndsWhenDiscontinuityNumbersStartAgain(t *testing.T) {
	t.Parallel()
	cluster := recoverCluster(t, time.Hour, 500_000)
	firstPath := cluster.readRoutedPath(t)
	require.GreaterOrEqual(t, cluster.readNewestSegment(t, firstPath).DiscontinuityCount, uint64(500_000))
	cluster.startNextBroadcast(t)
	require.Nil(t, cluster.readNewestSegment(t, firstPath))
	harness.WaitUntil(t, "the next stream's URL", func() bool { return cluster.readRoutedPath(t) != firstPath })
	require.Less(t, cluster.readNewestSegment(t, cluster.readRoutedPath(t)).DiscontinuityCount, uint64(1000))
}
