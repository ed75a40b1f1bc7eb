package archiver

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
)

// The fifth release selects the rungs by each node's own settings, so two spools can have a segment with different rungs.
func TestCopyWithMoreRungsIsNoDuplicate(t *testing.T) {
	for _, holderName := range []string{"archiver", "peer"} {
		for _, hasMoreRungs := range []bool{false, true} {
			runClusterWithOrigins(t, []string{originName, "peer"}, func(c *testCluster, origins []*testOrigin) {
				c.broadcastFor(10 * time.Second)
				c.endBroadcast()
				c.releaseChannel()
				var complete, partial []takenSegment
				for _, source := range archivetest.SplitIntoSegments(c.records) {
					source.Usage = measureUsage(source.Records, Audience{ViewerCount: testViewerCount})
					complete = append(complete, takenSegment{id: testID, SourceSegment: source})
					source.Records = slices.Clone(source.Records)
					partial = append(partial, takenSegment{id: testID, SourceSegment: source})
					partial[len(partial)-1].keepRecordedRungs(1)
				}
				held, offered := partial, complete
				if hasMoreRungs {
					held, offered = complete, partial
				}
				if holderName == "peer" {
					c.writeChunks(origins[1].files, held)
					origins[1].startProcess(origins[1].files, 1<<30)
				} else {
					c.writeChunks(c.nodes[0].spool, held)
				}
				c.writeChunks(origins[0].files, offered)
				origins[0].startProcess(origins[0].files, 1<<30)
				if holderName == "peer" {
					origins[0].drain()
					origins[0].kill()
					synctest.Wait()
				}
				c.fault.Store(int32(storeRefuses))
				c.startNodes(c.nodes[0])
				time.Sleep(time.Minute)
				c.fault.Store(int32(storeWorks))
				time.Sleep(time.Minute)
				c.requireNoMissingSegment()
			})
		}
	}
}

// writeChunks adds a file for each segment to the spool of a node that has not started.
func (c *testCluster) writeChunks(files archivetest.MemoryStore, segments []takenSegment) {
	written := spool{files: files, measureLimit: func(int64) int64 { return 1 << 30 }, measureFreeSize: func() int64 { return 0 }}
	for _, segment := range segments {
		_, err := written.writeChunk(c.t.Context(), &chunk{testID.BroadcastID, archive.Batch{Channel: c.channel, Segments: []archive.SourceSegment{segment.SourceSegment}}})
		require.NoError(c.t, err)
	}
}
