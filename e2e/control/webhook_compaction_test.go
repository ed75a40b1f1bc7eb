//go:build e2e

package control

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func TestWebhooksOutlastTheCompactionOfAnExternalEtcd(t *testing.T) {
	t.Parallel()
	cluster := harness.StartWebhookCluster(t, 0)
	cluster.CompactUnrecordedAbsence(t)
	cluster.WaitForNextEvent(t, admin.EventHostAway)
	cluster.WaitForNextEvent(t, admin.EventHostReturned)
	harness.WaitUntil(t, "the deletion of the copies", func() bool { return len(cluster.ReadTable(t, "log-copies").KVs) == 0 })

	// An origin that may not write copies still writes its states.
	_, err := cluster.Etcd.Server.AuthStore().RoleRevokePermission(&etcdserverpb.AuthRoleRevokePermissionRequest{
		Role: pki.FormatCommonName(topology.RoleOrigin), Key: []byte("/vaselka/v1/log-copies/"), RangeEnd: []byte("/vaselka/v1/log-copies0"),
	})
	require.NoError(t, err)
	cluster.Host.StopSession()
	cluster.WaitForNextEvent(t, admin.EventHostAway)
}

func TestDefragmentFreesAQuotaThatFilledSinceTheWebhookCursor(t *testing.T) {
	t.Parallel()
	receiver := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(receiver.Close)
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(1), ConfigureNode: func(node *launcher.NodeConfig) {
		node.ExtraArguments = []string{"--etcd-quota-mib=2", "--webhook-url", receiver.URL}
	}})
	client := harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl))
	harness.WaitUntil(t, "the cursor", func() bool {
		cursors, _ := metadata.NewTable[int64](client, "webhook-cursors").List(t.Context())
		return len(cursors) > 0
	})
	harness.WaitUntil(t, "a full etcd", func() bool {
		_, err := metadata.NewTable[string](client, "filler").Update(t.Context(), "key", func(metadata.Entry[string]) (string, error) {
			return strings.Repeat("x", 64<<10), nil
		})
		return err != nil && strings.Contains(err.Error(), "space exceeded")
	})
	harness.RunVaselka(t, "node", "defragment", "--admin-url", cluster.AdminURL, "--admin-token", cluster.AdminToken)
	_, _, err := metadata.NewTable[string](client, "filler").CompareAndSwap(t.Context(), "other", 0, strings.Repeat("x", 512<<10))
	require.NoError(t, err)
}
