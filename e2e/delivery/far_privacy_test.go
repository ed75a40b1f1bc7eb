//go:build e2e

package delivery

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/chaos"
	"vaselka/internal/node/launcher"
)

// A far edge subscribes before its first barrier has told it who may see the records.
//
//ci:cores 2
func TestFarEdgeServesNothingOfAPrivateChannel(t *testing.T) {
	t.Parallel()
	harness.SkipUnlessRoot(t)
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	link := scenario.NodeLink{Between: []string{"edge-1", scenario.OtherNodes}, RoundTrip: 150 * time.Millisecond}
	plan := &scenario.Scenario{Cluster: scenario.Cluster{Links: []scenario.NodeLink{link}}}
	require.NoError(t, chaos.EnterNamespaces(plan))
	injector, keyPath := chaos.NewInjector(plan), harness.WriteTemporaryFile(t, "playback-keys", strings.Repeat("k", 32))
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleEdge: 2},
		ConfigureNode: func(node *launcher.NodeConfig) {
			injector.ConfigureNode(node)
			node.Environment = append(node.Environment, "VASELKA_PLAYBACK_KEY_FILE="+keyPath)
		},
	})
	harness.StartHost(t, cluster, "shop")
	farURL, nearURL := formatChannelURL(cluster.FindNode("edge-1"), "shop"), formatChannelURL(cluster.FindNode("edge-2"), "shop")
	setPublic := func(isPublic bool) {
		_, err := cluster.Admin.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{IsPublic: &isPublic})
		require.NoError(t, err)
	}
	// The far edge has no subscription in the first round, and has one in the second.
	for _, publicURL := range []string{nearURL, farURL} {
		setPublic(true)
		var hint []string
		harness.WaitUntil(t, "a playlist without a token", func() bool {
			_, body := harness.FetchURL(t, publicURL+"240p.m3u8")
			hint = preloadHintPattern.FindStringSubmatch(body)
			return hint != nil
		})
		harness.WaitUntil(t, "a part without a token", func() bool {
			statusCode, _ := harness.FetchURL(t, publicURL+hint[1])
			return statusCode == http.StatusOK
		})
		setPublic(false)
		for _, path := range []string{hint[1], "240p.m3u8"} {
			harness.WaitUntil(t, "the refusal of "+path, func() bool {
				statusCode, _ := harness.FetchURL(t, farURL+path)
				require.Contains(t, []int{http.StatusForbidden, http.StatusServiceUnavailable}, statusCode)
				return statusCode == http.StatusForbidden
			})
		}
	}
}
