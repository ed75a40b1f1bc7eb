// Package loadgen runs players on real sockets: the viewers of one shard of a scenario, or a single one that a person
// watches.
//
// Each worker is an event loop with its own shaper.Scheduler. It reads responses as fast as the kernel delivers them,
// and the viewer package decides when each player sees them.
package loadgen

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/internal/transport/wait"
)

const (
	progressInterval = 5 * time.Second
	// heapSizePerViewer includes the garbage collector's headroom.
	heapSizePerViewer = 80 << 10
)

// Config describes the viewers of one shard.
type Config struct {
	Scenario   *scenario.Scenario
	Population *viewer.Population
	Shard      scenario.Shard
	// StartTime is the scenario's time 0. It must have a monotonic clock reading.
	StartTime time.Time
	// PlaybackURLs are the base URLs of routers or edges, and Location is passed to them.
	PlaybackURLs []string
	Location     string
	// SourcePrefix, if valid, holds IPv4 addresses of this machine, of which each viewer takes one. With one address for
	// all, connect spends milliseconds searching for a free port once half of the ports to a server are taken.
	SourcePrefix netip.Prefix
	// Regions is keyed by scenario.Viewer.Region, and may be nil.
	Regions map[int]*Region
	// TLSConfig holds the trusted authorities. The default is the system's.
	TLSConfig *tls.Config
	// WorkerCount is the number of event loops for viewers. Probes and recorded viewers have their own.
	WorkerCount int
	// Recorder may be nil.
	Recorder *history.Recorder
	// Progress receives a line every few seconds.
	Progress io.Writer

	// packets is nil unless the scenario selects the packet-level shaper.
	packets *tun.Network
	// packetLinks holds its shared links, which the viewers of any worker may use.
	packetLinks []*shaper.SharedLink
}

// EstimateHeapSize returns the bytes of heap that a shard's viewers need.
func EstimateHeapSize(description *scenario.Scenario, shard scenario.Shard) int {
	return description.CountViewers() / shard.Count * heapSizePerViewer
}

// Run plays the shard's sessions until the scenario or ctx ends, and returns what was measured until then.
func Run(ctx context.Context, config Config) (*Result, error) {
	threadCount := config.WorkerCount + observerCount
	if config.Scenario.Shaper == scenario.ShaperPacket {
		var err error
		config.packets, err = tun.Open(tun.Config{
			StartTime: config.StartTime, DeviceCount: config.WorkerCount, CongestionControl: config.Scenario.TCP.CongestionControl,
		})
		if err != nil {
			return nil, err
		}
		threadCount += config.WorkerCount
	}
	// A loop keeps its Go processor even while it waits, so the process's encoders need one for each core besides.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), threadCount+max(2, runtime.NumCPU())))
	reserveHugePages(EstimateHeapSize(config.Scenario, config.Shard))
	stopRewinds := startRewinds(ctx, &config)
	workers, err := createWorkers(&config)
	if err == nil {
		err = runWorkers(ctx, &config, workers)
	}
	rewindTraffic := stopRewinds()
	var statistics tun.Statistics
	if config.packets != nil {
		var closeError error
		statistics, closeError = config.packets.Close()
		err = errors.Join(err, closeError)
	}
	result := mergeResults(workers)
	result.Packets = statistics
	result.Traffic.merge(rewindTraffic)
	return result, err
}

func runWorkers(ctx context.Context, config *Config, workers []*worker) error {
	errs := make([]error, len(workers))
	var loops sync.WaitGroup
	for index, w := range workers {
		defer context.AfterFunc(ctx, func() { w.network.loop.Post(w.stop) })()
		loops.Go(func() { errs[index] = errors.Join(w.network.loop.Run(), w.err) })
	}
	progressContext, stopProgress := context.WithCancel(ctx)
	var progressTask sync.WaitGroup
	progressTask.Go(func() { printProgress(progressContext, config, workers) })
	loops.Wait()
	stopProgress()
	progressTask.Wait()
	return errors.Join(errs...)
}

func printProgress(ctx context.Context, config *Config, workers []*worker) {
	var previous progress
	for elapsed := progressInterval; ; elapsed += progressInterval {
		if !wait.SleepUntil(ctx, config.StartTime.Add(elapsed)) {
			return
		}
		current, isRunning := collectProgress(workers)
		if !isRunning || elapsed >= config.Scenario.Duration {
			return
		}
		fmt.Fprintln(config.Progress, current.format(elapsed, progressInterval, previous))
		previous = current
	}
}

func mergeResults(workers []*worker) *Result {
	total := NewResult()
	for _, w := range workers {
		w.result.Traffic = w.network.traffic
		if late, isLate := w.findLateness(); isLate {
			w.result.LateLoops = []LateLoop{late}
		}
		if w.runsProbes {
			w.result.Viewers, w.result.SessionStarts = NewResult().Viewers, nil
		}
		ownLinks := slices.DeleteFunc(w.links, func(link *shaper.SharedLink) bool { return link == nil })
		w.config.Population.AddLinkResults(w.result.Viewers, ownLinks)
		total.Merge(w.result)
	}
	return total
}
