package archiver

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestCaptionsAreNotRecordedWhileTheChannelIsHistoryOnly(t *testing.T) {
	for _, settings := range [][]bool{{true, false}, {false, true, false}} {
		runCluster(t, 1, func(c *testCluster) {
			c.channel.Settings.IsHistoryOnly = settings[0]
			c.startNodes(c.nodes...)
			var expectedIDs, recordedIDs []uint64
			for index, isHistoryOnly := range settings {
				c.update(func() { c.channel.Settings.IsHistoryOnly = isHistoryOnly })
				c.broadcastFor(3 * time.Second)
				record := c.log.AppendParts(1)
				record.Captions = []media.Caption{{ID: uint64(index), Text: "Linen", HasStarted: true}}
				c.publishRecord(record)
				c.broadcastFor(3 * time.Second)
				if !isHistoryOnly {
					expectedIDs = append(expectedIDs, uint64(index))
				}
			}
			c.endBroadcast()
			time.Sleep(time.Second)
			for segment, err := range c.readRecording().Segments(t.Context(), 0, math.MaxUint64) {
				require.NoError(t, err)
				for _, caption := range segment.Captions {
					recordedIDs = append(recordedIDs, caption.ID)
				}
			}
			require.Equal(t, expectedIDs, recordedIDs, "history_only is %v in turn", settings)
		})
	}
}
