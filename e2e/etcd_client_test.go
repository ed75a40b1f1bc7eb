//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"vaselka/internal/launcher"
	"vaselka/internal/metadata"
	"vaselka/internal/pki"
	"vaselka/internal/topology"
)

// BenchmarkEtcdClientsWithAPausedMember compares etcd's own client with metadata.Client, with each member paused in turn.
func BenchmarkEtcdClientsWithAPausedMember(b *testing.B) {
	counts := map[topology.Role]int{topology.RoleOrigin: 0, topology.RoleRelay: 0, topology.RoleEdge: 0, topology.RoleRouter: 0}
	cluster := startCluster(b, launcher.Config{NodeCounts: counts})
	tlsConfig, err := pki.LoadNodeConfig(pki.GetNodeFiles(filepath.Dir(cluster.AuthorityPath)))
	require.NoError(b, err)
	var addresses []string
	for _, control := range cluster.Nodes {
		addresses = append(addresses, control.GetAddress("etcd"))
	}
	// The stock client verifies each endpoint's host, which a node certificate does not name.
	stockTLS := tlsConfig.Clone()
	stockTLS.InsecureSkipVerify, stockTLS.ServerName = true, ""
	stock, err := clientv3.New(clientv3.Config{
		Endpoints: addresses, TLS: stockTLS, Logger: zap.NewNop(), DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 3 * time.Second,
	})
	require.NoError(b, err)
	defer stock.Close()
	client, err := metadata.NewClient(addresses, tlsConfig, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer client.Close()
	reads := map[string]func(context.Context) error{
		"stock": func(ctx context.Context) error { _, err := stock.Get(ctx, "key"); return err },
		"hedged": func(ctx context.Context) error {
			_, err := metadata.NewTable[int](client, "t").Get(ctx, "key")
			return err
		},
	}
	for _, control := range cluster.Nodes {
		for _, name := range []string{"stock", "hedged"} {
			time.Sleep(3 * time.Second)
			for range 6 {
				require.NoError(b, reads[name](b.Context()))
			}
			require.NoError(b, control.Signal(syscall.SIGSTOP))
			var durations []time.Duration
			failureCount := 0
			for range 24 {
				ctx, cancel := context.WithTimeout(b.Context(), time.Second)
				startedAt := time.Now()
				if reads[name](ctx) != nil {
					failureCount++
				}
				durations = append(durations, time.Since(startedAt))
				cancel()
			}
			require.NoError(b, control.Signal(syscall.SIGCONT))
			fmt.Printf("%s paused, %s: %d of 24 timed out, slowest %v\n", control.Name, name, failureCount, slices.Max(durations).Round(time.Millisecond))
		}
	}
}
