package machine

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/loadgen"
)

const (
	// baseMemorySize is what a viewer process needs besides its viewers.
	baseMemorySize = 96 << 20
	// garbagePerChannel is what parsing a channel's playlists and verifying its parts allocates, in bytes per second.
	garbagePerChannel = 1 << 20
	maxGarbageSize    = 1280 << 20
)

// viewerPlan describes one run of the viewers of all machines.
type viewerPlan struct {
	scenarioPath, outputDirectory string
	startTime                     time.Time
	duration                      time.Duration
}

// runViewers runs the machine's group of viewer shards, which watch the small channels that it encodes.
func (m *machine) runViewers(ctx context.Context, plan viewerPlan) error {
	var group errgroup.Group
	for index := range m.self.ViewerProcessCount {
		group.Go(func() error { return m.runViewerProcess(ctx, plan, index) })
	}
	return group.Wait()
}

// runViewerProcess runs one shard on its share of the cores. When a machine is nearly busy, Linux stops looking for an
// idle core at a wake-up, and would leave two event loops on one core.
func (m *machine) runViewerProcess(ctx context.Context, plan viewerPlan, index int) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	processCount := m.self.ViewerProcessCount
	var weights, playbackURLs []string
	for rank, weight := range computeWeights(m.participants) {
		weights = append(weights, slices.Repeat([]string{fmt.Sprintf("%.5g", weight)}, processCount)...)
		if rank == m.rank && !m.CrossesNetwork {
			playbackURLs = slices.Insert(playbackURLs, 0, m.self.PlaybackURL)
		} else if m.CrossesNetwork || m.getRegion() > 0 {
			playbackURLs = append(playbackURLs, m.participants[rank].PlaybackURL)
		}
	}
	shard := scenario.Shard{Index: m.rank*processCount + index, Count: processCount * len(m.participants)}
	firstCoreIndex := index * len(m.viewerCores) / processCount
	cores := m.viewerCores[firstCoreIndex:max(firstCoreIndex+1, (index+1)*len(m.viewerCores)/processCount)]
	arguments := append(cores.BuildCommandPrefix(), executable, "bench", plan.scenarioPath, "--only=viewers", "--traces="+m.TraceDirectory,
		"--shard="+shard.String(), "--shard-weights="+strings.Join(weights, ","), "--shard-group-size="+strconv.Itoa(processCount),
		"--start-time="+plan.startTime.Format(time.RFC3339), "--workers="+strconv.Itoa(cmp.Or(m.WorkerCount, len(cores))),
		"--playback-url="+strings.Join(playbackURLs, ","), "--ca-file="+m.cluster.AuthorityPath,
		"--location="+m.location(), "--machine="+m.machineName(), "--output-dir="+plan.outputDirectory)
	if region := m.getRegion(); region > 0 {
		arguments = append(arguments, "--region="+strconv.Itoa(region))
	} else if !m.CrossesNetwork {
		arguments = append(arguments, "--source-prefix=127.64.0.0/10")
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "GOGC=off", fmt.Sprint("GOMEMLIMIT=", m.estimateMemorySize(shard, plan.duration)))
	command.Stderr, command.Cancel = m.Progress, func() error { return command.Process.Signal(os.Interrupt) }
	if err := command.Run(); err != nil {
		return fmt.Errorf("viewer shard %v: %w", shard, err)
	}
	return nil
}

// estimateMemorySize lets a viewer process run for about 100 s without a garbage collection, which would take its one
// core for as long as a part lasts.
func (m *machine) estimateMemorySize(shard scenario.Shard, duration time.Duration) int {
	channelCount := m.scenario.Channels.Count/len(m.participants) + m.scenario.Channels.PopularPerShard + 1
	garbageSize := min(channelCount*garbagePerChannel*int(duration.Seconds()), maxGarbageSize)
	return baseMemorySize + loadgen.EstimateHeapSize(m.scenario, shard) + garbageSize
}
