//go:build e2e

package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func TestWebhooksOutlastTheCompactionOfAnExternalEtcd(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var eventIDs, eventTypes []string
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var event admin.Event
		if json.NewDecoder(request.Body).Decode(&event) == nil && !slices.Contains(eventIDs, event.ID) {
			eventIDs, eventTypes = append(eventIDs, event.ID), append(eventTypes, event.Type)
		}
	}))
	t.Cleanup(receiver.Close)
	waitForNextEvent := func(eventType string) {
		waitUntil(t, eventType, func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			index := slices.Index(eventTypes, eventType)
			eventTypes = eventTypes[index+1:]
			return index >= 0
		})
	}
	cluster, etcd := startClusterOnExternalEtcd(t, "--webhook-url", receiver.URL)
	readTable := func(name string) *mvcc.RangeResult {
		result, err := etcd.Server.KV().Range(t.Context(), []byte("/vaselka/v1/"+name+"/"), []byte("/vaselka/v1/"+name+"0"), mvcc.RangeOptions{})
		require.NoError(t, err)
		return result
	}
	host, controls := startChannel(t, cluster, "shop"), cluster.ListNodes(topology.RoleControl)
	waitForNextEvent(admin.EventStarted)
	for _, node := range controls {
		node.Kill()
	}
	isHostAway := func() bool { return bytes.Contains(readTable("logs").KVs[0].Value, []byte(`"host_away":true`)) }
	host.StopSession()
	waitUntil(t, "the host's absence", isHostAway)
	host.RestartSession(host.Config())
	waitUntil(t, "the host's return", func() bool { return !isHostAway() })
	_, err := etcd.Server.KV().Compact(traceutil.TODO(), readTable("logs").Rev)
	require.NoError(t, err)
	startAndWaitUntilHealthy(t, controls...)
	waitForNextEvent(admin.EventHostAway)
	waitForNextEvent(admin.EventHostReturned)
	waitUntil(t, "the deletion of the copies", func() bool { return len(readTable("log-copies").KVs) == 0 })

	// An origin that may not write copies still writes its states.
	_, err = etcd.Server.AuthStore().RoleRevokePermission(&etcdserverpb.AuthRoleRevokePermissionRequest{
		Role: pki.FormatCommonName(topology.RoleOrigin), Key: []byte("/vaselka/v1/log-copies/"), RangeEnd: []byte("/vaselka/v1/log-copies0"),
	})
	require.NoError(t, err)
	host.StopSession()
	waitForNextEvent(admin.EventHostAway)
}

func TestDefragmentFreesAQuotaThatFilledSinceTheWebhookCursor(t *testing.T) {
	t.Parallel()
	receiver := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(receiver.Close)
	cluster := startCluster(t, launcher.Config{NodeCounts: buildControlOnlyCounts(1), ConfigureNode: func(node *launcher.NodeConfig) {
		node.ExtraArguments = []string{"--etcd-quota-mib=2", "--webhook-url", receiver.URL}
	}})
	client := newEtcdClient(t, cluster, loadRoleCertificate(t, cluster, topology.RoleControl))
	waitUntil(t, "the cursor", func() bool {
		cursors, _ := metadata.NewTable[int64](client, "webhook-cursors").List(t.Context())
		return len(cursors) > 0
	})
	waitUntil(t, "a full etcd", func() bool {
		_, err := metadata.NewTable[string](client, "filler").Update(t.Context(), "key", func(metadata.Entry[string]) (string, error) {
			return strings.Repeat("x", 64<<10), nil
		})
		return err != nil && strings.Contains(err.Error(), "space exceeded")
	})
	runVaselka(t, "node", "defragment", "--admin-url", cluster.AdminURL, "--admin-token", cluster.AdminToken)
	_, _, err := metadata.NewTable[string](client, "filler").CompareAndSwap(t.Context(), "other", 0, strings.Repeat("x", 512<<10))
	require.NoError(t, err)
}
