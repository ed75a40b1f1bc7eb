package archiver

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

// testOrigin is a writer of a testCluster's channel.
type testOrigin struct {
	*testCluster
	name  string
	zone  string
	files archivetest.MemoryStore
	spool *OriginSpool
	stop  context.CancelFunc
	// address is nil while the origin is stopped.
	address       atomic.Pointer[string]
	firstSequence uint64
	tails         []replication.StoredTail
	isDraining    atomic.Bool
}

type discardingSink struct{}

func (discardingSink) Publish(string, *media.Record)    {}
func (discardingSink) Backfill(string, []*media.Record) {}
func (discardingSink) Withdraw(string)                  {}

func runClusterWithOrigin(t *testing.T, test func(c *testCluster, origin *testOrigin)) {
	runClusterWithOrigins(t, []string{originName}, func(c *testCluster, origins []*testOrigin) { test(c, origins[0]) })
}

func runClusterWithOrigins(t *testing.T, names []string, test func(c *testCluster, origins []*testOrigin)) {
	runCluster(t, 2, func(c *testCluster) {
		var origins []*testOrigin
		for _, name := range names {
			origins = append(origins, &testOrigin{testCluster: c, name: name, files: archivetest.NewMemoryStore(), stop: func() {}})
			defer origins[len(origins)-1].kill()
		}
		c.dialer = memnet.NewDialer(pkitest.NewNodeConfig(c.t))
		c.listOrigins = func() (nodes []topology.Node) {
			for _, origin := range origins {
				if address := origin.address.Load(); address != nil {
					nodes = append(nodes, topology.Node{Name: origin.name, Zone: origin.zone, PeerAddress: *address})
				}
			}
			return nodes
		}
		test(c, origins)
	})
}

// start makes the origin the writer.
func (o *testOrigin) start(limit int64) {
	o.startProcess(o.files, limit)
	o.startWriter()
}

func (o *testOrigin) startProcess(files objectstore.Store, limit int64) {
	ctx, stop := context.WithCancel(o.t.Context())
	spool := NewOriginSpool(ctx, OriginSpoolConfig{
		Files: files, MeasureLimit: func(int64) int64 { return limit }, MeasureFreeSize: func() int64 { return 0 }, Sink: discardingSink{},
		RequestPayload: func(string, *media.Header) {}, FindChannel: func(string) archive.Channel { return o.getChannel() },
		Self: topology.Node{Name: o.name, Zone: o.zone}, ListOrigins: o.listOrigins, Dialer: o.dialer,
		IsDraining: o.isDraining.Load, Logger: slog.New(slog.DiscardHandler),
	})
	server, listener := wire.NewServer(o.dialer.TLSConfig, spool.Logger), memnet.Listen(o.t)
	spool.RecoverTails(o.tails)
	spool.RegisterServices(server)
	o.spool, o.stop = spool, stop
	o.address.Store(new(listener.Addr().String()))
	o.tasks.Go(func() { server.Serve(ctx, listener) })
	o.tasks.Go(func() { spool.Run(ctx) })
}

// startWriter loads the window as the log does: first the headers, and then the payloads.
func (o *testOrigin) startWriter() {
	spool, window := o.spool, o.listChannels()[0].View.Window
	spool.StartChannel(partlog.WriterInfo{Channel: channelName, ChannelID: testID.ChannelID, ChannelFirstSequence: o.firstSequence})
	for _, record := range window {
		spool.Backfill(channelName, []*media.Record{{Header: record.Header}})
	}
	spool.Backfill(channelName, window)
	o.onPublish = func(record *media.Record) { spool.Publish(channelName, record) }
}

func (o *testOrigin) stopWriter() {
	o.onPublish = nil
	o.spool.Withdraw(channelName)
}

func (o *testOrigin) kill() {
	o.stop()
	o.address.Store(nil)
}

func (o *testOrigin) countChunks() int {
	count, _ := o.files.MeasureObjects(spoolPrefix)
	return count
}

func (c *testCluster) killArchivers() {
	for _, node := range c.nodes {
		node.kill()
	}
}

func TestOriginSpoolsNothingThatArchiversReport(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(5 * time.Second)
		requestCount := origin.files.CountRequests()
		c.broadcastFor(time.Minute)
		c.nodes[0].kill()
		c.fault.Store(int32(storeHangs))
		c.broadcastFor(time.Minute)
		require.Equal(t, requestCount, origin.files.CountRequests())
	})
}

func TestOriginSpoolsNothingInAClusterWithoutArchivers(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.start(1 << 30)
		c.broadcastFor(time.Minute)
		require.Zero(t, origin.countChunks())
	})
}

func TestArchiversThatStartLateAfterAPowerLossLoseNothing(t *testing.T) {
	for _, endsEarlier := range []bool{false, true} {
		for _, delay := range []time.Duration{5 * time.Second, 9 * time.Second, 17 * time.Second, 30 * time.Second, 10 * time.Minute} {
			runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
				origin.start(1 << 30)
				c.startNodes(c.nodes...)
				c.broadcastFor(20*time.Second + 3*media.PartTarget)
				c.killArchivers()
				origin.kill()
				time.Sleep(time.Minute)
				c.loseTimeline()
				origin.start(1 << 30)
				if c.broadcastFor(delay); endsEarlier {
					c.endBroadcast()
					time.Sleep(2 * partlog.RecordRetention)
					c.update(func() { c.isAbsent = true })
					origin.kill()
					time.Sleep(time.Hour)
					origin.start(1 << 30)
				}
				if c.startNodes(c.nodes...); !endsEarlier {
					c.broadcastFor(10 * time.Second)
					c.endBroadcast()
				}
				time.Sleep(time.Minute)
				c.requireCompleteRecording()
				require.Zero(t, origin.countChunks())
				for _, node := range c.nodes {
					require.Zero(t, testutil.ToFloat64(node.archiver.metrics.missingSegmentCount), "a gap was marked for a time")
				}
			})
		}
	}
}

func TestOriginFillsTheGapOfAnInterruptedRecordingWhenItReturns(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.killArchivers()
		c.broadcastFor(time.Minute)
		c.endBroadcast()
		time.Sleep(2 * partlog.RecordRetention)
		c.update(func() { c.isAbsent = true })
		origin.kill()
		c.startNodes(c.nodes...)
		time.Sleep(time.Hour)
		require.Equal(t, archive.EndInterrupted, c.readRecording().EndReason)
		origin.start(1 << 30)
		time.Sleep(time.Minute)
		c.requireCompleteRecording()
	})
}

func TestOriginKeepsWhatFullArchiversDrop(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		c.spoolLimit = 30 << 10
		origin.start(1 << 30)
		c.startNodes(c.nodes...)
		c.fault.Store(int32(storeRefuses))
		c.broadcastFor(3 * time.Minute)
		require.NotZero(t, testutil.ToFloat64(c.nodes[0].archiver.metrics.droppedSegmentCount))
		c.fault.Store(int32(storeWorks))
		c.broadcastFor(time.Minute)
		c.endBroadcast()
		time.Sleep(3 * time.Minute)
		c.requireCompleteRecording()
	})
}

func TestOriginSpoolStaysWithinItsLimit(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		const limit = 100 << 10
		origin.start(limit)
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.killArchivers()
		c.broadcastFor(5 * time.Minute)
		require.InDelta(t, limit*3/4, origin.spool.spool.mediaSize.Load(), limit/4)
		require.NotZero(t, testutil.ToFloat64(origin.spool.droppedSegmentCount))
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.endBroadcast()
		time.Sleep(time.Minute)
		require.NotEmpty(t, c.listMissingSequences())
		require.Zero(t, origin.countChunks())
	})
}

func TestOriginSpoolOmitsTheRecordsOfADeletedChannel(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		const firstSequence = 104
		require.NoError(t, origin.files.Put(t.Context(), markerKey))
		origin.firstSequence = firstSequence
		origin.start(1 << 30)
		c.broadcastFor(20 * time.Second)
		entry, _ := origin.spool.readOldestChunk(t.Context(), nil, testID.ChannelID)
		require.EqualValues(t, firstSequence, entry.segments[0].Sequence)
	})
}
