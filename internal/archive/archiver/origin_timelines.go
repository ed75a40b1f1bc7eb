package archiver

import (
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// After two regions are lost in turn, a writer can load the timeline before the lost one, and nothing of that. An archiver of the fifth
// release would join the two that it sees without a gap. See journal/bugs/loss-611-second-region-loss-drops-listed-parts.md.

// legacyArchiverTimeout is how long after its last report an archiver of that release is expected to return.
const legacyArchiverTimeout = 10 * time.Minute

// listAdjacentTimelines returns the writer's timeline and the one before it, or nil if the broadcast has no earlier one.
func listAdjacentTimelines(writer partlog.WriterInfo) []media.TimelineID {
	if writer.Timeline == writer.BroadcastID() || writer.PreviousTimeline == writer.BroadcastID() || writer.PreviousTimeline == 0 {
		return nil
	}
	return []media.TimelineID{writer.PreviousTimeline, writer.Timeline}
}

// isEarlierTimeline reports whether timeline precedes the one before the writer's.
func (c *writtenChannel) isEarlierTimeline(timeline media.TimelineID) bool {
	return c.adjacentTimelines != nil && !slices.Contains(c.adjacentTimelines, timeline)
}

// selectWindowRecords returns the records of a writer's history that the fan-out tree may have. The spool takes all of them.
func (s *OriginSpool) selectWindowRecords(channelName string, records []*media.Record) []*media.Record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	written := s.findNewestChannel(channelName)
	mayHaveLegacyArchiver := s.reportedAt.IsZero() || time.Since(s.legacyReportedAt) < legacyArchiverTimeout
	if written == nil || written.adjacentTimelines == nil || s.Self.Region == "" || !s.hasArchivers.Load() || !mayHaveLegacyArchiver {
		return records
	}
	return slices.DeleteFunc(slices.Clone(records), func(record *media.Record) bool { return written.isEarlierTimeline(record.Timeline) })
}
