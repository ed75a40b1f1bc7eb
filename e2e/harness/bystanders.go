//go:build e2e

package harness

import (
	"context"
	"crypto/tls"
	"io"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/loadgen"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/node/launcher"
)

const (
	// BystanderChannel is the well-behaved host's channel.
	BystanderChannel = "bystander-1"
	// Two viewers play throughout, and four join while the offender runs.
	bystanderScenario = `
duration: 6s
shaper: none
probes: 0
channels: {prefix: bystander}
audiences: [{viewers: 2}, {viewers: 4, start: 2s, ramp: 1s}]`
	OffenderDelay = 500 * time.Millisecond
	// maxMemoryGrowth bounds the rise of each node's resident memory, with that of its transcoders, while an offender runs.
	maxMemoryGrowth = 256 << 20
)

// RunBesideBystanders is requireNoHarm for any cluster. tlsConfig may be nil.
func RunBesideBystanders(t *testing.T, playbackURL string, tlsConfig *tls.Config, watchedNodes []*launcher.Node, offend func(ctx context.Context)) {
	t.Helper()
	description, err := scenario.Parse([]byte(bystanderScenario))
	require.NoError(t, err)
	population, err := viewer.NewPopulation(description)
	require.NoError(t, err)

	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), description.Duration)
	defer cancel()
	tasks.Go(func() {
		result, err := loadgen.Run(t.Context(), loadgen.Config{
			Scenario: description, Population: population, Shard: scenario.OnlyShard, StartTime: time.Now(),
			PlaybackURLs: []string{playbackURL}, TLSConfig: tlsConfig, WorkerCount: 1, Progress: io.Discard,
		})
		if assert.NoError(t, err) {
			assertUnharmed(t, result)
		}
	})
	for _, node := range watchedNodes {
		tasks.Go(func() {
			watchMemory(ctx, t, node)
			cancel()
		})
	}
	time.Sleep(OffenderDelay)
	offend(ctx)
	<-ctx.Done()
}

func assertUnharmed(t *testing.T, result *loadgen.Result) {
	built := report.Build(result.Viewers, nil)
	assert.Empty(t, result.Traffic.Failures, "the bystanders' requests failed")
	assert.Empty(t, result.Traffic.InvalidBodies)
	assert.Zero(t, built.NeverStartedCount, "bystanders never started")
	assert.Positive(t, built.DealReach)
	for _, group := range result.Viewers.Groups {
		assert.Zero(t, group.Totals.StallRatioSum, "bystanders stalled")
		assert.Zero(t, group.Totals.SkippedTime, "bystanders skipped media")
	}
}

// watchMemory returns when ctx ends or the node has grown too much. It needs Linux.
func watchMemory(ctx context.Context, t *testing.T, node *launcher.Node) {
	readResidentSize := func() int {
		if runtime.GOOS != "linux" {
			return 0
		}
		process, err := procfs.NewProc(node.PID())
		if !assert.NoError(t, err, "%s has exited", node.Name) {
			return 0
		}
		status, _ := process.Stat() // The next call reports an exit.
		return status.ResidentMemory() + sumTranscoderMemory(t, node)
	}
	for initialSize := readResidentSize(); ctx.Err() == nil && !t.Failed(); time.Sleep(50 * time.Millisecond) {
		assert.Less(t, readResidentSize()-initialSize, maxMemoryGrowth, "growth of the resident memory of %s", node.Name)
	}
}

// sumTranscoderMemory omits the libraries, which the processes share.
func sumTranscoderMemory(t *testing.T, node *launcher.Node) (size int) {
	if node.Role != topology.RoleIngest {
		return 0
	}
	for _, child := range ListChildProcesses(t, node) {
		status, _ := child.NewStatus() // A process that has exited has no memory.
		size += int(status.RssAnon)
	}
	return size
}
