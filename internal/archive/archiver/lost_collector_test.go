package archiver

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// spoolCollectedChunks fills the origin's spool with three minutes that the archivers collect during an outage of the store.
func (o *testOrigin) spoolCollectedChunks() {
	o.broadcastWithoutArchivers(1<<30, 3*time.Minute)
	o.fault.Store(int32(storeRefuses))
	o.startNodes(o.nodes...)
	o.broadcastFor(time.Minute)
}

func TestOriginEvictsWhatTheSuccessorOfALostArchiverHasCollected(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			origin.spoolCollectedChunks()
			fillSpoolsTo(99, origin)
			c.broadcastFor(time.Minute)
			c.nodes[1].kill()
			c.destroyArchiver(c.nodes[0])
			c.update(func() { c.spoolLimit = origin.spool.spool.getLimit() }) // The successor collects only half of that.
			c.startNodes(c.nodes[0])
			c.broadcastFor(10 * time.Second)
			c.nodes[0].kill()
			if c.broadcastFor(2 * time.Second); isRestarted {
				fillSpoolsTo(99, origin)
			}
			c.broadcastFor(30 * time.Second)
			c.update(func() { c.spoolLimit = 1 << 30 })
			c.fault.Store(int32(storeWorks))
			c.startNodes(c.nodes...)
			c.finishAndRequireNoMissingSegment()
		})
	}
}

func TestOriginThatExitsReportsChunksWhoseArchiverMayBeLost(t *testing.T) {
	for _, isArchiverLost := range []bool{false, true} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			origin.spoolCollectedChunks()
			c.endBroadcast()
			if time.Sleep(10 * time.Second); isArchiverLost {
				c.destroyArchiver(c.nodes[0])
				c.nodes[1].kill()
			}
			origin.stopWriter()
			origin.drain()
			require.Equal(t, isArchiverLost, strings.Contains(origin.exit(), "keep this node's data directory"))
			require.Positive(t, origin.countChunks())
		})
	}
}
