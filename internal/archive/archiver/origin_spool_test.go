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
	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

// testOrigin is the writer of a testCluster's channel. It implements fanout.Source.
type testOrigin struct {
	*testCluster
	files archivetest.MemoryStore
	spool *OriginSpool
	stop  context.CancelFunc
	// address is nil while the origin is stopped.
	address       atomic.Pointer[string]
	view          atomic.Pointer[fanout.View]
	firstSequence atomic.Uint64
}

func runClusterWithOrigin(t *testing.T, test func(c *testCluster, origin *testOrigin)) {
	runCluster(t, 2, func(c *testCluster) {
		origin := &testOrigin{testCluster: c, files: archivetest.NewMemoryStore(), stop: func() {}}
		c.dialer = memnet.NewDialer(pkitest.NewNodeConfig(c.t))
		c.listOrigins = func() []topology.Node {
			if address := origin.address.Load(); address != nil {
				return []topology.Node{{Name: originName, PeerAddress: *address}}
			}
			return nil
		}
		defer origin.kill()
		test(c, origin)
	})
}

func (o *testOrigin) start(limit int64) {
	ctx, stop := context.WithCancel(o.t.Context())
	spool, err := NewOriginSpool(ctx, OriginSpoolConfig{
		Files: o.files, MeasureLimit: func(int64) int64 { return limit }, Source: o, ListChannels: o.listChannels,
		Watch: func(name string, onChange func(fanout.View)) func() {
			return o.watchChannel(name, func(view fanout.View) {
				o.view.Store(&view)
				onChange(fanout.View{Window: view.Window})
			})
		},
		FindChannel: func(string) archive.Channel { return o.getChannel() },
		GetAudience: func(string) Audience { return Audience{ViewerCount: testViewerCount} }, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(o.t, err)
	server, listener := wire.NewServer(o.dialer.TLSConfig, spool.Logger), memnet.Listen(o.t)
	spool.RegisterServices(server)
	o.spool, o.stop = spool, stop
	o.address.Store(new(listener.Addr().String()))
	o.tasks.Go(func() { server.Serve(ctx, listener) })
	o.tasks.Go(func() { spool.Run(ctx) })
}

func (o *testOrigin) kill() {
	o.stop()
	o.address.Store(nil)
}

func (o *testOrigin) Confirm(names []string, reply func(string, partlog.Confirmation)) {
	reply(names[0], partlog.Confirmation{ChannelID: testID.ChannelID, ChannelFirstSequence: o.firstSequence.Load()})
}

func (*testOrigin) ObserveViewerCounts([]string, []int) {}

func (o *testOrigin) RequestPayload(_ string, header *media.Header) {
	o.view.Load().FetchPayload(media.AllRungs, header.Position)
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
		origin.firstSequence.Store(firstSequence)
		origin.start(1 << 30)
		c.broadcastFor(20 * time.Second)
		entry, _ := origin.spool.readOldestChunk(t.Context(), testID.ChannelID)
		require.EqualValues(t, firstSequence, entry.segments[0].Sequence)
	})
}
