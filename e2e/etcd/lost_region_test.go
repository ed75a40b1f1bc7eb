//go:build e2e

package etcd

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
	"vaselka/internal/partlog/replication"
)

// The lost region has the channel's stores, a witness, the control node that confirmed the changes, and the sender of their webhooks.
//
//ci:extended the other regions must not be paused for as long as a region lease
func TestConfirmedChangesOutlastTheLossOfTheirRegion(t *testing.T) {
	t.Parallel()
	var isReceiving atomic.Bool
	var eventTypes sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var event admin.Event
		if !isReceiving.Load() || json.NewDecoder(request.Body).Decode(&event) != nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		eventTypes.Store(event.Type, true)
	}))
	t.Cleanup(receiver.Close)
	cluster := harness.StartCluster(t, launcher.Config{
		RegionCount: 3, NodeCounts: map[topology.Role]int{topology.RoleOrigin: 2, topology.RoleRelay: 0, topology.RoleEdge: 1, topology.RoleArchiver: 0},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Role == topology.RoleControl {
				node.ExtraArguments = []string{"--webhook-url", receiver.URL}
			}
		},
	})
	states := replication.NewStates(harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl)))
	key, err := cluster.Admin.ProvisionChannel(t.Context(), "shop", "")
	require.NoError(t, err)
	host := encoder.NewHost(encoder.HostConfig{Channel: "shop", StreamKey: key.StreamKey, Addresses: []string{cluster.FindNode("origin-1").IngestAddress}})
	go func() { _ = host.Run(t.Context()) }()
	harness.WaitUntil(t, "a live broadcast with four arbiters", func() bool {
		entry, _ := states.Get(t.Context(), "shop")
		return entry.Value.IsLive() && entry.Value.Region == "region-1" && len(entry.Value.RegionLease.Arbiters) == 4
	})

	lost, surviving := *cluster.Admin, *cluster.Admin
	lost.URLs, surviving.URLs = []string{cluster.FindNode("control-1").URL}, []string{cluster.FindNode("control-2").URL}
	_, err = lost.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: "other"})
	require.NoError(t, err)
	_, err = lost.CreateKey(t.Context(), "other", admin.CreateKeyRequest{})
	require.NoError(t, err)
	_, err = lost.CreateCue(t.Context(), "shop", admin.CreateCueRequest{ID: "deal"})
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		if node.Region == "region-1" {
			node.Kill()
		}
	}
	isReceiving.Store(true)

	harness.WaitUntil(t, "the deal on a new timeline", func() bool {
		entry, _ := states.Get(t.Context(), "shop")
		_, playlist := harness.FetchURL(t, cluster.FindNode("edge-3").URL+"/live/shop/240p.m3u8")
		return entry.Value.Region != "region-1" && strings.Contains(playlist, entry.Value.Timeline.String()) && strings.Contains(playlist, `ID="deal`)
	})
	harness.WaitUntil(t, "the channel with both keys", func() bool {
		other, err := surviving.Channel(t.Context(), "other")
		return err == nil && len(other.StreamKeys) == 2
	})
	harness.WaitUntil(t, "the confirmed end of the deal", func() bool { return surviving.EndCue(t.Context(), "shop", "deal", "") == nil })
	harness.WaitUntil(t, "the webhooks", func() bool {
		return !slices.ContainsFunc([]string{admin.EventStarted, "cue.started", "cue.ended"}, func(eventType string) bool {
			_, isReceived := eventTypes.Load(eventType)
			return !isReceived
		})
	})
}
