package archiver

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestSegmentBeforeAnUnpredictedKeyframeIsNotReplaceable(t *testing.T) {
	for _, hasArchivers := range []bool{true, false} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			origin.start(1 << 30)
			c.startNodes(c.nodes...)
			c.broadcastFor(3 * time.Second)
			if !hasArchivers {
				c.killArchivers()
			}
			// An unpredicted keyframe starts each next segment, so no record has EndsSegment.
			for range 5 * 8 {
				record := c.log.AppendParts(1)
				record.EndsSegment = false
				c.publishRecord(record)
				time.Sleep(media.PartTarget)
			}
			c.broadcastFor(2 * time.Second)
			c.endBroadcast()
			if time.Sleep(time.Minute); !hasArchivers {
				c.startNodes(c.nodes...)
				time.Sleep(time.Minute)
			}
			c.requireCompleteRecording()
			for segment, err := range c.readRecording().Segments(t.Context(), 0, math.MaxUint64) {
				require.NoError(t, err)
				require.False(t, segment.IsReplaceable, "sequence number %d, hasArchivers %v", segment.Sequence, hasArchivers)
			}
		})
	}
}

func TestLastSegmentOfALostTimelineIsReplaceable(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.broadcastFor(3*time.Second + 2*media.PartTarget)
		cutSequence := c.records[len(c.records)-1].Sequence
		c.loseTimeline()
		c.broadcastFor(10 * time.Second)
		c.endBroadcast()
		time.Sleep(time.Minute)
		var replaceable []uint64
		for segment, err := range c.readRecording().Segments(t.Context(), 0, math.MaxUint64) {
			require.NoError(t, err)
			if segment.IsReplaceable {
				replaceable = append(replaceable, segment.Sequence)
			}
		}
		require.Equal(t, []uint64{cutSequence}, replaceable)
	})
}
