package archiver

import (
	"testing"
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
		require.Empty(t, origin.spool.applyReport(nil, nil).channels)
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

func TestKnownIssueLossOfAnArchiverLeavesGapsIfOriginsSpoolsAreHalfFull(t *testing.T) {
	runClusterWithPeer(t, func(c *testCluster, origin, peer *testOrigin) {
		origin.broadcastWithoutArchivers(1<<30, time.Minute)
		limit := origin.spool.spool.mediaSize.Load() * 3 / 2
		for _, restarted := range []*testOrigin{origin, peer} {
			restarted.kill()
			restarted.start(limit)
		}
		c.fault.Store(int32(storeRefuses))
		c.startNodes(c.nodes...)
		c.broadcastFor(30 * time.Second)
		c.nodes[0].kill()
		c.nodes[0].spool = archivetest.NewMemoryStore()
		c.fault.Store(int32(storeWorks))
		c.broadcastFor(20 * time.Second)
		c.endBroadcast()
		time.Sleep(5 * time.Minute)
		require.Positive(t, c.readRecording().MissingSegmentCount, "if no segment is missing, make this test assert that")
	})
	if !t.Failed() {
		t.Skip("expected failure of LOSS-609: only the lost archiver had the chunks that it collected")
	}
}

func TestOriginRetainsCollectedChunksOnlyInHalfOfItsSpool(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		const limit = 100 << 10
		origin.broadcastWithoutArchivers(limit, 5*time.Minute)
		c.fault.Store(int32(storeRefuses))
		c.startNodes(c.nodes...)
		c.broadcastFor(30 * time.Second)
		require.InDelta(t, limit*3/8, origin.spool.spool.mediaSize.Load(), limit/8)
	})
}
