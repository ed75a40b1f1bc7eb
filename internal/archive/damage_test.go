package archive_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
)

func TestWriterReplacesADamagedRootWithItsOwnCopy(t *testing.T) {
	store, records := archivetest.NewMemoryStore(), buildLog(9).Records
	destination := archive.New(store)
	written := archivetest.Write(t, destination, testID, "shop", records[:15])
	archivetest.DamageObject(t, store, "v1/recordings/"+testID.String())
	_, _, err := written.Append(t.Context(), archive.Batch{Segments: archivetest.SplitIntoSegments(records[15:])})
	require.NoError(t, err)
	recording, err := destination.ReadRecording(t.Context(), testID)
	require.NoError(t, err)
	require.False(t, recording.IsUsageLost)
	require.Len(t, listSegments(t, recording), 9)
	for _, segment := range listSegments(t, recording) {
		requireMedia(t, destination, segment, "240p")
	}
}

func TestWriterWithoutACopyContinuesADamagedRecordingAfterAMarkedGap(t *testing.T) {
	store, records := archivetest.NewMemoryStore(), buildLog(9).Records
	destination := archive.New(store)
	archivetest.Write(t, destination, testID, "shop", records[:15])
	archivetest.DamageObject(t, store, "v1/recordings/"+testID.String())
	archivetest.Write(t, destination, testID, "shop", records[15:])
	recording, err := destination.FindLatestRecording(t.Context(), testID.ChannelID)
	require.NoError(t, err)
	require.Equal(t, "shop", recording.ChannelName)
	require.True(t, recording.IsUsageLost)
	require.Equal(t, 3, recording.MissingSegmentCount)
	segments := listSegments(t, recording)
	require.Len(t, segments, 9)
	for _, segment := range segments[3:] {
		requireMedia(t, destination, segment, "240p")
	}
}
