//go:build e2e

package control

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/node/launcher"
)

func issueTokenPrefix(t *testing.T, cluster *launcher.Cluster, arguments ...string) string {
	return "/t/" + strings.TrimSpace(harness.RunChannelCommand(t, cluster, append([]string{"token", "shop"}, arguments...)...))
}

func TestTakedownReachesEveryEdgeAndIsLifted(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithKeys(t, func(string) bool { return true })
	connected, isolated := cluster.FindNode("edge-1"), cluster.FindNode("edge-2")
	disconnect := proxyEtcd(t, cluster, isolated)
	harness.StartHost(t, cluster, "shop")
	harness.RunChannelCommand(t, cluster, "set", "shop", "--public")
	harness.WaitForAnswer(t, isolated.URL+"/live/shop/240p.m3u8", http.StatusOK, "")
	disconnect()
	paths, moderator := listResourcePaths(t, isolated.URL), issueTokenPrefix(t, cluster, "--scope=moderator")

	harness.RunChannelCommand(t, cluster, "set", "shop", "--suspended")
	assert.False(t, harness.ReadChannel(t, cluster, "shop").IsLive)
	for _, prefix := range []string{"", moderator} {
		for _, path := range paths {
			assertStatus(t, connected.URL+prefix+path, http.StatusForbidden, http.StatusServiceUnavailable)
			assertStatus(t, isolated.URL+prefix+path, http.StatusForbidden, http.StatusServiceUnavailable)
		}
	}
	for _, url := range []string{isolated.URL + paths[3], connected.URL + paths[3], cluster.PlaybackURL + paths[0], cluster.PlaybackURL + "/live/shop/thumbnail.jpg"} {
		harness.WaitForAnswer(t, url, http.StatusForbidden, frontend.ReasonChannelSuspended)
	}
	assert.Contains(t, harness.RunChannelCommand(t, cluster, "list", "--suspended"), "shop")
	assert.Contains(t, harness.RunChannelCommand(t, cluster, "show", "shop"), "a moderator has suspended the channel")

	harness.RunChannelCommand(t, cluster, "set", "shop", "--suspended=false")
	assert.NotContains(t, harness.RunChannelCommand(t, cluster, "list", "--suspended"), "shop")
	harness.StartChannel(t, cluster, "shop")
	harness.WaitForAnswer(t, isolated.URL+paths[1], http.StatusOK, "")
}

func TestTakedownStopsAndRefusesTheHostOnEveryProtocol(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	for _, protocol := range []string{"rtmp", "srt", "mp4"} {
		t.Run(protocol, func(t *testing.T) {
			channel := harness.RecordChannel(t, cluster, protocol, "144p")
			arguments := harness.FormatSilentArguments(30, 30) + channel.FormatOutput(protocol, "ingest-1")
			setSuspended := func(isSuspended bool) {
				harness.WaitUntil(t, "a confirmed change", func() bool {
					_, err := cluster.Admin.UpdateSettings(t.Context(), protocol, admin.SettingsPatch{IsSuspended: &isSuspended, IsPassThrough: new(true)})
					return err == nil
				})
			}
			setSuspended(false)
			host := harness.StartFFmpeg(t, arguments)
			channel.WaitForParts(t, 1)
			setSuspended(true)
			harness.WaitUntil(t, "the exit of the host", host.HasExited)
			refused := harness.StartFFmpeg(t, arguments)
			harness.WaitUntil(t, "the exit of the refused host", refused.HasExited)
			if protocol != "srt" { // SRT has only a status code.
				assert.Contains(t, refused.Output.String(), "a moderator has suspended the channel")
			}
			require.False(t, harness.ReadChannel(t, cluster, protocol).IsLive)
			setSuspended(false)
			harness.StartFFmpeg(t, arguments)
			harness.WaitUntilPlaying(t, cluster, protocol)
		})
	}
}

func TestRevocationReachesEveryEdgeAndOutlastsARecovery(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithKeys(t, func(string) bool { return true })
	connected, isolated := cluster.FindNode("edge-1"), cluster.FindNode("edge-2")
	disconnect := proxyEtcd(t, cluster, isolated)
	harness.StartHost(t, cluster, "shop")
	const viewerID = "ann/ü@example.com"
	ann, bob := issueTokenPrefix(t, cluster, "--viewer-id", viewerID), issueTokenPrefix(t, cluster, "--viewer-id=bob")
	harness.WaitForAnswer(t, isolated.URL+ann+"/live/shop/240p.m3u8", http.StatusOK, "")
	disconnect()
	paths := listResourcePaths(t, isolated.URL+ann)

	harness.RunChannelCommand(t, cluster, "revoke-viewer", "shop", viewerID)
	for _, path := range paths {
		assertStatus(t, connected.URL+ann+path, http.StatusForbidden, http.StatusServiceUnavailable)
		assertStatus(t, isolated.URL+ann+path, http.StatusServiceUnavailable)
	}
	harness.WaitForAnswer(t, cluster.PlaybackURL+ann+paths[0], http.StatusForbidden, frontend.ReasonViewerRevoked)
	harness.WaitForAnswer(t, connected.URL+bob+paths[1], http.StatusOK, "")
	harness.WaitForAnswer(t, isolated.URL+issueTokenPrefix(t, cluster)+paths[1], http.StatusOK, "")
	assert.Contains(t, harness.RunFailingVaselka(t, harness.BuildAdminArguments(cluster, "channel", "token", "shop", "--viewer-id", viewerID)...), "is revoked")
	log, err := os.ReadFile(cluster.ListNodes(topology.RoleControl)[0].LogPath)
	require.NoError(t, err)
	assert.Regexp(t, `DELETE.*/viewers/ann.*token_name.*admin-token-file`, string(log))

	connected.Kill()
	recoverWithoutEdge(t, cluster, isolated)
	harness.StartAndWaitUntilHealthy(t, connected)
	assert.Contains(t, harness.RunChannelCommand(t, cluster, "revoked-viewers", "shop"), viewerID)
	harness.WaitForAnswer(t, connected.URL+ann+paths[1], http.StatusForbidden, frontend.ReasonViewerRevoked)
	harness.RunChannelCommand(t, cluster, "readmit-viewer", "shop", viewerID)
	harness.WaitForAnswer(t, connected.URL+ann+paths[1], http.StatusOK, "")
}
