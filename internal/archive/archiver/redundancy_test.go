package archiver

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive/archivetest"
	"vaselka/internal/partlog"
)

// runClusterWithPeer starts a second origin, which writes no channel.
func runClusterWithPeer(t *testing.T, test func(c *testCluster, origin, peer *testOrigin)) {
	runClusterWithOrigins(t, []string{originName, "peer"}, func(c *testCluster, origins []*testOrigin) {
		origins[1].startProcess(origins[1].files, 1<<30)
		test(c, origins[0], origins[1])
	})
}

func (c *testCluster) finishAndRequireNoMissingSegment() {
	c.broadcastFor(20 * time.Second)
	c.endBroadcast()
	time.Sleep(5 * time.Minute)
	c.requireNoMissingSegment()
}

func TestArchiversFetchWhatAnOriginHasNotWrittenYet(t *testing.T) {
	for absence := time.Second; absence < 12*time.Second; absence += time.Second {
		runClusterWithPeer(t, func(c *testCluster, origin, _ *testOrigin) {
			c.subscriptionDelay = 1200 * time.Millisecond
			origin.broadcastWithoutArchivers(1, absence)
			c.startNodes(c.nodes...)
			c.finishAndRequireNoMissingSegment()
		})
	}
}

func TestLossOfAnOriginDuringAPacedCatchUpCausesNoGap(t *testing.T) {
	for _, lossDelay := range []time.Duration{time.Second, 6 * time.Second, 12 * time.Second, 30 * time.Second} {
		runClusterWithPeer(t, func(c *testCluster, origin, peer *testOrigin) {
			c.subscriptionDelay = 10 * time.Second
			origin.broadcastWithoutArchivers(1<<30, 5*time.Minute)
			origin.spool.ObserveQueueDelay(partlog.SaturatedDelay)
			c.startNodes(c.nodes...)
			c.broadcastFor(lossDelay)
			require.Greater(t, origin.countChunks(), 20, "the catch-up must still run")
			origin.kill()
			peer.startWriter()
			c.finishAndRequireNoMissingSegment()
		})
	}
}

// Only the peer in the origin's zone has room, so no chunk gets a copy that survives the zone.
func TestChunksWithoutACopyInAnotherZoneAreNeitherSkippedNorPaced(t *testing.T) {
	runClusterWithOrigins(t, []string{originName, "same-zone", "other-zone"}, func(c *testCluster, origins []*testOrigin) {
		origin, sameZonePeer, successor := origins[0], origins[1], origins[2]
		successor.zone = "other"
		sameZonePeer.startProcess(sameZonePeer.files, 1<<30)
		successor.startProcess(successor.files, 1)
		origin.broadcastWithoutArchivers(1<<30, 5*time.Minute)
		require.NotZero(t, sameZonePeer.countChunks())
		require.Empty(t, origin.spool.applyReport(nil, spoolMessage{}).channels)
		origin.spool.ObserveQueueDelay(partlog.SaturatedDelay)
		sameZonePeer.kill()
		c.startNodes(c.nodes...)
		c.broadcastFor(3 * time.Second)
		origin.kill()
		successor.startWriter()
		c.finishAndRequireNoMissingSegment()
	})
}

func TestCopiesReturnToAnotherZoneAfterItsOutage(t *testing.T) {
	runClusterWithOrigins(t, []string{originName, "same-zone", "other-zone"}, func(c *testCluster, origins []*testOrigin) {
		origin, sameZonePeer, otherZonePeer := origins[0], origins[1], origins[2]
		otherZonePeer.zone = "other"
		sameZonePeer.startProcess(sameZonePeer.files, 1<<30)
		otherZonePeer.startProcess(otherZonePeer.files, 1<<30)
		otherZonePeer.isDraining.Store(true) // It refuses copies.
		origin.broadcastWithoutArchivers(1<<30, 30*time.Second)
		otherZonePeer.isDraining.Store(false)
		c.broadcastFor(30 * time.Second)
		require.GreaterOrEqual(t, otherZonePeer.countChunks(), 9)
	})
}

func TestLossOfTheArchiverThatHasCollectedAChunkCausesNoGap(t *testing.T) {
	runClusterWithPeer(t, func(c *testCluster, origin, _ *testOrigin) {
		origin.broadcastWithoutArchivers(1<<30, time.Minute)
		c.fault.Store(int32(storeRefuses))
		c.startNodes(c.nodes...)
		c.broadcastFor(30 * time.Second)
		c.nodes[0].kill()
		c.nodes[0].spool = archivetest.NewMemoryStore()
		c.fault.Store(int32(storeWorks))
		c.finishAndRequireNoMissingSegment()
		require.Zero(t, origin.countChunks())
	})
}

// fillSpoolsTo restarts the origins with a limit of which their chunks take usedPercent.
func fillSpoolsTo(usedPercent int64, origins ...*testOrigin) (limit int64) {
	limit = origins[0].spool.spool.mediaSize.Load() * 100 / usedPercent
	for _, restarted := range slices.Backward(origins) {
		restarted.kill()
		synctest.Wait() // A write that the process has started would leave a file unknown to the next.
		restarted.startProcess(restarted.files, limit)
	}
	origins[0].startWriter()
	return limit
}

func (c *testCluster) destroyArchiver(node *testNode) {
	node.kill()
	node.spool = archivetest.NewMemoryStore()
}

func TestLossOfAnArchiverCausesNoGapIfOriginsSpoolsAreOverHalfFull(t *testing.T) {
	for _, usedPercent := range []int64{55, 66, 90} {
		runClusterWithPeer(t, func(c *testCluster, origin, peer *testOrigin) {
			origin.broadcastWithoutArchivers(1<<30, time.Minute)
			fillSpoolsTo(usedPercent, origin, peer)
			c.fault.Store(int32(storeRefuses))
			c.startNodes(c.nodes...)
			c.broadcastFor(30 * time.Second)
			c.destroyArchiver(c.nodes[0])
			c.fault.Store(int32(storeWorks))
			c.finishAndRequireNoMissingSegment()
			require.Zero(t, origin.countChunks()+peer.countChunks())
			require.Zero(t, origin.spool.retainedSize.Load())
			require.Empty(t, origin.spool.collected)
		})
	}
}

func TestCollectedChunksYieldTheirSpaceToRecordsThatNoArchiverHas(t *testing.T) {
	for _, areArchiversKilled := range []bool{false, true} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			origin.broadcastWithoutArchivers(1<<30, 2*time.Minute)
			limit := fillSpoolsTo(90, origin)
			c.fault.Store(int32(storeRefuses))
			c.startNodes(c.nodes...)
			c.broadcastFor(30 * time.Second)
			for _, node := range c.nodes {
				if node.hasDiskFault.Store(!areArchiversKilled); areArchiversKilled {
					node.kill()
				}
			}
			c.broadcastFor(100 * time.Second)
			require.LessOrEqual(t, origin.spool.spool.mediaSize.Load(), limit)
			for _, node := range c.nodes {
				if node.hasDiskFault.Store(false); areArchiversKilled {
					c.startNodes(node)
				}
			}
			c.fault.Store(int32(storeWorks))
			c.finishAndRequireNoMissingSegment()
		})
	}
}

func TestDrainingOriginPassesCollectedChunksOn(t *testing.T) {
	runClusterWithOrigins(t, []string{originName, "peer"}, func(c *testCluster, origins []*testOrigin) {
		origin, successor := origins[0], origins[1]
		origin.broadcastWithoutArchivers(1<<30, time.Minute)
		c.fault.Store(int32(storeRefuses))
		c.startNodes(c.nodes...)
		c.broadcastFor(30 * time.Second)
		successor.startProcess(successor.files, 1<<30)
		origin.isDraining.Store(true)
		origin.stopWriter()
		successor.startWriter()
		c.broadcastFor(5 * time.Second)
		origin.drain()
		origin.kill()
		c.broadcastFor(10 * time.Second)
		c.destroyArchiver(c.nodes[0])
		c.fault.Store(int32(storeWorks))
		c.finishAndRequireNoMissingSegment()
	})
}

func TestCollectedChunksYieldTheirSpaceAfterARestartOfTheOrigin(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.broadcastWithoutArchivers(1<<30, 2*time.Minute)
		c.fault.Store(int32(storeRefuses))
		c.startNodes(c.nodes...)
		c.broadcastFor(time.Minute)
		c.killArchivers()
		fillSpoolsTo(90, origin)
		c.broadcastFor(100 * time.Second)
		c.fault.Store(int32(storeWorks))
		c.startNodes(c.nodes...)
		c.finishAndRequireNoMissingSegment()
	})
}

func TestCollectedChunksOfADrainedOriginYieldTheirSpaceAtItsPeer(t *testing.T) {
	runClusterWithOrigins(t, []string{originName, "peer"}, func(c *testCluster, origins []*testOrigin) {
		origin, successor := origins[0], origins[1]
		origin.broadcastWithoutArchivers(1<<30, 2*time.Minute)
		c.fault.Store(int32(storeRefuses))
		c.startNodes(c.nodes...)
		c.broadcastFor(time.Minute)
		c.killArchivers()
		successor.startProcess(successor.files, origin.spool.spool.mediaSize.Load())
		successor.spool.writeMarker(t.Context())
		origin.isDraining.Store(true)
		origin.stopWriter()
		successor.startWriter()
		origin.drain()
		origin.kill()
		require.Greater(t, successor.countChunks(), 15)
		c.broadcastFor(80 * time.Second)
		c.fault.Store(int32(storeWorks))
		c.startNodes(c.nodes...)
		c.finishAndRequireNoMissingSegment()
	})
}

func TestArchiverSpoolsAChunkOnceThatOriginsOfferRepeatedly(t *testing.T) {
	runClusterWithPeer(t, func(c *testCluster, origin, peer *testOrigin) {
		origin.broadcastWithoutArchivers(1<<30, time.Minute)
		c.endBroadcast()
		time.Sleep(time.Minute)
		chunkCount := origin.countChunks()
		c.fault.Store(int32(storeRefuses))
		for range 3 {
			c.startNodes(c.nodes[0])
			time.Sleep(time.Minute)
			count, _ := c.nodes[0].spool.MeasureObjects(spoolPrefix)
			require.InDelta(t, chunkCount, count, 6, "only the 18 s of the live window can be cut into other chunks")
			c.nodes[0].kill()
			fillSpoolsTo(10, origin, peer)
		}
		c.fault.Store(int32(storeWorks))
		c.startNodes(c.nodes[0])
		time.Sleep(5 * time.Minute)
		c.requireNoMissingSegment()
		require.Zero(t, origin.countChunks()+peer.countChunks())
	})
}

func TestDamagedFileOfACollectedChunkIsCollectedAgain(t *testing.T) {
	runClusterWithPeer(t, func(c *testCluster, origin, _ *testOrigin) {
		origin.broadcastWithoutArchivers(1<<30, time.Minute)
		c.fault.Store(int32(storeRefuses))
		c.startNodes(c.nodes...)
		c.broadcastFor(30 * time.Second)
		for entry, err := range c.nodes[0].spool.List(t.Context(), spoolPrefix, "") {
			require.NoError(t, err)
			archivetest.DamageObject(t, c.nodes[0].spool, entry.Key)
		}
		c.fault.Store(int32(storeWorks))
		c.finishAndRequireNoMissingSegment()
	})
}

func TestKnownIssueNewWriterSpoolsWhatAbsentArchiversHave(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(time.Minute)
		c.endBroadcast()
		time.Sleep(10 * time.Second)
		c.requireNoMissingSegment()
		require.Zero(t, origin.countChunks())
		c.killArchivers()
		origin.kill()
		origin.start(1 << 30)
		time.Sleep(time.Minute)
		require.NotZero(t, origin.countChunks())
		require.False(t, origin.spool.evictChunk(t.Context()))
	})
	if !t.Failed() {
		t.Skip("expected failure of LOSS-609: uploaded records take space in the spool, and cannot be evicted")
	}
}
