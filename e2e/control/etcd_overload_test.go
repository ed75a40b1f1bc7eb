//go:build e2e

package control

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/wait"
)

var controlCPUs = flag.String("control-cpus", "0", "`list` of the CPUs that all control nodes share in BenchmarkEtcdOverload")

const (
	// eventStateSize is that of a log state with the events of a deal.
	eventStateSize = 2700
	// refusedSwapCount is the size of an origin's batches after a refusal or a timeout.
	refusedSwapCount = 8
)

// overloadedFleet rewrites log states as fast as the origins' limits allow.
type overloadedFleet struct {
	*fleet
	// revisions has each channel's last known revision. Only one goroutine at a time uses an element.
	revisions                                  []int64
	confirmedCount, refusedCount, timeoutCount atomic.Int64
}

// BenchmarkEtcdOverload offers five control nodes, which share -control-cpus, more writes than they can apply, and then kills a zone.
// It logs the confirmed writes, and how many origins etcd keeps confirming. Pass -benchtime 1x and -machine-channels 80.
func BenchmarkEtcdOverload(b *testing.B) {
	f := &overloadedFleet{fleet: &fleet{b: b, cluster: harness.StartCluster(b, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(5)})}}
	b.Cleanup(f.tasks.Wait)
	f.nodes, f.revisions = make([]*lightNode, *fleetMachineCount*len(machineRoles)), make([]int64, *fleetMachineCount**machineChannelCount)
	f.startNodes(func(*lightNode) bool { return true })
	lostControls, survivors := harness.DivideControls(b, f.cluster, true)
	countElections := func() float64 {
		return harness.SumControlMetrics(b, &launcher.Cluster{Nodes: survivors.Nodes[:1]})["etcd_server_leader_changes_seen_total"]
	}
	electionCount := countElections()
	for _, control := range f.cluster.Nodes {
		require.NoError(b, exec.CommandContext(b.Context(), "taskset", "-apc", *controlCPUs, strconv.Itoa(control.PID())).Run())
	}
	f.measureGoodput("idle", func() { time.Sleep(3 * time.Second) })
	ctx, cancel := context.WithCancel(b.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for machineIndex := range *fleetMachineCount {
		for requestIndex := range swapRequestCount {
			writers.Go(func() { f.writeEvents(ctx, machineIndex, requestIndex) })
		}
	}
	for range 2 {
		f.measureGoodput("overload", func() { time.Sleep(*churnDuration) })
	}
	f.measureGoodput("zone loss", func() { f.takeOverZone(lostControls) })
	f.measureGoodput("two zones", func() { time.Sleep(*churnDuration) })
	cancel()
	fmt.Printf("%.0f elections\n", countElections()-electionCount)
}

func (f *overloadedFleet) measureGoodput(description string, step func()) {
	ctx, cancel := context.WithCancel(f.b.Context())
	var ages []time.Duration
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for wait.Sleep(ctx, 100*time.Millisecond) {
			for _, node := range f.nodes {
				if node.self.Role == topology.RoleOrigin && !node.isInLostZone() {
					ages = append(ages, time.Since(node.states.ConfirmationTime()))
				}
			}
		}
	})
	counts, startedAt := [...]int64{f.confirmedCount.Load(), f.refusedCount.Load(), f.timeoutCount.Load()}, time.Now()
	step()
	seconds := time.Since(startedAt).Seconds()
	getRate := func(count *atomic.Int64, index int) float64 { return float64(count.Load()-counts[index]) / seconds }
	fmt.Printf("%s: per second, %.0f confirmed, %.0f refused, %.0f timed out", description, getRate(&f.confirmedCount, 0), getRate(&f.refusedCount, 1), getRate(&f.timeoutCount, 2))
	cancel()
	sampler.Wait()
	fmt.Printf("; age of the origins' confirmations: %s\n", formatDurations(ages))
}

// writeEvents rewrites its share of a machine's channels in turn, until ctx ends. Different origins watch the channels of a batch.
func (f *overloadedFleet) writeEvents(ctx context.Context, machineIndex, requestIndex int) {
	channelCount, batchSize := *machineChannelCount/swapRequestCount, partlog.MaxSwapCount
	for offset := 0; ctx.Err() == nil && f.nodes[machineIndex*len(machineRoles)].untilStop.Err() == nil; {
		var indexes []int
		for range min(batchSize, channelCount) {
			indexes, offset = append(indexes, machineIndex+*fleetMachineCount*(requestIndex*channelCount+offset%channelCount)), offset+1
		}
		unconfirmed, err := f.swapStates(machineIndex, partlog.PriorityEvents, "channel-", indexes, f.revisions, eventStateSize)
		f.confirmedCount.Add(int64(len(indexes) - len(unconfirmed)))
		if batchSize = partlog.MaxSwapCount; errors.Is(err, metadata.ErrOverloaded) {
			f.refusedCount.Add(int64(len(unconfirmed)))
		} else if err != nil {
			f.timeoutCount.Add(int64(len(unconfirmed)))
		}
		if err != nil {
			batchSize = refusedSwapCount
			wait.Sleep(ctx, 100*time.Millisecond)
		}
	}
}

// swapStates makes one request of an origin. A conflict counts as a confirmation, because it shows that an earlier attempt was applied.
func (f *overloadedFleet) swapStates(machineIndex int, priority partlog.SwapPriority, prefix string, indexes []int, revisions []int64, size int) (unconfirmed []int, err error) {
	node := f.nodes[machineIndex*len(machineRoles)]
	ctx, cancel := context.WithTimeout(metadata.WithWritePriority(node.untilStop, int8(priority)), partlog.ProgressTimeout)
	defer cancel()
	swaps := make([]*metadata.Swap[paddedState], len(indexes))
	for position, index := range indexes {
		swaps[position] = &metadata.Swap[paddedState]{Key: fmt.Sprint(prefix, index), ExpectedRevision: revisions[index], Value: paddedState{strings.Repeat("x", size)}}
	}
	metadata.NewTable[paddedState](node.client, "logs").CompareAndSwapAll(ctx, swaps)
	for position, swap := range swaps {
		if swap.Err != nil {
			unconfirmed, err = append(unconfirmed, indexes[position]), swap.Err
		} else {
			revisions[indexes[position]] = swap.Current.Revision
		}
	}
	return unconfirmed, err
}

// takeOverZone writes two states for each channel of the lost zone, for at most 30 s.
func (f *overloadedFleet) takeOverZone(controls []*launcher.Node) {
	lostAt, revisions, durations := time.Now(), make([]int64, len(f.revisions)), make([]time.Duration, len(f.revisions))
	var takeovers sync.WaitGroup
	for _, control := range controls {
		takeovers.Go(control.Kill)
	}
	expectedCount := 0
	for _, node := range f.nodes {
		if !node.isInLostZone() {
			continue
		}
		takeovers.Go(func() { node.client.Close(); node.stop() })
		if node.self.Role != topology.RoleOrigin {
			continue
		}
		indexes := make([]int, *machineChannelCount)
		for offset := range indexes {
			indexes[offset], expectedCount = node.machineIndex**machineChannelCount+offset, expectedCount+1
		}
		for batch := range slices.Chunk(indexes, partlog.MaxSwapCount) {
			takeovers.Go(func() {
				for range 2 {
					for pending := batch; len(pending) > 0; time.Sleep(10 * time.Millisecond) {
						if pending, _ = f.swapStates(node.machineIndex-1, partlog.PriorityTakeover, "takeover-", pending, revisions, 1200); time.Since(lostAt) > 30*time.Second {
							return
						}
					}
				}
				for _, index := range batch {
					durations[index] = time.Since(lostAt)
				}
			})
		}
	}
	takeovers.Wait()
	durations = slices.DeleteFunc(durations, func(duration time.Duration) bool { return duration == 0 })
	fmt.Printf("%d of %d takeovers\n", len(durations), expectedCount)
	if len(durations) > 0 {
		fmt.Println(formatDurations(durations))
	}
}
