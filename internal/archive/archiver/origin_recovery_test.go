package archiver

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/media"
	"vaselka/internal/partlog/replication"
)

// restartWithTail starts a process whose disk has records, of which the last does not show its commit. It returns the count of reads.
func (o *testOrigin) restartWithTail(records []*media.Record) (readCount *int) {
	readCount = new(int)
	tail := replication.StoredTail{Channel: channelName, CommittedCount: records[len(records)-1].Index, ReadRecord: func(index uint64) (*media.Record, error) {
		*readCount++
		return records[index-records[0].Index], nil
	}}
	for _, record := range records {
		tail.Records = append(tail.Records, &media.Record{Header: record.Header})
	}
	tail.Records[0].ChannelID = testID.ChannelID
	o.tails = []replication.StoredTail{tail}
	o.startProcess(o.files, 1<<30)
	return readCount
}

func TestRegionThatReturnsAfterTheEndFillsTheRecording(t *testing.T) {
	for _, isEnded := range []bool{false, true} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			origin.start(1 << 30)
			c.startNodes(c.nodes...)
			c.broadcastFor(20*time.Second + 2*media.PartTarget)
			c.killArchivers()
			origin.kill()
			lost := c.records
			c.update(func() { c.records = nil })
			if c.loseTimeline(); isEnded {
				c.previousEnd, c.onPublish = media.TimelineEnd{}, nil
				c.endBroadcast()
			}
			c.startNodes(c.nodes...)
			time.Sleep(30 * time.Second)
			c.releaseChannel()
			time.Sleep(5 * time.Minute)
			require.True(t, c.readRecording().IsEnded)
			require.Positive(t, c.readRecording().MissingSegmentCount)
			require.Less(t, c.readRecording().SumUsage().Duration, time.Duration(len(lost))*media.PartTarget)

			origin.restartWithTail(lost[55:])
			time.Sleep(5 * time.Minute)
			require.True(t, c.readRecording().IsEnded)
			require.Equal(t, time.Duration(len(lost))*media.PartTarget, c.readRecording().SumUsage().Duration)
			require.Zero(t, origin.countChunks())
		})
	}
}

func TestRestartedOriginReadsNothingThatArchiversReport(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(20*time.Second + 2*media.PartTarget)
		origin.kill()
		stored := c.records[55:]
		c.broadcastFor(2 * time.Second)
		readCount := origin.restartWithTail(stored)
		c.broadcastFor(30 * time.Second)
		require.Zero(t, *readCount)
	})
}

func TestRecordsThatATakeoverHasDiscardedAreNotRecorded(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.start(1 << 30)
		c.startNodes(c.nodes...)
		c.broadcastFor(20*time.Second + 2*media.PartTarget)
		origin.kill()
		discarded := *c.records[len(c.records)-1]
		discarded.Index, discarded.Part = discarded.Index+1, discarded.Part+1
		stored := slices.Concat(c.records[55:], []*media.Record{&discarded})
		c.endBroadcast()
		time.Sleep(30 * time.Second)
		c.releaseChannel()
		time.Sleep(time.Minute)
		origin.restartWithTail(stored)
		time.Sleep(5 * time.Minute)
		c.requireNoMissingSegment()
		require.Equal(t, archive.EndRequested, c.readRecording().EndReason)
	})
}
