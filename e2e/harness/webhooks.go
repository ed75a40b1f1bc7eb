//go:build e2e

package harness

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// WebhookCluster has an external etcd, a webhook receiver and the live channel "shop".
type WebhookCluster struct {
	*launcher.Cluster
	Etcd *embed.Etcd
	Host *encoder.Host

	mutex                sync.Mutex
	eventIDs, eventTypes []string
}

func StartWebhookCluster(t *testing.T, quotaBytes int64) *WebhookCluster {
	c := new(WebhookCluster)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		var event admin.Event
		if json.NewDecoder(request.Body).Decode(&event) == nil && !slices.Contains(c.eventIDs, event.ID) {
			c.eventIDs, c.eventTypes = append(c.eventIDs, event.ID), append(c.eventTypes, event.Type)
		}
	}))
	t.Cleanup(receiver.Close)
	c.Cluster, c.Etcd = StartClusterOnExternalEtcd(t, quotaBytes, "--webhook-url", receiver.URL)
	c.Host = StartChannel(t, c.Cluster, "shop")
	c.WaitForNextEvent(t, admin.EventStarted)
	return c
}

// WaitForNextEvent consumes the events up to one of eventType, and returns the types of the earlier ones.
func (c *WebhookCluster) WaitForNextEvent(t *testing.T, eventType string) (skippedTypes []string) {
	WaitUntil(t, eventType, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		index := slices.Index(c.eventTypes, eventType)
		skippedTypes, c.eventTypes = c.eventTypes[:max(index, 0)], c.eventTypes[index+1:]
		return index >= 0
	})
	return skippedTypes
}

func (c *WebhookCluster) ReadTable(t *testing.T, name string) *mvcc.RangeResult {
	result, err := c.Etcd.Server.KV().Range(t.Context(), []byte("/vaselka/v1/"+name+"/"), []byte("/vaselka/v1/"+name+"0"), mvcc.RangeOptions{})
	require.NoError(t, err)
	return result
}

// CompactUnrecordedAbsence lets the host leave and return while all control nodes are down, and discards that history.
func (c *WebhookCluster) CompactUnrecordedAbsence(t *testing.T) {
	controls := c.ListNodes(topology.RoleControl)
	for _, node := range controls {
		node.Kill()
	}
	isHostAway := func() bool { return bytes.Contains(c.ReadTable(t, "logs").KVs[0].Value, []byte(`"host_away":true`)) }
	c.Host.StopSession()
	WaitUntil(t, "the host's absence", isHostAway)
	c.Host.RestartSession(c.Host.Config())
	WaitUntil(t, "the host's return", func() bool { return !isHostAway() })
	_, err := c.Etcd.Server.KV().Compact(traceutil.TODO(), c.ReadTable(t, "logs").Rev)
	require.NoError(t, err)
	StartAndWaitUntilHealthy(t, controls...)
}
