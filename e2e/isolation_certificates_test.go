//go:build e2e

package e2e

import (
	"context"
	"crypto/tls"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// loadRoleCertificate returns a configuration that applies no policy of its own, so every denial is the cluster's.
func loadRoleCertificate(t testing.TB, cluster *launcher.Cluster, role topology.Role) *tls.Config {
	config, err := pki.LoadNodeConfig(pki.GetRoleFiles(filepath.Dir(cluster.AuthorityPath), role))
	require.NoError(t, err)
	return config
}

func assertNoDenials(t *testing.T, cluster *launcher.Cluster) {
	t.Helper()
	for _, node := range cluster.Nodes {
		_, metrics := fetchURL(t, node.URL+"/metrics")
		assert.Contains(t, metrics, "\nvaselka_access_denials_total 0\n", node.Name)
	}
}

func TestIsolationFromTheCertificatesOfPublicRoles(t *testing.T) {
	cluster := startIsolation(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleIngest: 1}})
	assertNoDenials(t, cluster.Cluster)
	cluster.requireNoHarm(t, func(ctx context.Context) {
		for wait.Sleep(ctx, 200*time.Millisecond) {
			for _, role := range []topology.Role{topology.RoleEdge, topology.RoleRelay, topology.RoleRouter, topology.RoleIngest} {
				tlsConfig := loadRoleCertificate(t, cluster.Cluster, role)
				requireEtcdDenials(t, cluster.Cluster, tlsConfig)
				for _, service := range []string{"log/1", "broadcast/1", "cues/1", "ingest-forward/1", "status/1"} {
					conn := wire.Connect(cluster.FindNode("origin-1").Address("peer"), service, tlsConfig, wire.Options{SilenceTimeout: waitTimeout})
					_, err := conn.Receive()
					require.ErrorContains(t, err, "remote error", "%s called %s", role, service)
				}
			}
		}
	})
}

func requireEtcdDenials(t *testing.T, cluster *launcher.Cluster, tlsConfig *tls.Config) {
	client := newEtcdClient(t, cluster, tlsConfig)
	defer client.Close()
	for _, name := range []string{"channels", "catalog", "broadcasts", "logs", "admin-tokens", "nodes/upstream", "nodes/other"} {
		table := metadata.NewTable[string](client, name)
		_, _, err := table.CompareAndSwap(t.Context(), "new", 0, "value")
		require.ErrorContains(t, err, "PermissionDenied", "write to %s", name)
		_, err = table.CompareAndDelete(t.Context(), "new", 0, table.BuildDeletion(bystanderChannel))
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
