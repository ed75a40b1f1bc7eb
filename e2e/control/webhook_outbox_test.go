//go:build e2e

package control

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
	"vaselka/internal/partlog/replication"
)

// Only the last control node has a webhook URL. It is down while the events happen, and etcd discards its history before it sends them.
func TestWebhooksOutlastACompactionWithoutASender(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var eventIDs, eventTypes []string
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var event admin.Event
		if json.NewDecoder(request.Body).Decode(&event) == nil && !slices.Contains(eventIDs, event.ID) && event.SourceDelaySeconds == 0 && event.Type != media.EventHostOnTime {
			eventIDs, eventTypes = append(eventIDs, event.ID), append(eventTypes, event.Type)
		}
	}))
	t.Cleanup(receiver.Close)
	cluster := harness.StartCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Name == "control-3" {
			node.ExtraArguments = []string{"--webhook-url", receiver.URL}
		}
	}})
	sender := cluster.ListNodes(topology.RoleControl)[2]
	client := harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl))
	harness.WaitUntil(t, "the sender's declaration", func() bool {
		senders, _ := metadata.NewTable[map[string]bool](client, "webhook-settings").Get(t.Context(), "senders")
		return senders.Value[sender.Name]
	})
	sender.Kill()
	harness.WaitUntil(t, "etcd's leader, which the sender may have been", func() bool {
		_, err := replication.NewStates(client).Get(t.Context(), "shop")
		return err == nil
	})
	host := harness.StartChannel(t, cluster, "shop")
	waitForPresence := func(isAway bool) {
		harness.WaitUntil(t, "the host's presence", func() bool {
			entry, _ := replication.NewStates(client).Get(t.Context(), "shop")
			return entry.Value.IsLive() && entry.Value.IsHostAway == isAway
		})
	}
	host.StopSession()
	waitForPresence(true)
	host.RestartSession(host.Config())
	waitForPresence(false)
	harness.WaitUntil(t, "the end", func() bool { return cluster.Admin.EndBroadcast(t.Context(), "shop") == nil })
	harness.StartAndWaitUntilHealthy(t, sender)
	harness.WaitUntil(t, "the compaction", func() bool { return client.Defragment(t.Context()) == nil })
	harness.WaitUntil(t, "the end's webhook", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Contains(eventTypes, admin.EventEnded)
	})
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, admin.EventStarted, eventTypes[0])
	require.Contains(t, strings.Join(eventTypes, " "), admin.EventHostAway+" "+admin.EventHostReturned)
}

func TestDefragmentFreesTheQuotaOfAClusterWithWebhooks(t *testing.T) {
	t.Parallel()
	receiver := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(receiver.Close)
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(1), ConfigureNode: func(node *launcher.NodeConfig) {
		node.ExtraArguments = []string{"--etcd-quota-mib=2", "--webhook-url", receiver.URL}
	}})
	client := harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl))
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
