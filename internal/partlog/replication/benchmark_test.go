package replication_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wait"
)

// These benchmarks run for a fixed time, so pass -benchtime 1x. All origins share one process, and the disk of TMPDIR.

var (
	originCount  = flag.Int("origins", 3, "number of origins in a benchmark")
	channelCount = flag.Int("channels", 80, "number of channels in a benchmark")
	recordSize   = flag.Int("record-size", 255_000, "bytes per record in BenchmarkCommit; the default is 10.2 Mbit/s")
)

// BenchmarkCommit measures the time from append to commit for 20 s. Appends keep their schedule under overload.
func BenchmarkCommit(b *testing.B) {
	b.Run("staggered", func(b *testing.B) { measureCommits(b, media.PartTarget) })
	b.Run("simultaneous", func(b *testing.B) { measureCommits(b, 1) })
}

func measureCommits(b *testing.B, phaseRange time.Duration) {
	const partCount = 100
	c := startCluster(b, *originCount)
	writers := acquireChannels(c, *channelCount)
	template, latencies := buildRecord(media.Position{}, make([]byte, *recordSize)), make([][]time.Duration, len(writers))
	startRevision, start, startCPU := readRevision(c), time.Now().Add(media.PartTarget), readCPUTime()
	ctx, cancel := context.WithTimeout(b.Context(), (partCount+10)*media.PartTarget)
	defer cancel()
	var encoders sync.WaitGroup
	for index, writer := range writers {
		encoders.Go(func() {
			firstTime := start.Add(rand.N(phaseRange))
			getDueTime := func(part int) time.Time { return firstTime.Add(time.Duration(part) * media.PartTarget) }
			for part := 0; len(latencies[index]) < partCount && ctx.Err() == nil; {
				select {
				case <-time.After(time.Until(getDueTime(part))):
					record := *template
					if record.Sequence = writer.FirstSequence + uint64(part); part < partCount {
						_ = writer.Append(&record) // A failure lowers the share of committed records.
					}
					part++
				case header := <-writer.Committed():
					latencies[index] = append(latencies[index], time.Since(getDueTime(int(header.Index))))
				}
			}
		})
	}
	encoders.Wait()
	all := slices.Concat(latencies...)
	b.ReportMetric((readCPUTime()-startCPU).Seconds()/time.Since(start).Seconds()/float64(*originCount), "cores/origin")
	b.ReportMetric(100*float64(len(all))/float64(len(writers)*partCount), "committed-%")
	b.ReportMetric(float64(readRevision(c)-startRevision), "etcd-writes")
	reportQuantiles(b, all)
}

// acquireChannels spreads the writers evenly, after the origins have found each other.
func acquireChannels(c *cluster, count int) []*replication.Writer {
	for originIndex := range c.origins {
		name := fmt.Sprint("warm-up-", originIndex)
		c.acquire(originIndex, name)
		require.Eventually(c.t, func() bool { return len(c.readState(name).Members) == 3 }, waitTimeout, pollInterval)
	}
	writers := make([]*replication.Writer, count)
	var tasks sync.WaitGroup
	for originIndex := range c.origins {
		tasks.Go(func() {
			for index := originIndex; index < count; index += len(c.origins) {
				writers[index] = c.acquire(originIndex, fmt.Sprint("channel-", index))
			}
		})
	}
	tasks.Wait()
	return writers
}

// readRevision returns the revision of the newest write to a log state.
func readRevision(c *cluster) (revision int64) {
	var entries []metadata.Entry[partlog.State]
	require.Eventually(c.t, func() bool {
		entries, _ = c.states.List(c.t.Context())
		return entries != nil
	}, time.Minute, pollInterval)
	for _, entry := range entries {
		revision = max(revision, entry.Revision)
	}
	return revision
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func reportQuantiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	for name, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(durations[int(quantile*float64(len(durations)-1))].Seconds()*1000, name)
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkEndedBroadcasts starts, ends and releases b.N broadcasts, each under a new name. Every minute it prints
// what three origins and etcd retain, which must stop growing after partlog.StateRetention and etcd's first compaction.
func BenchmarkEndedBroadcasts(b *testing.B) {
	c := startCluster(b, 3)
	metadatatest.RunInBackground(b, func(ctx context.Context) { replication.ReclaimStates(ctx, c.states, partlog.StateRetention) })
	var startedCount atomic.Int64
	metadatatest.RunInBackground(b, func(ctx context.Context) {
		for wait.Sleep(ctx, time.Minute) {
			states, _ := c.states.List(ctx)
			stateCount := len(states)
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			fmt.Printf("%d broadcasts: %d states, %d MiB in etcd, %d MiB of heap\n",
				startedCount.Load(), stateCount, c.etcd.Server.Server.Backend().SizeInUse()>>20, memory.HeapAlloc>>20)
		}
	})
	const broadcastsPerSecond = 400
	limiter := rate.NewLimiter(broadcastsPerSecond, broadcastsPerSecond)
	var hosts errgroup.Group
	hosts.SetLimit(200)
	for b.Loop() {
		require.NoError(b, limiter.Wait(b.Context()))
		number := int(startedCount.Add(1))
		hosts.Go(func() error {
			writer := c.acquire(number%len(c.origins), fmt.Sprint("channel-", number))
			defer writer.Release()
			err := writer.Append(&media.Record{Header: media.Header{Kind: media.KindEnd, Position: getFirstPosition(writer)}})
			select {
			case <-writer.Committed():
			case <-writer.Done():
			}
			return err
		})
	}
	require.NoError(b, hosts.Wait())
}
