//go:build e2e

package faults

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

//ci:cores 4
func TestKnownIssueCPUShortageCausesTakeovers(t *testing.T) {
	t.Parallel()
	const channelCount = 12
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleOrigin: 6}})
	for index := range channelCount {
		harness.StartHost(t, cluster, fmt.Sprint("shop-", index))
	}
	for index := range channelCount {
		harness.WaitUntilPlaying(t, cluster, fmt.Sprint("shop-", index))
	}
	time.Sleep(3 * time.Second) // The channels get their third stores.
	countTakeovers := func() (count float64) {
		for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
			count += harness.FetchNodeMetrics(t, origin)["vaselka_log_takeover_seconds_count"]
		}
		return count
	}
	initialCount, endTime := countTakeovers(), time.Now().Add(10*time.Second)
	var throttles sync.WaitGroup
	for index, node := range cluster.Nodes {
		throttles.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(index))); time.Now().Before(endTime); {
				drawDuration := func() time.Duration { return time.Duration(float64(time.Second) / math.Pow(30, random.Float64())) }
				assert.NoError(t, node.Signal(syscall.SIGSTOP))
				time.Sleep(drawDuration())
				assert.NoError(t, node.Signal(syscall.SIGCONT))
				time.Sleep(drawDuration())
			}
		})
	}
	throttles.Wait()
	count := countTakeovers() - initialCount
	harness.ExpectKnownIssue(t, "HANG-16", harness.DescribeViolation(count > 0, "%d channels had %.0f takeovers, although no node failed", channelCount, count))
}

func TestKnownIssueNewTimelineIsLateWithoutArbiters(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleOrigin: 6}})
	harness.StartChannel(t, cluster, "shop")
	harness.WaitUntil(t, "three stores", func() bool { return len(harness.ReadChannel(t, cluster, "shop").Stores) == 3 })
	channel, origins := harness.ReadChannel(t, cluster, "shop"), cluster.ListNodes(topology.RoleOrigin)
	storeIndex := slices.IndexFunc(origins, func(node *launcher.Node) bool {
		return node.Name != channel.Writer && slices.Contains(channel.Stores, node.Name)
	})
	otherIndex := slices.IndexFunc(origins, func(node *launcher.Node) bool { return !slices.Contains(channel.Stores, node.Name) })
	killTime := time.Now()
	for index, origin := range origins {
		if index != storeIndex && index != otherIndex {
			require.NoError(t, origin.Signal(syscall.SIGKILL))
		}
	}
	for time.Since(killTime) < harness.WaitTimeout && harness.ReadChannel(t, cluster, "shop").Writer == channel.Writer {
		time.Sleep(100 * time.Millisecond)
	}
	outage := time.Since(killTime)
	harness.ExpectKnownIssue(t, "PROMISE-3", harness.DescribeViolation(outage > 3*time.Second, "the takeover took %v, expected at most 3s", outage))
}

func TestKnownIssueBlockingRequestForASegmentIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	const requestCount = 5
	playlistURL, refusalCount := cluster.FindNode("edge-1").URL+"/live/shop/240p.m3u8", 0
	for range requestCount {
		current := harness.FetchMediaPlaylist(t, playlistURL)
		if statusCode, _ := harness.FetchURL(t, fmt.Sprint(playlistURL, "?_HLS_msn=", current.MediaSequence+len(current.Segments))); statusCode != http.StatusOK {
			refusalCount++
		}
	}
	harness.ExpectKnownIssue(t, "PROMISE-4", harness.DescribeViolation(refusalCount > 0, "%d of %d requests for the next segment were refused", refusalCount, requestCount))
}

func TestKnownIssueCrowdOnOneLinkIsUnfair(t *testing.T) {
	t.Parallel()
	result := harness.RunForReport(t, "simulate", harness.WriteTemporaryFile(t, "crowd.yaml", `
duration: 60s
traces: {steady: {min_mbps: 6, max_mbps: 40, min_rtt: 30ms, max_rtt: 100ms}}
links: [{name: shared, queue: 400ms, capacity: [{at: 0s, mbps: 440}, {at: 30s, mbps: 240}]}]
audiences: [{link: shared, viewers: 200, ramp: 5s}]
`))
	require.Len(t, result.Links, 1)
	fairness := result.Links[0].JainIndex
	harness.ExpectKnownIssue(t, "PROMISE-5", harness.DescribeViolation(fairness < 0.9, "Jain's index is %.2f, expected at least 0.9", fairness))
}
