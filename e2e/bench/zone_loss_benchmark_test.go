//go:build e2e

package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

var (
	logOriginCount  = flag.Int("origins", 18, "number of origins in BenchmarkZoneLoss")
	logRouterCount  = flag.Int("routers", 232, "number of routers in BenchmarkZoneLoss")
	logChannelCount = flag.Int("channels", 600, "number of channels in BenchmarkZoneLoss")
)

// logFleet is the logs of many origins and the watches of many routers, in this process.
type logFleet struct {
	b         *testing.B
	cluster   *launcher.Cluster
	tlsConfig *tls.Config
	registry  *prometheus.Registry
	ladder    media.Ladder
	// origins has a slot for each name, which is nil while that origin is down.
	origins []atomic.Pointer[logOrigin]
	tasks   sync.WaitGroup
}

type logOrigin struct {
	*replication.Service
	kill func()
}

func (*logOrigin) Publish(string, *media.Record) {}

func (*logOrigin) Backfill(string, []*media.Record) {}

func (*logOrigin) Withdraw(string) {}

// BenchmarkZoneLoss stops a third of the origins and two of five etcd members, and measures the time until each
// channel that lost its writer commits again. Records are small, so the figures are those of etcd and the protocol.
// Pass -benchtime 1x.
func BenchmarkZoneLoss(b *testing.B) {
	b.Run("followers", func(b *testing.B) { measureZoneLoss(b, false) })
	b.Run("leader", func(b *testing.B) { measureZoneLoss(b, true) })
}

func measureZoneLoss(b *testing.B, isLeaderLost bool) {
	f := startLogFleet(b)
	var lossTime atomic.Pointer[time.Time]
	recoveries, writerIndexes := make(chan time.Duration, *logChannelCount), make([]atomic.Int64, *logChannelCount)
	for index := range writerIndexes {
		f.tasks.Go(func() {
			f.runEncoder(fmt.Sprint("channel-", index), index%len(f.origins), func(writerIndex int) {
				wasInLostZone := writerIndexes[index].Swap(int64(writerIndex))%3 == 0
				if lostAt := lossTime.Load(); lostAt != nil && wasInLostZone && writerIndex%3 != 0 {
					recoveries <- time.Since(*lostAt)
				}
			})
		})
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(10 * time.Second)
	lostControls, survivors := harness.DivideControls(b, f.cluster, isLeaderLost)
	f.cluster = survivors
	f.measureStep("steady 3 s", func() { time.Sleep(3 * time.Second) })
	affectedCount := 0
	for index := range writerIndexes {
		if writerIndexes[index].Load()%3 == 0 {
			affectedCount++
		}
	}
	durations := make([]time.Duration, affectedCount)
	f.measureStep("loss", func() {
		lossTime.Store(new(time.Now()))
		for _, control := range lostControls {
			f.tasks.Go(control.Kill)
		}
		for index := 0; index < len(f.origins); index += 3 {
			f.origins[index].Swap(nil).kill()
		}
		for index := range durations {
			select {
			case durations[index] = <-recoveries:
			case <-time.After(harness.WaitTimeout):
				b.Fatalf("only %d of %d channels recovered", index, affectedCount)
			}
		}
	})
	f.measureStep("next 10 s", func() { time.Sleep(10 * time.Second) })
	f.measureStep("return and 10 s", func() {
		for index := 0; index < len(f.origins); index += 3 {
			f.startOrigin(index)
		}
		time.Sleep(10 * time.Second)
	})
	b.ReportMetric(durations[affectedCount/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(durations[affectedCount*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(durations[affectedCount-1].Seconds()*1000, "max-ms")
	b.ReportMetric(0, "ns/op")
}

func startLogFleet(b *testing.B) *logFleet {
	format := new(encoder.Session).Format()
	f := &logFleet{
		b: b, cluster: harness.StartCluster(b, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(5)}), registry: prometheus.NewRegistry(),
		ladder: format.Ladder(), origins: make([]atomic.Pointer[logOrigin], *logOriginCount),
	}
	f.tlsConfig = harness.LoadRoleCertificate(b, f.cluster, topology.RoleOrigin)
	for index := range f.origins {
		f.startOrigin(index)
	}
	for range *logRouterCount {
		broadcasts := replication.NewBroadcasts(harness.NewEtcdClient(b, f.cluster, f.tlsConfig))
		f.tasks.Go(func() { broadcasts.Run(b.Context()) })
	}
	b.Cleanup(f.tasks.Wait)
	time.Sleep(3 * time.Second)
	return f
}

func (f *logFleet) startOrigin(index int) {
	b, name, logger := f.b, fmt.Sprint("origin-", index), slog.New(slog.DiscardHandler)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	self := topology.Node{
		Name: name, Role: topology.RoleOrigin, BootID: rand.Uint64(), Machine: name, Zone: fmt.Sprint("zone-", index%3),
		PeerAddress: listener.Addr().String(),
	}
	dataDirectory, err := os.MkdirTemp(filepath.Dir(f.cluster.Nodes[0].DataDirectory), name)
	require.NoError(b, err)
	client := harness.NewEtcdClient(b, f.cluster, f.tlsConfig)
	directory, broadcasts := metadata.NewUpstreamDirectory(client), replication.NewBroadcasts(client)
	service, err := replication.New(replication.Config{
		Self: self, Directory: directory, States: replication.NewStates(client), Broadcasts: broadcasts,
		Dialer: wire.Dialer{TLSConfig: f.tlsConfig}, DataDirectory: dataDirectory, Capacity: 10_000, Logger: logger,
		Registerer: prometheus.WrapRegistererWith(prometheus.Labels{"process": fmt.Sprint(self.BootID)}, f.registry),
	})
	require.NoError(b, err)
	server := wire.NewServer(f.tlsConfig, logger)
	service.RegisterServices(server)
	reports := status.NewService(server)
	ctx, cancel := context.WithCancel(b.Context())
	// The client is closed too, so that the node's lease expires as after a crash.
	origin := &logOrigin{Service: service, kill: func() { f.tasks.Go(client.Close); cancel() }}
	for _, run := range []func(context.Context){directory.Run, broadcasts.Run, metadata.NewRegistration(client, self).Run} {
		f.tasks.Go(func() { run(ctx) })
	}
	f.tasks.Go(func() { server.Serve(ctx, listener) })
	f.tasks.Go(func() { _ = reports.Run(ctx) })
	f.tasks.Go(func() { service.Run(ctx, origin, func(*replication.Writer) {}) })
	f.origins[index].Store(origin)
}

func (f *logFleet) measureStep(description string, step func()) {
	const eventsName = "etcd_debugging_mvcc_events_total"
	before, takeoversBefore := harness.SumControlMetrics(f.b, f.cluster), f.countTakeovers()
	step()
	after, takeovers := harness.SumControlMetrics(f.b, f.cluster), f.countTakeovers()
	for cause := range takeovers {
		takeovers[cause] -= takeoversBefore[cause]
	}
	fmt.Printf("%s: %v, %.0f watch events; takeovers %v\n",
		description, harness.ComputeEtcdLoad(f.b, f.cluster, before, after, 1), after[eventsName]-before[eventsName], takeovers)
}

func (f *logFleet) countTakeovers() map[string]uint64 {
	families, err := f.registry.Gather()
	require.NoError(f.b, err)
	counts := map[string]uint64{}
	for _, family := range families {
		if family.GetName() == "vaselka_log_takeover_seconds" {
			for _, metric := range family.Metric {
				counts[metric.Label[0].GetValue()] += metric.Histogram.GetSampleCount()
			}
		}
	}
	return counts
}

// runEncoder commits a record every 200 ms, and looks for a new writer when its own stops.
func (f *logFleet) runEncoder(channel string, originIndex int, onCommit func(writerIndex int)) {
	ctx := f.b.Context()
	for ; ctx.Err() == nil; originIndex = rand.IntN(len(f.origins)) {
		writer, writerIndex := f.acquireWriter(channel, originIndex)
		if writer == nil {
			wait.Sleep(ctx, 10*time.Millisecond)
			continue
		}
		position := media.Position{Sequence: writer.FirstSequence}
		if writer.Last != nil {
			position = writer.Last.NextPosition()
		}
		for writer.Err() == nil {
			record := &media.Record{Header: media.Header{
				Position: position, EndsSegment: position.Part == 4, Ladder: f.ladder, Parts: make([]media.RungPart, len(f.ladder)),
			}, Payload: []byte{}}
			position = record.NextPosition()
			_ = writer.Append(record) // A failure stops the writer.
			select {
			case <-writer.Committed():
				onCommit(writerIndex)
			case <-writer.Done():
			}
			select {
			case <-time.After(media.PartTarget):
			case <-writer.Done():
			}
		}
	}
}

// acquireWriter follows an origin's answer as an encoder and its forwarder do. It returns nil after a refusal.
func (f *logFleet) acquireWriter(channel string, originIndex int) (writer *replication.Writer, writerIndex int) {
	for origin := f.origins[originIndex].Load(); origin != nil; {
		writer, err := origin.Acquire(f.b.Context(), partlog.AcquireRequest{Channel: channel, ChannelID: 1})
		if remote, isRemote := errors.AsType[*replication.RemoteWriterError](err); isRemote {
			_, _ = fmt.Sscanf(remote.Node.Name, "origin-%d", &originIndex) // startOrigin formats every name.
			origin = f.origins[originIndex].Load()
		} else if !errors.Is(err, partlog.ErrPending) {
			return writer, originIndex
		}
	}
	return nil, 0
}
