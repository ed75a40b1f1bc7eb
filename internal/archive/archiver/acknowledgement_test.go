package archiver

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/media"
)

const drainTimeout = 20 * time.Second

func (c *testCluster) requireNoMissingSegment() {
	c.requireCompleteRecording()
	require.Zero(c.t, c.readRecording().MissingSegmentCount)
}

func (c *testCluster) releaseChannel() { c.update(func() { c.isAbsent = true }) }

func TestOriginKeepsAChannelThatIsDeletedWhileArchiversAreAway(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.killArchivers()
		c.broadcastFor(4 * time.Second)
		c.update(func() { c.channel = archive.Channel{} })
		c.endBroadcast()
		time.Sleep(time.Second)
		origin.stopWriter()
		c.releaseChannel()
		time.Sleep(time.Second)
		c.startNodes(c.nodes...)
		time.Sleep(30 * time.Second)
		c.requireNoMissingSegment()
	})
}

func TestWritersThatChangeOftenWhileArchiversAreAwayLoseNothing(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		runClusterWithOrigins(t, []string{originName, "successor"}, func(c *testCluster, origins []*testOrigin) {
			origins[1].startProcess(origins[1].files, 1<<30)
			origins[0].start(1 << 30)
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			c.killArchivers()
			for index := range 15 {
				writer, successor := origins[index%2], origins[(index+1)%2]
				if c.broadcastFor(4*time.Second + 2*media.PartTarget); isKilled {
					writer.kill()
					writer.startProcess(writer.files, 1<<30)
				} else {
					writer.stopWriter()
				}
				successor.startWriter()
			}
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			c.endBroadcast()
			time.Sleep(2 * time.Minute)
			c.requireNoMissingSegment()
		})
	}
}

func TestNewOriginRecordsWhileArchiversAreAwayAndItsSpoolOutlastsItsDisk(t *testing.T) {
	runClusterWithOrigins(t, []string{originName, "new"}, func(c *testCluster, origins []*testOrigin) {
		origins[0].start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.killArchivers()
		c.broadcastFor(time.Second)
		origins[1].startProcess(origins[1].files, 1<<30)
		c.broadcastFor(2 * time.Second)
		origins[0].stopWriter()
		origins[1].startWriter()
		c.broadcastFor(time.Minute)
		c.endBroadcast()
		origins[1].stopWriter()
		origins[1].spool.Drain(c.t.Context())
		origins[1].kill()
		c.releaseChannel()
		c.startNodes(c.nodes...)
		time.Sleep(2 * time.Minute)
		c.requireNoMissingSegment()
	})
}

func TestOriginsThatAreReplacedOneByOnePassTheirSpoolsOn(t *testing.T) {
	runClusterWithOrigins(t, []string{originName, "second", "third"}, func(c *testCluster, origins []*testOrigin) {
		origins[0].start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.killArchivers()
		c.broadcastFor(30 * time.Second)
		c.endBroadcast()
		origins[0].stopWriter()
		c.releaseChannel()
		time.Sleep(30 * time.Second)
		for index, successor := range origins[1:] {
			successor.startProcess(successor.files, 1<<30)
			origins[index].spool.Drain(c.t.Context())
			origins[index].kill()
		}
		c.startNodes(c.nodes...)
		time.Sleep(2 * time.Minute)
		c.requireNoMissingSegment()
	})
}

func TestArchiverWithOutdatedSettingsRecordsTheWritersRungs(t *testing.T) {
	for _, isHistoryOnly := range []bool{false, true} {
		runCluster(t, 1, func(c *testCluster) {
			c.channel.Settings.IsHistoryOnly = !isHistoryOnly
			outdated := c.getChannel()
			c.cachedChannel = &outdated
			c.channel.Settings.IsHistoryOnly = isHistoryOnly
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			c.endBroadcast()
			if time.Sleep(5 * time.Second); isHistoryOnly {
				require.False(t, c.readRecording().HasMedia())
			} else {
				c.requireNoMissingSegment()
			}
		})
	}
}

func TestOriginDrainEndsWithTheReportAndSpoolsNothing(t *testing.T) {
	runClusterWithOrigins(t, []string{"predecessor", originName}, func(c *testCluster, origins []*testOrigin) {
		origins[1].startProcess(origins[1].files, 1<<30)
		origins[0].start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(20*time.Second + 2*media.PartTarget)
		requestCount := origins[0].files.CountRequests() + origins[1].files.CountRequests()
		origins[0].stopWriter()
		origins[1].startWriter()
		var isDrained atomic.Bool
		c.tasks.Go(func() {
			origins[0].spool.Drain(c.t.Context())
			origins[0].spool.Flush(c.t.Context())
			isDrained.Store(true)
		})
		c.broadcastFor(media.PartTarget)
		require.False(t, isDrained.Load())
		c.broadcastFor(5 * time.Second)
		require.True(t, isDrained.Load())
		c.broadcastFor(10 * time.Second)
		require.Equal(t, requestCount, origins[0].files.CountRequests()+origins[1].files.CountRequests())
	})
}

func TestOriginSpoolsItsLastRecordsWhenItExitsWithoutArchivers(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.killArchivers()
		const partCount = 73
		c.broadcastFor(partCount*media.PartTarget - 10*time.Second)
		origin.spool.Drain(c.t.Context())
		origin.kill()
		origin.stopWriter()
		origin.spool.Flush(c.t.Context())
		c.releaseChannel()
		origin.startProcess(origin.files, 1<<30)
		c.startNodes(c.nodes...)
		time.Sleep(30 * time.Second)
		require.Equal(t, partCount*media.PartTarget, c.readRecording().SumUsage().Duration)
	})
}

// The origin outlives the start of the archivers' drains, as when all nodes get SIGTERM at once.
func TestDrainUploadsEveryPartOfADrainingOrigin(t *testing.T) {
	for extraPartCount := range 15 {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			origin.start(1 << 30)
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			origin.isDraining.Store(true)
			var drains sync.WaitGroup
			for _, node := range c.nodes {
				drains.Go(func() {
					ctx, cancel := context.WithTimeout(c.t.Context(), drainTimeout)
					defer cancel()
					node.archiver.Drain(ctx)
					node.kill()
				})
			}
			c.broadcastFor(time.Duration(3*extraPartCount) * media.PartTarget)
			origin.kill()
			drains.Wait()
			require.Equal(t, time.Duration(len(c.records))*media.PartTarget, c.readRecording().SumUsage().Duration)
		})
	}
}

func TestDrainOfALiveChannelUploadsOnlyWholeSegments(t *testing.T) {
	for extraPartCount := range 15 {
		runCluster(t, 1, func(c *testCluster) {
			c.startNodes(c.nodes...)
			c.broadcastFor(time.Duration(50+extraPartCount) * media.PartTarget)
			listedDuration := time.Duration(len(c.records)) * media.PartTarget
			c.tasks.Go(func() {
				c.nodes[0].archiver.Drain(c.t.Context())
				c.nodes[0].kill()
			})
			c.broadcastFor(5 * time.Second)
			duration := c.readRecording().SumUsage().Duration
			require.GreaterOrEqual(t, duration, listedDuration)
			require.Zero(t, duration%time.Second)
			count, _ := c.nodes[0].spool.MeasureObjects("")
			require.Zero(t, count)
		})
	}
}

func TestEndOfALostTimelineThatIsProvenLateMarksNoGap(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.broadcastFor(10*time.Second + 2*media.PartTarget)
		c.loseTimeline()
		previousEnd := c.previousEnd
		c.previousEnd = media.TimelineEnd{}
		c.broadcastFor(10 * time.Second)
		c.previousEnd = previousEnd
		c.broadcastFor(20 * time.Second)
		c.endBroadcast()
		time.Sleep(10 * time.Second)
		c.requireNoMissingSegment()
		for _, node := range c.nodes {
			require.Zero(t, testutil.ToFloat64(node.archiver.metrics.missingSegmentCount), "a gap was marked for a time")
		}
	})
}

func TestStandbyCollectsWhileThePrimarysDiskFails(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.killArchivers()
		c.broadcastFor(50 * time.Second)
		c.nodes[0].hasDiskFault.Store(true)
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.endBroadcast()
		time.Sleep(time.Minute)
		c.requireNoMissingSegment()
	})
}

// badSectorStore fails each read of the key in unreadableKey, unless that is nil.
type badSectorStore struct {
	objectstore.Store
	unreadableKey *atomic.Pointer[string]
}

func (s badSectorStore) OpenRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	if unreadable := s.unreadableKey.Load(); unreadable != nil && *unreadable == key {
		return nil, syscall.EIO
	}
	return s.Store.OpenRange(ctx, key, offset, size)
}

func TestUnreadableFileCostsOnlyItsSegmentsUntilItCanBeRead(t *testing.T) {
	for _, failsAtStart := range []bool{false, true} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			files := badSectorStore{origin.files, new(atomic.Pointer[string])}
			origin.startProcess(files, 1<<30)
			origin.startWriter()
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			c.killArchivers()
			c.broadcastFor(50 * time.Second)
			origin.spool.mutex.Lock()
			damaged := origin.spool.queues[testID.ChannelID].entries[2] // The recording can have the first.
			origin.spool.mutex.Unlock()
			if files.unreadableKey.Store(&damaged.key); failsAtStart {
				origin.kill()
				origin.startProcess(files, 1<<30)
				origin.startWriter()
			}
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			c.endBroadcast()
			time.Sleep(time.Minute)
			missing := c.listMissingSequences()
			require.NotEmpty(t, missing)
			require.LessOrEqual(t, len(missing), len(damaged.segments))
			files.unreadableKey.Store(nil)
			time.Sleep(2 * fileRetryInterval)
			c.requireNoMissingSegment()
		})
	}
}

func TestSpoolUsesSpaceThatIsFreedAfterItsStart(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.spoolLimit = 1
		c.startNodes(c.nodes...)
		c.update(func() { c.spoolLimit = 1 << 30 })
		c.fault.Store(int32(storeRefuses))
		c.broadcastFor(time.Minute)
		c.fault.Store(int32(storeWorks))
		c.endBroadcast()
		time.Sleep(time.Minute)
		c.requireNoMissingSegment()
	})
}

// reservedStore is a directory whose disk has only its reserve left.
type reservedStore struct{ objectstore.Store }

func (s reservedStore) Put(ctx context.Context, key string, content ...[]byte) error {
	if !objectstore.MayUseReserve(ctx) {
		return syscall.ENOSPC
	}
	return s.Store.Put(ctx, key, content...)
}

func TestHeadersUseTheReserveOfAFullDisk(t *testing.T) {
	full := &spool{
		files: reservedStore{archivetest.NewMemoryStore()}, logger: slog.New(slog.DiscardHandler),
		measureLimit: func(int64) int64 { return 1 << 20 }, measureFreeSize: func() int64 { return 1 << 30 },
	}
	full.headerSize.Store(2 * minHeaderReserve)
	entry, err := full.writeChunkOrHeaders(t.Context(), buildStoredChunk())
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NotNil(t, entry)
	read, err := full.readChunk(t.Context(), entry, make([]byte, entry.size))
	require.NoError(t, err)
	require.Equal(t, buildStoredChunk().withoutMedia(), read)
}

func TestSegmentsThatAreRecordedLateHaveTheAudienceOfTheirTime(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.killArchivers()
		c.broadcastFor(8 * time.Second)
		c.viewerCount.Store(0)
		c.broadcastFor(4 * time.Second)
		c.startNodes(c.nodes...)
		c.broadcastFor(5 * time.Second)
		c.endBroadcast()
		time.Sleep(10 * time.Second)
		require.InDelta(t, 18*testViewerCount, c.readRecording().SumUsage().ViewerSeconds, 0.001)
	})
}
