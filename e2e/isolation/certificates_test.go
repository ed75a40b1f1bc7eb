//go:build e2e

package isolation

import (
	"context"
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

//ci:extended the bystanders may not stall
//ci:cores 4
func TestIsolationFromTheCertificatesOfPublicRoles(t *testing.T) {
	cluster := startIsolation(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleIngest: 1}})
	harness.AssertNoDenials(t, cluster.Cluster)
	cluster.requireNoHarm(t, func(ctx context.Context) {
		for wait.Sleep(ctx, 200*time.Millisecond) {
			for _, role := range []topology.Role{topology.RoleEdge, topology.RoleRelay, topology.RoleRouter, topology.RoleIngest} {
				tlsConfig := harness.LoadRoleCertificate(t, cluster.Cluster, role)
				requireEtcdDenials(t, cluster.Cluster, tlsConfig)
				for _, service := range []string{"log", "broadcast", "cues", "ingest-forward", "status"} {
					conn := wire.Dialer{TLSConfig: tlsConfig}.Connect(cluster.FindNode("origin-1").Address("peer"), service, wire.Options{SilenceTimeout: harness.WaitTimeout})
					_, err := conn.Receive()
					require.ErrorContains(t, err, "remote error", "%s called %s", role, service)
				}
			}
		}
	})
}

func requireEtcdDenials(t *testing.T, cluster *launcher.Cluster, tlsConfig *tls.Config) {
	client := harness.NewEtcdClient(t, cluster, tlsConfig)
	defer client.Close()
	for _, name := range []string{"channels", "catalog", "broadcasts", "logs", "admin-tokens", "nodes/upstream", "nodes/other"} {
		table := metadata.NewTable[string](client, name)
		_, _, err := table.CompareAndSwap(t.Context(), "new", 0, "value")
		require.ErrorContains(t, err, "PermissionDenied", "write to %s", name)
		_, err = table.CompareAndDelete(t.Context(), "new", 0, table.BuildDeletion(harness.BystanderChannel))
		require.ErrorContains(t, err, "PermissionDenied", "deletion from %s", name)
	}
	for _, name := range []string{"logs", "admin-tokens", "webhooks"} {
		_, err := metadata.NewTable[string](client, name).List(t.Context())
		require.ErrorContains(t, err, "PermissionDenied", "read of %s", name)
	}
	raftClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	_, err := launcher.FetchBody(t.Context(), raftClient, "https://"+cluster.FindNode("control-1").Address("raft")+"/members")
	require.Error(t, err, "the Raft listener answered")
}
