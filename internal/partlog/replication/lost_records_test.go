package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestWriterKeepsTheNewestRecordOfEachLostTimelineOfItsBroadcast(t *testing.T) {
	var writer Writer
	writer.ID, writer.Timeline = 2, 4
	buildHeader := func(broadcastID, timeline media.TimelineID, index uint64) *media.Header {
		return &media.Header{BroadcastID: broadcastID, Timeline: timeline, Index: index, Position: media.Position{Sequence: 100*uint64(timeline) + index}}
	}
	for _, header := range []*media.Header{
		buildHeader(2, 4, 0), buildHeader(2, 2, 5), buildHeader(2, 3, 7), buildHeader(2, 2, 6), buildHeader(2, 3, 1), buildHeader(1, 1, 9),
	} {
		writer.addLostRecord(header)
	}
	require.Equal(t, []*media.Header{buildHeader(2, 3, 7), buildHeader(2, 2, 6)}, writer.ListLostRecords())
}
