//go:build e2e

package etcd

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// measureEtcdLoad returns the mean load per second.
func measureEtcdLoad(t testing.TB, cluster *launcher.Cluster, duration time.Duration) harness.EtcdLoad {
	startedAt, before := time.Now(), harness.SumControlMetrics(t, cluster)
	time.Sleep(duration)
	after := harness.SumControlMetrics(t, cluster)
	return harness.ComputeEtcdLoad(t, cluster, before, after, time.Since(startedAt).Seconds())
}

func TestPartsAndViewersCauseNoEtcdTraffic(t *testing.T) {
	t.Parallel()
	const duration = 4 * time.Second
	cluster := harness.StartCluster(t, launcher.Config{})
	idle := measureEtcdLoad(t, cluster, duration)

	harness.StartChannel(t, cluster, "shop")
	known := measureEtcdLoadOfJoins(t, cluster, duration, func(int) string { return "shop" })
	unknown := measureEtcdLoadOfJoins(t, cluster, duration, func(index int) string { return fmt.Sprint("unknown-", index) })
	t.Logf("idle %v; with viewers %v; with viewers of unknown channels %v", idle, known, unknown)
	assert.Zero(t, known.Writes+unknown.Writes)
	// Each cache probes once a second, and the two intervals need not contain equally many probes.
	assert.Less(t, known.Reads, 1.5*idle.Reads)
	// A router or an origin proves all absences together with at most ten reads a second.
	proverCount := len(cluster.ListNodes(topology.RoleRouter)) + len(cluster.ListNodes(topology.RoleOrigin))
	assert.Less(t, unknown.Reads, 1.5*idle.Reads+10*float64(proverCount))
}

// measureEtcdLoadOfJoins has 200 viewers ask the router and an edge for a channel's playlist five times a second.
func measureEtcdLoadOfJoins(t *testing.T, cluster *launcher.Cluster, duration time.Duration, getChannel func(viewerIndex int) string) harness.EtcdLoad {
	ctx, cancel := context.WithCancel(t.Context())
	var viewers sync.WaitGroup
	defer viewers.Wait()
	defer cancel()
	var joinCount atomic.Int64
	edgeURL := cluster.ListNodes(topology.RoleEdge)[0].URL
	for index := range 200 {
		viewers.Go(func() {
			client := &http.Client{Transport: &http.Transport{}}
			defer client.CloseIdleConnections()
			channel := getChannel(index)
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				for _, url := range []string{cluster.PlaybackURL + "/live/" + channel + "/index.m3u8", edgeURL + "/live/" + channel + "/240p.m3u8"} {
					if response, err := client.Get(url); assert.NoError(t, err) {
						_, _ = io.Copy(io.Discard, response.Body)
						response.Body.Close()
					}
				}
				joinCount.Add(1)
			}
		})
	}
	loaded := measureEtcdLoad(t, cluster, duration)
	assert.Greater(t, joinCount.Load(), int64(200))
	return loaded
}
