// Package archivetest builds recordings for tests.
package archivetest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/media"
)

// Open returns an empty archive in a temporary directory, and its URL.
func Open(t testing.TB) (*archive.Archive, string) {
	url := objectstore.FormatDirectoryURL(t.TempDir())
	opened, err := archive.Open(url)
	require.NoError(t, err)
	return opened, url
}

// Write appends whole segments, and an end if records has one. Short logs get three segments per object, as from an archiver.
func Write(t testing.TB, destination *archive.Archive, id archive.RecordingID, channelName string, records []*media.Record) *archive.Recording {
	recording, err := destination.ReadOrCreateRecording(t.Context(), id)
	require.NoError(t, err)
	whole := archive.BuildBatch(channelName, records)
	const maxObjectCount = 20
	for segments := range slices.Chunk(whole.Segments, max(3, len(whole.Segments)/maxObjectCount)) {
		recording, err = recording.Append(t.Context(), archive.Batch{ChannelName: channelName, Segments: segments})
		require.NoError(t, err)
	}
	recording, err = recording.Append(t.Context(), archive.Batch{ChannelName: channelName, End: whole.End})
	require.NoError(t, err)
	return recording
}
