//go:build e2e

package isolation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/media/hls"
	"vaselka/internal/node/launcher"
)

// createMemoryCgroup creates a child of the test's own cgroup, and returns a command prefix that runs a process in it.
// Version 2 of cgroups allows no such child, because a group that has processes cannot delegate its memory controller.
func createMemoryCgroup(t *testing.T, limit int) []string {
	process, err := procfs.Self()
	require.NoError(t, err)
	groups, err := process.Cgroups()
	require.NoError(t, err)
	index := slices.IndexFunc(groups, func(group procfs.Cgroup) bool { return slices.Contains(group.Controllers, "memory") })
	if index < 0 {
		t.Skip("the machine has no memory controller of cgroup version 1")
	}
	directory, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup/memory", groups[index].Path), "vaselka-test-")
	if err != nil {
		t.Skipf("cannot create a cgroup: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, os.Remove(directory)) })
	require.NoError(t, os.WriteFile(filepath.Join(directory, "memory.limit_in_bytes"), []byte(strconv.Itoa(limit)), 0o600))
	return []string{"sh", "-c", `echo $$ > "$0/cgroup.procs" && exec "$@"`, directory}
}

//ci:extended the bystanders may not stall
//ci:cores 4
func TestEdgeBoundsTheMediaThatClientsMakeItReceiveAndKeep(t *testing.T) {
	const memoryLimit, channelCount = 160 << 20, 12 // The channels' windows hold 245 MB.
	commandPrefix := createMemoryCgroup(t, memoryLimit)
	cluster, edge := startSingleEdge(t, func(node *launcher.NodeConfig) { node.CommandPrefix = commandPrefix })
	assert.InEpsilon(t, 0.8*memoryLimit, readEdgeMetric(t, edge, "go_gc_gomemlimit_bytes"), 0.01)
	rungs := []string{"360p", "480p", "720p", "1080p"}
	for index := range channelCount {
		harness.StartHost(t, cluster.Cluster, fmt.Sprint("other-", index))
	}
	findSegments := func() (segments [channelCount]hls.Resource) {
		for index := range segments {
			segments[index] = findNewestSegment(t, edge, fmt.Sprint("other-", index), "240p")
		}
		return segments
	}
	findSegments()

	t.Run("one connection asks for every rung", func(t *testing.T) {
		cluster.requireNoHarm(t, func(ctx context.Context) {
			segments, start := findSegments(), time.Now()
			var offender sync.WaitGroup
			offender.Go(func() {
				requestRepeatedly(ctx, t, 1, http.MethodHead, func() string {
					index := rand.IntN(channelCount)
					segment := segments[index]
					segment.Kind, segment.Rung = hls.ResourcePart, rungs[rand.IntN(len(rungs))]
					segment.Position.Sequence += uint64(time.Since(start).Seconds())
					return fmt.Sprintf("%s/live/other-%d/%s", edge.URL, index, segment)
				})
			})
			initialSize := readEdgeMetric(t, edge, "vaselka_fanout_received_bytes_total")
			offender.Wait()
			bitrate := 8 * (readEdgeMetric(t, edge, "vaselka_fanout_received_bytes_total") - initialSize) / time.Since(start).Seconds()
			t.Logf("the edge received %.0f Mbit/s", bitrate/1e6)
			assert.Less(t, bitrate, 66e6, "half of all rungs")
		})
	})
	t.Run("viewers of every rung, far behind live", func(t *testing.T) {
		const ageSeconds = 7
		cluster.requireNoHarm(t, func(ctx context.Context) {
			var viewers sync.WaitGroup
			defer viewers.Wait()
			for index, segment := range findSegments() {
				for _, segment.Rung = range rungs {
					conns, first := []net.Conn{harness.OpenConnection(t, edge)}, segment
					first.Position.Sequence -= ageSeconds
					viewers.Go(func() { requestEachSegment(ctx, conns, fmt.Sprintf("GET /live/other-%d/", index), first) })
				}
			}
		})
		t.Logf("the edge has %.0f MiB", readEdgeMetric(t, edge, "process_resident_memory_bytes")/(1<<20))
		assert.Greater(t, readEdgeMetric(t, edge, "vaselka_fanout_received_bytes_total"), 0.4*memoryLimit, "more than the budget for media")
	})
}
