//go:build e2e

package control

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/node/launcher"
)

const playbackKey = "0123456789abcdef0123456789abcdef"

// startClusterWithKeys starts two edges and a router, and gives playbackKey to the nodes for which hasKeys is true.
func startClusterWithKeys(t *testing.T, hasKeys func(nodeName string) bool) *launcher.Cluster {
	keyPath := harness.WriteTemporaryFile(t, "playback-keys", playbackKey)
	return harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleRelay: 0},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if hasKeys(node.Name) {
				node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath}
			}
		},
	})
}

// signAsBackend returns the path prefix of a token in the form that the manual shows.
func signAsBackend(t *testing.T, channelID string) string {
	claims := jwt.MapClaims{"sub": "shop", "vaselka_channel": channelID, "exp": time.Now().Add(time.Hour).Unix()}
	signed, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(playbackKey))
	require.NoError(t, err)
	return "/t/" + signed
}

// readChannelID returns the ID that "vaselka channel show" prints.
func readChannelID(t *testing.T, cluster *launcher.Cluster) string {
	fields := strings.Fields(harness.RunChannelCommand(t, cluster, "show", "shop"))
	return fields[slices.Index(fields, "ID")+1]
}

// listResourcePaths returns the paths of both playlists, an init section, a segment and a part that baseURL serves.
func listResourcePaths(t *testing.T, baseURL string) []string {
	const directory = "/live/shop/"
	harness.WaitForAnswer(t, baseURL+directory+"240p.m3u8", http.StatusOK, "")
	harness.WaitUntil(t, "a complete segment", func() bool { return len(harness.FetchMediaPlaylist(t, baseURL+directory+"240p.m3u8").Segments) > 0 })
	playlist := harness.FetchMediaPlaylist(t, baseURL+directory+"240p.m3u8")
	segment := playlist.Segments[len(playlist.Segments)-1]
	return []string{directory + "index.m3u8", directory + "240p.m3u8", directory + playlist.Map.URI, directory + segment.URI, directory + segment.Parts[0].URI}
}

func assertStatus(t *testing.T, url string, expected ...int) {
	t.Helper()
	statusCode, body := harness.FetchURL(t, url)
	assert.Contains(t, expected, statusCode, "%s: %.200q", url, body)
}

func TestNodesWithoutKeysRefuseAChannelFromBeforeTheClusterHadKeys(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithKeys(t, func(nodeName string) bool { return nodeName == "edge-1" })
	control, edge := cluster.FindNode("control-1"), cluster.FindNode("edge-2")
	harness.StartHost(t, cluster, "shop")
	paths := listResourcePaths(t, edge.URL)
	prefix := signAsBackend(t, readChannelID(t, cluster))

	control.Kill()
	control.Environment = cluster.FindNode("edge-1").Environment
	harness.StartAndWaitUntilHealthy(t, control)
	for _, baseURL := range []string{edge.URL, cluster.PlaybackURL} {
		harness.WaitForAnswer(t, baseURL+prefix+paths[0], http.StatusServiceUnavailable, "no-playback-keys")
	}
	for _, path := range paths {
		assertStatus(t, edge.URL+path, http.StatusForbidden)
	}
	assertStatus(t, cluster.PlaybackURL+"/live/shop/thumbnail.jpg", http.StatusForbidden)
	harness.WaitForAnswer(t, cluster.FindNode("edge-1").URL+prefix+paths[1], http.StatusOK, "")
	assertStatus(t, cluster.FindNode("edge-1").URL+signAsBackend(t, "1")+paths[1], http.StatusForbidden)

	harness.RunChannelCommand(t, cluster, "set", "shop", "--public")
	harness.WaitForAnswer(t, edge.URL+paths[1], http.StatusOK, "")
}

// proxyEtcd restarts node with a proxy on its path to etcd, and returns the function that closes the proxy.
func proxyEtcd(t *testing.T, cluster *launcher.Cluster, node *launcher.Node) (disconnect func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, disconnect := context.WithCancel(t.Context())
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	forward := func(destination, source net.Conn) {
		context.AfterFunc(ctx, func() { _ = source.Close() })
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", cluster.FindNode("control-1").Address("etcd")); err == nil {
				go forward(server, client)
				go forward(client, server)
			}
		}
	}()
	node.Kill()
	node.Command[slices.IndexFunc(node.Command, func(argument string) bool { return strings.HasPrefix(argument, "--etcd=") })] = "--etcd=" + listener.Addr().String()
	harness.StartAndWaitUntilHealthy(t, node)
	return disconnect
}

func TestPrivateReachesAnEdgeThatIsCutOffFromEtcd(t *testing.T) {
	t.Parallel()
	for name, isRecovered := range map[string]bool{"same etcd": false, "after a recovery": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startClusterWithKeys(t, func(string) bool { return true })
			edge := cluster.FindNode("edge-2")
			disconnect := proxyEtcd(t, cluster, edge)
			harness.StartHost(t, cluster, "shop")
			harness.RunChannelCommand(t, cluster, "set", "shop", "--public")
			harness.WaitForAnswer(t, edge.URL+"/live/shop/240p.m3u8", http.StatusOK, "")
			disconnect()
			if isRecovered {
				recoverWithoutEdge(t, cluster, edge)
			}
			paths := listResourcePaths(t, edge.URL)

			_, err := cluster.Admin.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{IsPublic: new(false)})
			require.NoError(t, err)
			for _, path := range paths {
				assertStatus(t, edge.URL+path, http.StatusForbidden, http.StatusServiceUnavailable)
			}
			harness.WaitForAnswer(t, edge.URL+paths[1], http.StatusForbidden, "")
			harness.WaitForAnswer(t, edge.URL+signAsBackend(t, readChannelID(t, cluster))+paths[1], http.StatusOK, "")
		})
	}
}

// recoverWithoutEdge rebuilds the control node and the origins from a backup that does not name edge, which keeps running.
func recoverWithoutEdge(t *testing.T, cluster *launcher.Cluster, edge *launcher.Node) {
	backup, err := cluster.Admin.Backup(t.Context())
	require.NoError(t, err)
	delete(backup.NodeRoles, edge.Name)
	nodes := append(cluster.ListNodes(topology.RoleControl), cluster.ListNodes(topology.RoleOrigin)...)
	for _, node := range nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	harness.StartAndWaitUntilHealthy(t, nodes...)
	_, err = cluster.Admin.RestoreBackup(t.Context(), backup)
	require.NoError(t, err)
	harness.WaitUntil(t, "the show resumes", func() bool { return harness.ReadChannel(t, cluster, "shop").IsLive })
}

func TestRouterPrefersTheEdgesThatHavePlaybackKeys(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithKeys(t, func(nodeName string) bool { return nodeName != "edge-2" })
	// The first edge in each channel's rendezvous order would otherwise be its primary.
	for _, channel := range []string{"a", "b", "c", "d", "e", "f"} {
		harness.StartHost(t, cluster, channel)
		issued, err := cluster.Admin.CreateToken(t.Context(), channel, admin.TokenRequest{})
		require.NoError(t, err)
		url := cluster.PlaybackURL + "/t/" + issued.Token + "/live/" + channel + "/index.m3u8"
		harness.WaitUntil(t, "edge-1 is the primary of "+channel, func() bool {
			_, playlist := harness.FetchURL(t, url)
			_, firstURI, _ := strings.Cut(playlist, "\nhttp://")
			return strings.HasPrefix(firstURI, cluster.FindNode("edge-1").Address("http")+"/")
		})
	}
}

func TestPrivateReachesACutOffEdgeAlthoughControlNodesHaveNoKeys(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithKeys(t, func(nodeName string) bool { return strings.HasPrefix(nodeName, "edge-") })
	edge := cluster.FindNode("edge-2")
	disconnect := proxyEtcd(t, cluster, edge)
	harness.StartHost(t, cluster, "shop")
	harness.RunChannelCommand(t, cluster, "set", "shop", "--public")
	paths := listResourcePaths(t, edge.URL)
	disconnect()
	_, err := cluster.Admin.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{IsPublic: new(false)})
	require.NoError(t, err)
	for _, path := range paths {
		assertStatus(t, edge.URL+path, http.StatusForbidden, http.StatusServiceUnavailable)
	}
	harness.WaitForAnswer(t, edge.URL+signAsBackend(t, readChannelID(t, cluster))+paths[1], http.StatusOK, "")
}

func TestTokenWithoutAChannelIDPlaysNoLaterChannel(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithKeys(t, func(string) bool { return true })
	signPrefix := func(claims jwt.MapClaims) string {
		claims["sub"], claims["exp"] = "shop", time.Now().Add(3*time.Hour).Unix()
		signed, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(playbackKey))
		require.NoError(t, err)
		return "/t/" + signed
	}
	harness.RunChannelCommand(t, cluster, "create", "shop")
	edgeURL, path := cluster.FindNode("edge-1").URL, "/live/shop/240p.m3u8"
	earlierPrefixes := []string{signPrefix(jwt.MapClaims{}), signPrefix(jwt.MapClaims{"iat": time.Now().Unix()})}
	for _, prefix := range earlierPrefixes {
		harness.WaitForAnswer(t, edgeURL+prefix+"/live/shop/authorize", http.StatusNoContent, "")
	}
	harness.RunChannelCommand(t, cluster, "delete", "shop")
	harness.StartHost(t, cluster, "shop")
	for _, prefix := range []string{signAsBackend(t, readChannelID(t, cluster)), signPrefix(jwt.MapClaims{"iat": time.Now().Add(2 * time.Hour).Unix()})} {
		harness.WaitForAnswer(t, edgeURL+prefix+path, http.StatusOK, "")
		harness.WaitForAnswer(t, cluster.PlaybackURL+prefix+"/live/shop/index.m3u8", http.StatusOK, "")
	}
	for _, prefix := range earlierPrefixes {
		assertStatus(t, edgeURL+prefix+path, http.StatusForbidden)
		assertStatus(t, cluster.PlaybackURL+prefix+"/live/shop/index.m3u8", http.StatusForbidden)
	}
}

func TestIdleEdgeServesTheFinalPlaylistOfADeletedChannel(t *testing.T) {
	t.Parallel()
	checkFinalPlaylists(t, false, func(t *testing.T, cluster *launcher.Cluster) { harness.RunChannelCommand(t, cluster, "delete", "shop") })
}

func TestIdleEdgeServesTheFinalPlaylistOfAnEndedAndDeletedChannel(t *testing.T) {
	t.Parallel()
	checkFinalPlaylists(t, true, func(t *testing.T, cluster *launcher.Cluster) {
		harness.RunChannelCommand(t, cluster, "end", "shop")
		harness.RunChannelCommand(t, cluster, "delete", "shop")
	})
}

func TestEdgeThatStartsAfterADeletionServesTheFinalPlaylist(t *testing.T) {
	t.Parallel()
	checkFinalPlaylists(t, true, func(t *testing.T, cluster *launcher.Cluster) {
		cluster.FindNode("edge-2").Kill()
		harness.RunChannelCommand(t, cluster, "delete", "shop")
		harness.StartAndWaitUntilHealthy(t, cluster.FindNode("edge-2"))
	})
}

// checkFinalPlaylists compares the answers of an edge that had a viewer with those of edge-2, which had none, after deleteChannel.
// edge-2 is asked either at once, or once the other has the final playlist, by when it can no longer load the window.
func checkFinalPlaylists(t *testing.T, hasKeys bool, deleteChannel func(*testing.T, *launcher.Cluster)) {
	for name, isIdleEdgeFirst := range map[string]bool{"at once": true, "later": false} {
		t.Run(name, func(t *testing.T) { compareFinalPlaylists(t, hasKeys, isIdleEdgeFirst, deleteChannel) })
	}
}

func compareFinalPlaylists(t *testing.T, hasKeys, isIdleEdgeFirst bool, deleteChannel func(*testing.T, *launcher.Cluster)) {
	cluster := startClusterWithKeys(t, func(string) bool { return hasKeys })
	harness.StartHost(t, cluster, "shop")
	if hasKeys {
		harness.RunChannelCommand(t, cluster, "set", "shop", "--public")
	}
	const basePath = "/live/shop/"
	watchedURL, idleURL := cluster.FindNode("edge-1").URL+basePath, cluster.FindNode("edge-2").URL+basePath
	harness.WaitForAnswer(t, watchedURL+"240p.m3u8", http.StatusOK, "")
	deleteChannel(t, cluster)
	// Only a 503 is repeated: any other error ends a player.
	fetchPlaylist := func(baseURL string) (body string) {
		var statusCode int
		harness.WaitUntil(t, baseURL+" answers", func() bool {
			statusCode, body = harness.FetchURL(t, baseURL+"240p.m3u8")
			return statusCode != http.StatusServiceUnavailable
		})
		require.Equal(t, http.StatusOK, statusCode, "%s: %s", baseURL, body)
		return body
	}
	waitForFinalPlaylist := func(baseURL string) (body string) {
		harness.WaitUntil(t, baseURL+" has the final playlist", func() bool {
			body = fetchPlaylist(baseURL) // An edge may serve the earlier playlist until it learns of the deletion.
			return strings.Contains(body, "#EXT-X-ENDLIST") && strings.Count(body, "#EXTINF") == 1 && strings.Contains(body, "#EXT-X-GAP")
		})
		return body
	}
	var expected string
	if isIdleEdgeFirst {
		expected = waitForFinalPlaylist(idleURL)
		require.Equal(t, expected, waitForFinalPlaylist(watchedURL))
	} else {
		expected = waitForFinalPlaylist(watchedURL)
		require.Equal(t, expected, fetchPlaylist(idleURL))
	}
	_, initName, _ := strings.Cut(expected, `#EXT-X-MAP:URI="`)
	initName, _, _ = strings.Cut(initName, `"`)
	assertStatus(t, idleURL+initName, http.StatusOK)
}

func TestRecoveryKeepsALaterTakedown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleRelay: 0, topology.RoleArchiver: 1},
	})
	harness.RunChannelCommand(t, cluster, "create", "shop")
	backupPath := harness.WriteTemporaryFile(t, "backup", harness.RunChannelCommand(t, cluster, "backup"))
	harness.RunChannelCommand(t, cluster, "set", "shop", "--suspended")
	harness.WaitUntil(t, "the store has the takedown", func() bool {
		paths, _ := filepath.Glob(strings.TrimPrefix(cluster.ArchiveURL, "file://") + "/v1/access/[0-9a-f]*")
		return slices.ContainsFunc(paths, func(path string) bool {
			data, _ := os.ReadFile(path)
			return strings.Contains(string(data), `"suspended":true`)
		})
	})
	nodes := append(cluster.ListNodes(topology.RoleControl), cluster.ListNodes(topology.RoleOrigin)...)
	for _, node := range nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	harness.StartAndWaitUntilHealthy(t, nodes...)
	output := harness.RunChannelCommand(t, cluster, "restore", backupPath)
	require.Contains(t, output, "shop is suspended")
	require.NotContains(t, output, "could not be read")
	harness.WaitForAnswer(t, cluster.PlaybackURL+"/live/shop/index.m3u8", http.StatusForbidden, frontend.ReasonChannelSuspended)
}
