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
	store, err := objectstore.Open(url)
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), archive.IdentityKey, []byte(objectstore.GenerateIdentity())))
	opened, err := archive.Open(url)
	require.NoError(t, err)
	return opened, url
}

// Write appends whole segments, and an end if records has one. Short logs get three segments per object, as from an archiver.
func Write(t testing.TB, destination *archive.Archive, id archive.RecordingID, channelName string, records []*media.Record) *archive.Recording {
	recording, err := destination.ReadOrCreateRecording(t.Context(), id)
	require.NoError(t, err)
	whole := SplitIntoSegments(records)
	if len(whole) > 0 && records[0].Index == 0 && recording.GetEndSequence() > 0 { // A new timeline directly follows the recording.
		for last, err := range recording.Segments(t.Context(), recording.GetEndNumber()-1, recording.GetEndNumber()) {
			require.NoError(t, err)
			whole[0].PreviousSequence, whole[0].PreviousEnd = last.Sequence, media.TimelineEnd{Timeline: last.Timeline}
		}
	}
	const maxObjectCount = 20
	for segments := range slices.Chunk(whole, max(3, len(whole)/maxObjectCount)) {
		recording, _, err = recording.Append(t.Context(), archive.Batch{Channel: archive.Channel{ID: id.ChannelID, Name: channelName}, Segments: segments})
		require.NoError(t, err)
	}
	return recording
}

// DamageObject changes one bit of an object.
func DamageObject(t testing.TB, store objectstore.Store, key string) {
	data, _, err := store.Get(t.Context(), key)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, store.Put(t.Context(), key, data))
}

// SplitIntoSegments groups records, of which the first is a part 0, as an archiver does that has received all of them.
func SplitIntoSegments(records []*media.Record) (segments []archive.SourceSegment) {
	for index, record := range records {
		if record.Part == 0 {
			segments = append(segments, archive.SourceSegment{})
		}
		segment := &segments[len(segments)-1]
		if record.Part == 0 && index > 0 {
			previous := records[index-1]
			if segment.PreviousSequence = previous.Sequence; previous.Timeline != record.Timeline {
				segment.PreviousEnd = media.TimelineEnd{Timeline: previous.Timeline, EndIndex: previous.Index + 1}
			}
		}
		segment.Records = append(segment.Records, record)
		segment.Usage.Duration += media.TicksToDuration(record.Duration)
	}
	return segments
}
