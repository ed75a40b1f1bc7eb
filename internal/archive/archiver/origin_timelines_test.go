package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/partlog"
)

type backfillCounter struct {
	discardingSink
	recordCount int
}

func (c *backfillCounter) Backfill(_ string, records []*media.Record) { c.recordCount += len(records) }

// loadFirstTimeline starts a writer of the broadcast's timeline with timelineIndex, whose history has only the first one. It returns
// the number of that timeline's records that reach the fan-out tree.
func (o *testOrigin) loadFirstTimeline(timelineIndex media.TimelineID) (recordCount int) {
	sink, timeline := new(backfillCounter), testID.BroadcastID+timelineIndex
	o.spool.Sink, o.spool.Self.Region = sink, "eu"
	writer := partlog.WriterInfo{Channel: channelName, ChannelID: testID.ChannelID, Timeline: timeline, PreviousTimeline: timeline - 1}
	writer.Broadcast = partlog.Broadcast{ID: testID.BroadcastID}
	o.spool.StartChannel(writer)
	o.spool.Backfill(channelName, o.records)
	o.log, o.onPublish = mediatest.NewLog(timeline, 8000), func(record *media.Record) { o.spool.Publish(channelName, record) }
	return sink.recordCount
}

func TestWindowSkipsNoTimelineWhileAnArchiverOfTheFifthReleaseMayReturn(t *testing.T) {
	for _, testCase := range []struct {
		timelineIndex       media.TimelineID
		legacyReportAge     time.Duration
		expectedRecordCount int
	}{{2, time.Minute, 0}, {1, time.Minute, 15}, {2, legacyArchiverTimeout, 15}} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			origin.startProcess(origin.files, 1<<30)
			conn := c.dialer.Connect(*origin.address.Load(), serviceName, serviceOptions)
			_, _, err := sendRequest(conn, typeReport, spoolMessage{})
			require.NoError(t, err)
			conn.Close()
			c.startNodes(c.nodes...)
			time.Sleep(testCase.legacyReportAge)
			c.broadcastFor(3 * time.Second)
			require.Equal(t, testCase.expectedRecordCount, origin.loadFirstTimeline(testCase.timelineIndex))
		})
	}
}

// An archiver of the fifth release marks no gap before a segment whose PreviousSequence is the recording's last.
func TestSpooledSegmentNamesNoPredecessorAcrossASkippedTimeline(t *testing.T) {
	for timelineIndex, expectedSequence := range map[media.TimelineID]uint64{1: 102, 2: 0} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			origin.startProcess(origin.files, 1<<30)
			origin.spool.writeMarker(t.Context())
			c.broadcastFor(3 * time.Second)
			origin.loadFirstTimeline(timelineIndex)
			c.broadcastFor(15 * time.Second)
			origin.spool.mutex.Lock()
			defer origin.spool.mutex.Unlock()
			previousSequences := map[uint64]uint64{}
			for _, entry := range origin.spool.queues[testID.ChannelID].entries {
				for _, segment := range entry.segments {
					previousSequences[segment.Sequence] = segment.PreviousSequence
				}
			}
			require.Subset(t, previousSequences, map[uint64]uint64{102: 101, 8000: expectedSequence})
		})
	}
}

// The fifth release takes a window's previous record for the predecessor, and reserves no number for a gap if the recording ends with that.
func TestKnownIssueReturningArchiverOfTheFifthReleaseGetsAWindowThatSkipsATimeline(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		origin.startProcess(origin.files, 1<<30)
		origin.spool.applyReport(nil, spoolMessage{})
		c.startNodes(c.nodes...)
		time.Sleep(legacyArchiverTimeout)
		c.broadcastFor(3 * time.Second)
		servedCount := origin.loadFirstTimeline(2)
		origin.spool.applyReport(nil, spoolMessage{})
		require.Equal(t, 15, servedCount)
	})
	if !t.Failed() {
		t.Skip("expected failure of LOSS-611: the window of the returning archiver has the first and the third timeline as neighbours")
	}
}
