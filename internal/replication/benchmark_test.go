package replication_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/metadata"
	"vaselka/internal/partlog"
	"vaselka/internal/replication"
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

// BenchmarkZoneLoss stops a third of the origins, and measures the time until each of their channels commits again.
// Records are small, so the figures are those of etcd and the protocol.
func BenchmarkZoneLoss(b *testing.B) {
	c := startCluster(b, *originCount)
	var survivors, lost []*origin
	for _, o := range c.origins {
		if o.node.Zone == "zone-0" {
			lost = append(lost, o)
		} else {
			survivors = append(survivors, o)
		}
	}
	ctx, cancel := context.WithCancel(b.Context())
	var encoders, stops sync.WaitGroup
	var lossTime atomic.Pointer[time.Time]
	recoveries := make(chan time.Duration, *channelCount)
	affectedCount := 0
	for index, writer := range acquireChannels(c, *channelCount) {
		isAffected := c.origins[index%len(c.origins)].node.Zone == "zone-0"
		if isAffected {
			affectedCount++
		}
		encoders.Go(func() {
			runEncoder(ctx, writer, survivors, func(current *replication.Writer) {
				if lostAt := lossTime.Load(); isAffected && lostAt != nil && current != writer {
					recoveries <- time.Since(*lostAt)
					isAffected = false
				}
			})
		})
	}
	time.Sleep(2 * time.Second)
	idleRevision, startCPU := readRevision(c), readCPUTime()
	time.Sleep(3 * time.Second)
	b.ReportMetric((readCPUTime()-startCPU).Seconds()/3, "cores")
	lossRevision := readRevision(c)
	b.ReportMetric(float64(lossRevision-idleRevision), "steady-etcd-writes")

	b.ReportMetric(float64(idleRevision), "setup-etcd-writes")

	lossTime.Store(new(time.Now()))
	for _, o := range lost {
		stops.Go(o.stop)
	}
	durations := make([]time.Duration, affectedCount)
	for index := range durations {
		durations[index] = <-recoveries
	}
	b.ReportMetric(float64(affectedCount), "takeovers")
	b.ReportMetric(float64(readRevision(c)-lossRevision), "etcd-writes")
	reportQuantiles(b, durations)
	cancel()
	encoders.Wait()
	stops.Wait()
}

// runEncoder commits a record every 200 ms. When its writer stops, it moves to a random one of origins.
func runEncoder(ctx context.Context, writer *replication.Writer, origins []*origin, onCommit func(*replication.Writer)) {
	name, position := writer.Channel, getFirstPosition(writer)
	for delay := rand.N(media.PartTarget); ctx.Err() == nil; delay = media.PartTarget {
		select {
		case <-time.After(delay):
		case <-writer.Done():
		}
		for writer.Err() != nil && ctx.Err() == nil {
			if next := acquireAnywhere(ctx, name, origins); next != nil {
				writer, position = next, getFirstPosition(next)
			}
		}
		record := buildRecord(position, []byte("part"))
		if position = record.NextPosition(); appendAndWait(writer, record) {
			onCommit(writer)
		}
	}
}

// acquireAnywhere asks a random origin for the writer, and follows its answer as a forwarded encoder does.
func acquireAnywhere(ctx context.Context, name string, origins []*origin) *replication.Writer {
	writer, err := origins[rand.IntN(len(origins))].Acquire(ctx, name, channelID)
	if remote, isRemote := errors.AsType[*replication.RemoteWriterError](err); isRemote {
		if index := slices.IndexFunc(origins, func(o *origin) bool { return o.node.Name == remote.Node.Name }); index >= 0 {
			writer, _ = origins[index].Acquire(ctx, name, channelID)
		}
	}
	return writer
}

func appendAndWait(writer *replication.Writer, record *media.Record) (isCommitted bool) {
	if writer.Append(record) != nil {
		return false
	}
	select {
	case <-writer.Committed():
		return true
	case <-writer.Done():
		return false
	}
}

// acquireChannels spreads the writers evenly, after the origins have found each other.
func acquireChannels(c *cluster, count int) []*replication.Writer {
	c.acquire(0, channel)
	c.waitForState(func(state partlog.State) bool { return len(state.Members) == 3 })
	time.Sleep(2 * time.Second)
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
