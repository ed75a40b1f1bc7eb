//go:build e2e

package control

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func TestChannelIsPrivateOnEveryEdgeOnceThatIsConfirmed(t *testing.T) {
	t.Parallel()
	keyPath := harness.WriteTemporaryFile(t, "playback-keys", strings.Repeat("k", 32))
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 2, topology.RoleRelay: 0},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath} },
	})
	harness.StartHost(t, cluster, "shop")
	edge := cluster.FindNode("edge-2")
	setPublic := func(isPublic bool) error {
		_, err := cluster.Admin.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{IsPublic: &isPublic})
		return err
	}
	fetchStatusCode := func() int {
		statusCode, _ := harness.FetchURL(t, edge.URL+"/live/shop/240p.m3u8")
		return statusCode
	}
	require.NoError(t, setPublic(true))
	harness.WaitUntil(t, "a playlist without a token", func() bool { return fetchStatusCode() == http.StatusOK })

	require.NoError(t, edge.Signal(syscall.SIGSTOP))
	require.NoError(t, setPublic(false))
	require.NoError(t, edge.Signal(syscall.SIGCONT))
	harness.WaitUntil(t, "the refusal", func() bool {
		statusCode := fetchStatusCode()
		require.Contains(t, []int{http.StatusForbidden, http.StatusServiceUnavailable}, statusCode)
		return statusCode == http.StatusForbidden
	})
}
