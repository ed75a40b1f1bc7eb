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
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// webhookCluster has an external etcd, a webhook receiver and the live channel "shop".
type webhookCluster struct {
	*launcher.Cluster
	etcd *embed.Etcd
	host *encoder.Host

	mutex                sync.Mutex
	eventIDs, eventTypes []string
}

func startWebhookCluster(t *testing.T, quotaBytes int64) *webhookCluster {
	c := new(webhookCluster)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		var event admin.Event
		if json.NewDecoder(request.Body).Decode(&event) == nil && !slices.Contains(c.eventIDs, event.ID) {
			c.eventIDs, c.eventTypes = append(c.eventIDs, event.ID), append(c.eventTypes, event.Type)
		}
	}))
	t.Cleanup(receiver.Close)
	c.Cluster, c.etcd = startClusterOnExternalEtcd(t, quotaBytes, "--webhook-url", receiver.URL)
	c.host = startChannel(t, c.Cluster, "shop")
	c.waitForNextEvent(t, admin.EventStarted)
	return c
}

// waitForNextEvent consumes the events up to one of eventType, and returns the types of the earlier ones.
func (c *webhookCluster) waitForNextEvent(t *testing.T, eventType string) (skippedTypes []string) {
	waitUntil(t, eventType, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		index := slices.Index(c.eventTypes, eventType)
		skippedTypes, c.eventTypes = c.eventTypes[:max(index, 0)], c.eventTypes[index+1:]
		return index >= 0
	})
	return skippedTypes
}

func (c *webhookCluster) readTable(t *testing.T, name string) *mvcc.RangeResult {
	result, err := c.etcd.Server.KV().Range(t.Context(), []byte("/vaselka/v1/"+name+"/"), []byte("/vaselka/v1/"+name+"0"), mvcc.RangeOptions{})
	require.NoError(t, err)
	return result
}

// compactUnrecordedAbsence lets the host leave and return while all control nodes are down, and discards that history.
func (c *webhookCluster) compactUnrecordedAbsence(t *testing.T) {
	controls := c.ListNodes(topology.RoleControl)
	for _, node := range controls {
		node.Kill()
	}
	isHostAway := func() bool { return bytes.Contains(c.readTable(t, "logs").KVs[0].Value, []byte(`"host_away":true`)) }
	c.host.StopSession()
	waitUntil(t, "the host's absence", isHostAway)
	c.host.RestartSession(c.host.Config())
	waitUntil(t, "the host's return", func() bool { return !isHostAway() })
	_, err := c.etcd.Server.KV().Compact(traceutil.TODO(), c.readTable(t, "logs").Rev)
	require.NoError(t, err)
	startAndWaitUntilHealthy(t, controls...)
}

func TestWebhooksOutlastTheCompactionOfAnExternalEtcd(t *testing.T) {
	t.Parallel()
	cluster := startWebhookCluster(t, 0)
	cluster.compactUnrecordedAbsence(t)
	cluster.waitForNextEvent(t, admin.EventHostAway)
	cluster.waitForNextEvent(t, admin.EventHostReturned)
	waitUntil(t, "the deletion of the copies", func() bool { return len(cluster.readTable(t, "log-copies").KVs) == 0 })

	// An origin that may not write copies still writes its states.
	_, err := cluster.etcd.Server.AuthStore().RoleRevokePermission(&etcdserverpb.AuthRoleRevokePermissionRequest{
		Role: pki.FormatCommonName(topology.RoleOrigin), Key: []byte("/vaselka/v1/log-copies/"), RangeEnd: []byte("/vaselka/v1/log-copies0"),
	})
	require.NoError(t, err)
	cluster.host.StopSession()
	cluster.waitForNextEvent(t, admin.EventHostAway)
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
