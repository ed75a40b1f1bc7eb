//go:build e2e

package control

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

// BenchmarkLeaderLoss kills or pauses etcd's leader and another of five members in each iteration, while 20 origins write every 20 ms. It
// logs the longest write of each origin. Pass -benchtime 10x.
func BenchmarkLeaderLoss(b *testing.B) {
	b.Run("kill", func(b *testing.B) { measureLeaderLoss(b, syscall.SIGKILL) })
	b.Run("pause", func(b *testing.B) { measureLeaderLoss(b, syscall.SIGSTOP) })
}

func measureLeaderLoss(b *testing.B, signal syscall.Signal) {
	cluster := harness.StartCluster(b, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(5)})
	tlsConfig := harness.LoadRoleCertificate(b, cluster, topology.RoleOrigin)
	var all []time.Duration
	for b.Loop() {
		lost, _ := harness.DivideControls(b, cluster, true)
		ctx, cancel := context.WithTimeout(b.Context(), 4*time.Second)
		longest := make([]time.Duration, 20)
		var tasks sync.WaitGroup
		for index := range longest {
			client := harness.NewEtcdClient(b, cluster, tlsConfig)
			origin := topology.Node{Name: fmt.Sprint("origin-", len(all)+index), Role: topology.RoleOrigin, BootID: client.BootID()}
			tasks.Go(func() { metadata.NewRegistration(client, origin).Run(ctx) })
			tasks.Go(func() {
				longest[index] = measureLongestWrite(ctx, client, fmt.Sprint("channel-", index))
			})
		}
		time.Sleep(1500 * time.Millisecond)
		for _, control := range lost {
			require.NoError(b, control.Signal(signal))
		}
		tasks.Wait()
		cancel()
		all = append(all, longest...)
		fmt.Println(formatDurations(longest))
		for _, control := range lost {
			control.Kill()
			require.NoError(b, control.Start())
		}
		for _, control := range lost {
			require.NoError(b, control.WaitUntilHealthy(b.Context()))
		}
	}
	fmt.Println("all clients:", formatDurations(all))
}

// measureLongestWrite leaves out the first second, which has the handshakes.
func measureLongestWrite(ctx context.Context, client *metadata.Client, key string) (longest time.Duration) {
	states, firstTime := metadata.NewTable[paddedState](client, "logs"), time.Now().Add(time.Second)
	for entry := (metadata.Entry[paddedState]{}); wait.Sleep(ctx, 20*time.Millisecond); {
		startedAt := time.Now()
		for isSwapped := false; !isSwapped && ctx.Err() == nil; {
			if current, isWritten, err := states.CompareAndSwap(ctx, key, entry.Revision, paddedState{strings.Repeat("x", 1200)}); err == nil {
				entry, isSwapped = current, isWritten
			}
		}
		if startedAt.After(firstTime) {
			longest = max(longest, time.Since(startedAt))
		}
	}
	return longest
}
