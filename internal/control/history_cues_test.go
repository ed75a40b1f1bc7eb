package control

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/control/admin"
	"vaselka/internal/media/mediatest"
)

func TestResponseHoldsItsRevisionsCompressed(t *testing.T) {
	destination := archive.New(archivetest.NewMemoryStore())
	var actual, expected admin.BroadcastList
	for index, partCount := range []int{1000, 0, 10} {
		id := archive.RecordingID{ChannelID: uint64(1 + index), BroadcastID: 1}
		log := mediatest.NewLog(id.BroadcastID, 100)
		log.AppendParts(partCount + 10)
		revisions := archivetest.AddAuction(log.Records[:partCount])
		var recording *archive.Recording
		for batch := range slices.Chunk(log.Records, 50) {
			recording = archivetest.Write(t, destination, id, "shop", batch)
		}
		broadcast, err := describeRecording(t.Context(), recording)
		require.NoError(t, err)
		require.Empty(t, broadcast.Cues)
		require.LessOrEqual(t, len(broadcast.CompressedCues), 40*len(revisions))
		whole := describeSummary(recording)
		for _, cue := range revisions {
			whole.Cues = append(whole.Cues, describeCue(cue))
		}
		broadcast.EndReason, whole.EndReason = new(emptyCues), new(emptyCues)
		actual.Broadcasts, expected.Broadcasts = append(actual.Broadcasts, broadcast), append(expected.Broadcasts, whole)
	}
	var actualText, expectedText bytes.Buffer
	require.NoError(t, encodeResponse(&actualText, actual))
	require.NoError(t, json.NewEncoder(&expectedText).Encode(expected))
	require.Equal(t, expectedText.String(), actualText.String())
}
