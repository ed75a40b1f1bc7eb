//go:build e2e

package e2e

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func TestChannelIsPrivateOnEveryEdgeOnceThatIsConfirmed(t *testing.T) {
	t.Parallel()
	keyPath := writeTemporaryFile(t, "playback-keys", strings.Repeat("k", 32))
	cluster := startCluster(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 2, topology.RoleRelay: 0},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath} },
	})
	startHost(t, cluster, "shop")
	edge := cluster.FindNode("edge-2")
	setPublic := func(isPublic bool) error {
		_, err := cluster.Admin.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{IsPublic: &isPublic})
		return err
	}
	fetchStatusCode := func() int {
		statusCode, _ := fetchURL(t, edge.URL+"/live/shop/240p.m3u8")
		return statusCode
	}
	require.NoError(t, setPublic(true))
	waitUntil(t, "a playlist without a token", func() bool { return fetchStatusCode() == http.StatusOK })

	require.NoError(t, edge.Signal(syscall.SIGSTOP))
	require.ErrorIs(t, setPublic(false), admin.ErrPending)
	require.NoError(t, edge.Signal(syscall.SIGCONT))
	waitUntil(t, "the confirmation", func() bool { return setPublic(false) == nil })
	require.Equal(t, http.StatusForbidden, fetchStatusCode())
}
