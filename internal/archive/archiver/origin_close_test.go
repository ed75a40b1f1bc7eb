package archiver

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// exit stops the process and its writer as a node does, and returns what Close has logged.
func (o *testOrigin) exit() string {
	o.kill()
	o.stopWriter()
	synctest.Wait()
	var log strings.Builder
	o.spool.spool.logger = slog.New(slog.NewTextHandler(&log, nil))
	o.spool.Close(o.t.Context())
	return log.String()
}

func (o *testOrigin) drain() {
	o.isDraining.Store(true)
	o.spool.Drain(o.t.Context())
}

func TestWriterThatOutlastsItsDrainReportsItsWholeSpool(t *testing.T) {
	for _, absence := range []time.Duration{time.Second, 4 * time.Second, 12 * time.Second} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			origin.start(1 << 30)
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			c.killArchivers()
			c.broadcastFor(absence)
			origin.drain()
			log := origin.exit()
			require.Positive(t, origin.countChunks())
			require.Contains(t, log, fmt.Sprintf("spool_bytes=%d\n", origin.spool.spool.getSize()))
		})
	}
}

func TestWriterThatOutlastsItsDrainGivesItsLastRecordsToAPeer(t *testing.T) {
	for _, absence := range []time.Duration{time.Second, 4 * time.Second, 12 * time.Second} {
		runClusterWithOrigins(t, []string{originName, "peer"}, func(c *testCluster, origins []*testOrigin) {
			origins[1].startProcess(origins[1].files, 1<<30)
			origins[0].start(1 << 30)
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			c.killArchivers()
			c.broadcastFor(absence)
			origins[0].drain()
			require.Empty(t, origins[0].exit())
			c.releaseChannel()
			c.startNodes(c.nodes...)
			time.Sleep(30 * time.Second)
			require.Equal(t, 10*time.Second+absence, c.readRecording().SumUsage().Duration)
		})
	}
}

func TestOriginThatExitsBeforeADrainReportsTheSpoolOfAnEarlierProcess(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.killArchivers()
		c.broadcastFor(20 * time.Second)
		origin.kill()
		origin.startProcess(origin.files, 1<<30)
		require.Contains(t, origin.exit(), "spool_bytes")
	})
}

func TestOriginWhoseRecordsAreArchivedExitsWithoutAnError(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.endBroadcast()
		origin.stopWriter()
		origin.drain()
		require.Empty(t, origin.exit())
	})
}
