//go:build e2e

package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
	var all []time.Duration
	for b.Loop() {
		lost, _ := harness.DivideControls(b, cluster, true)
		ctx, cancel := context.WithTimeout(b.Context(), 4*time.Second)
		waitForWrites := startWriters(ctx, b, cluster)
		time.Sleep(1500 * time.Millisecond)
		for _, control := range lost {
			require.NoError(b, control.Signal(signal))
		}
		var longest []time.Duration
		for _, durations := range waitForWrites() {
			longest = append(longest, slices.Max(durations))
		}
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

// BenchmarkStalledMembers pauses one of five members for 100 to 300 ms every 500 ms, as a busy host does. Pass -benchtime 1x.
func BenchmarkStalledMembers(b *testing.B) {
	measureStalls(b, 5, func(ctx context.Context, controls []*launcher.Node) {
		for wait.Sleep(ctx, 300*time.Millisecond) {
			stallNode(b, controls[rand.N(len(controls))])
		}
	})
}

// BenchmarkIndependentStalls pauses each member for 100 to 300 ms at random times, for a share of its time. Pass -benchtime 1x.
func BenchmarkIndependentStalls(b *testing.B) {
	for _, memberCount := range []int{3, 5} {
		for _, percent := range []float64{12, 30} {
			b.Run(fmt.Sprintf("members=%d,percent=%.0f", memberCount, percent), func(b *testing.B) {
				meanInterval := float64(200*time.Millisecond) * (100 - percent) / percent
				measureStalls(b, memberCount, func(ctx context.Context, controls []*launcher.Node) {
					var tasks sync.WaitGroup
					for _, control := range controls {
						tasks.Go(func() {
							for wait.Sleep(ctx, time.Duration(rand.ExpFloat64()*meanInterval)) {
								stallNode(b, control)
							}
						})
					}
					tasks.Wait()
				})
			})
		}
	}
}

func stallNode(b *testing.B, node *launcher.Node) {
	assert.NoError(b, node.Signal(syscall.SIGSTOP))
	time.Sleep(100*time.Millisecond + rand.N(200*time.Millisecond))
	assert.NoError(b, node.Signal(syscall.SIGCONT))
}

// measureStalls prints the durations of writes and the number of elections during 30 s of injectStalls.
func measureStalls(b *testing.B, memberCount int, injectStalls func(context.Context, []*launcher.Node)) {
	cluster := harness.StartCluster(b, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(memberCount)})
	ctx, cancel := context.WithTimeout(b.Context(), 30*time.Second)
	defer cancel()
	before, waitForWrites := harness.SumControlMetrics(b, cluster), startWriters(ctx, b, cluster)
	injectStalls(ctx, cluster.Nodes)
	const changesName = "etcd_server_leader_changes_seen_total"
	durations := slices.Concat(waitForWrites()...)
	fmt.Printf("%d writes: %s, %.0f elections\n", len(durations), formatDurations(durations), (harness.SumControlMetrics(b, cluster)[changesName]-before[changesName])/float64(memberCount))
}

// startWriters runs 20 origins until ctx ends. Its result returns the durations of each one's writes.
func startWriters(ctx context.Context, b *testing.B, cluster *launcher.Cluster) func() [][]time.Duration {
	durations, tlsConfig := make([][]time.Duration, 20), harness.LoadRoleCertificate(b, cluster, topology.RoleOrigin)
	var tasks sync.WaitGroup
	for index := range durations {
		client := harness.NewEtcdClient(b, cluster, tlsConfig)
		origin := topology.Node{Name: fmt.Sprint("origin-", client.BootID()), Role: topology.RoleOrigin, BootID: client.BootID()}
		tasks.Go(func() { metadata.NewRegistration(client, origin).Run(ctx) })
		tasks.Go(func() { durations[index] = measureWrites(ctx, client, fmt.Sprint("channel-", index)) })
	}
	return func() [][]time.Duration { tasks.Wait(); return durations }
}

// measureWrites leaves out the first second, which has the handshakes.
func measureWrites(ctx context.Context, client *metadata.Client, key string) (durations []time.Duration) {
	states, firstTime := metadata.NewTable[paddedState](client, "logs"), time.Now().Add(time.Second)
	for entry := (metadata.Entry[paddedState]{}); wait.Sleep(ctx, 20*time.Millisecond); {
		startedAt := time.Now()
		for isSwapped := false; !isSwapped && ctx.Err() == nil; {
			if current, isWritten, err := states.CompareAndSwap(ctx, key, entry.Revision, paddedState{strings.Repeat("x", 1200)}); err == nil {
				entry, isSwapped = current, isWritten
			}
		}
		if startedAt.After(firstTime) {
			durations = append(durations, time.Since(startedAt))
		}
	}
	return durations
}
