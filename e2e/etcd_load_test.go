//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// etcdLoad is the work of all control nodes together.
type etcdLoad struct {
	Writes, Reads, Kilobytes, CPUSeconds float64
}

func (l etcdLoad) String() string {
	return fmt.Sprintf("%.0f writes, %.0f reads, %.0f kB, %.2f CPU s", l.Writes, l.Reads, l.Kilobytes, l.CPUSeconds)
}

// sumControlMetrics returns the sum over the control nodes of each metric that has no labels.
func sumControlMetrics(t testing.TB, cluster *launcher.Cluster) map[string]float64 {
	sums := make(map[string]float64)
	for _, control := range cluster.ListNodes(topology.RoleControl) {
		_, body := fetchURL(t, control.URL+"/metrics")
		for line := range strings.Lines(body) {
			name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			if value, err := strconv.ParseFloat(text, 64); err == nil {
				sums[name] += value
			}
		}
	}
	return sums
}

// measureEtcdLoad returns the mean load per second.
func measureEtcdLoad(t testing.TB, cluster *launcher.Cluster, duration time.Duration) etcdLoad {
	startedAt, before := time.Now(), sumControlMetrics(t, cluster)
	time.Sleep(duration)
	after := sumControlMetrics(t, cluster)
	return computeEtcdLoad(t, cluster, before, after, time.Since(startedAt).Seconds())
}

func computeEtcdLoad(t testing.TB, cluster *launcher.Cluster, before, after map[string]float64, divisor float64) etcdLoad {
	getRate := func(name string) float64 {
		require.Contains(t, after, name)
		return (after[name] - before[name]) / divisor
	}
	return etcdLoad{
		// Every member commits every proposal.
		Writes:     getRate("etcd_server_proposals_committed_total") / float64(len(cluster.ListNodes(topology.RoleControl))),
		Reads:      getRate("etcd_mvcc_range_total"),
		Kilobytes:  (getRate("etcd_network_client_grpc_sent_bytes_total") + getRate("etcd_network_client_grpc_received_bytes_total")) / 1000,
		CPUSeconds: getRate("process_cpu_seconds_total"),
	}
}

func TestPartsAndViewersCauseNoEtcdTraffic(t *testing.T) {
	t.Parallel()
	const duration = 4 * time.Second
	cluster := startCluster(t, launcher.Config{})
	idle := measureEtcdLoad(t, cluster, duration)

	startChannel(t, cluster, "shop")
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
func measureEtcdLoadOfJoins(t *testing.T, cluster *launcher.Cluster, duration time.Duration, getChannel func(viewerIndex int) string) etcdLoad {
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
