//go:build e2e

package release

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// TestChannelsOfTheFourthReleaseKeepTheirPrivacy opens a catalog that does not say which channels need tokens.
//
//ci:cores 4
func TestChannelsOfTheFourthReleaseKeepTheirPrivacy(t *testing.T) {
	releasedExecutable := buildCommit(t, fourthReleaseCommit)
	keyPath, nodeWithoutKeys := harness.WriteTemporaryFile(t, "playback-keys", "0123456789abcdef0123456789abcdef"), ""
	config := launcher.Config{
		Executable: releasedExecutable, DataDirectory: t.TempDir(),
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleRelay: 0},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Name != nodeWithoutKeys {
				node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath}
			}
		},
	}
	cluster := harness.StartCluster(t, config)
	runReleased := func(arguments ...string) string {
		return strings.TrimSpace(harness.RunProgram(t, releasedExecutable, harness.BuildAdminArguments(cluster, arguments...)...))
	}
	streamKeys := map[string]string{"private": runReleased("channel", "create", "private"), "public": runReleased("channel", "create", "public")}
	runReleased("channel", "set", "public", "--public")
	token := runReleased("channel", "token", "private")
	cluster.Stop()

	config.Executable, nodeWithoutKeys = harness.ExecutablePath, "edge-2"
	cluster = harness.StartCluster(t, config)
	for channel, streamKey := range streamKeys {
		harness.StartProcess(t, exec.Command(releasedExecutable, "encode", channel, "--stream-key", streamKey, "--ingest", strings.Join(cluster.ListIngestAddresses(), ",")))
	}
	harness.WaitForAnswer(t, cluster.FindNode("edge-1").URL+"/t/"+token+"/live/private/240p.m3u8", http.StatusOK, "")
	for _, edge := range cluster.ListNodes(topology.RoleEdge) {
		harness.WaitForAnswer(t, edge.URL+"/live/public/240p.m3u8", http.StatusOK, "")
		statusCode, body := harness.FetchURL(t, edge.URL+"/live/private/240p.m3u8")
		assert.Equal(t, http.StatusForbidden, statusCode, "%s: %.200q", edge.Name, body)
	}
}
