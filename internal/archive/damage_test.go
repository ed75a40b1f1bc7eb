package archive_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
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

// writeReviewedRecording returns an ended recording whose retention has been applied once, and the bytes of its root.
func writeReviewedRecording(t *testing.T, store archivetest.MemoryStore) (recording *archive.Recording, root []byte) {
	log := buildLog(9)
	log.AppendEnd()
	recording = archivetest.Write(t, archive.New(store), testID, "shop", log.Records)
	_, err := recording.ApplyRetention(t.Context(), metadata.RecordingSettings{}, recording.EndDate)
	require.NoError(t, err)
	root, _, err = store.Get(t.Context(), "v1/recordings/"+testID.String())
	require.NoError(t, err)
	return recording, root
}

func TestEndedRecordingOutlastsADamagedByteOfItsRootAndExpires(t *testing.T) {
	store := archivetest.NewMemoryStore()
	expected, root := writeReviewedRecording(t, store)
	var actual *archive.Recording
	for index := range root {
		damaged := slices.Clone(root)
		damaged[index]++
		require.NoError(t, store.Put(t.Context(), "v1/recordings/"+testID.String(), damaged))
		var err error
		actual, err = archive.New(store).ReadRecording(t.Context(), testID)
		require.NoError(t, err)
		require.Equal(t, expected.Revision, actual.Revision)
		require.False(t, actual.IsHeld || actual.IsUsageLost)
	}
	require.Len(t, listSegments(t, actual), 9)
	_, err := actual.ApplyRetention(t.Context(), metadata.RecordingSettings{}, time.Now().AddDate(100, 0, 0))
	require.NoError(t, err)
	actual, err = archive.New(store).ReadRecording(t.Context(), testID)
	require.NoError(t, err)
	require.True(t, actual.IsExpired)
	count, _ := store.MeasureObjects("v1/objects/")
	require.Zero(t, count)
}

func TestRecordingIsHeldIfTheCopyOfItsRootMayBeOutdated(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		store := archivetest.NewMemoryStore()
		recording, root := writeReviewedRecording(t, store)
		_, err := recording.SetHold(t.Context(), true)
		require.NoError(t, err)
		require.NoError(t, store.Put(t.Context(), "v1/objects/"+testID.String()+"/root-copy", root)) // The writer has failed before its copy.
		if archivetest.DamageObject(t, store, "v1/recordings/"+testID.String()); isErased {
			require.NoError(t, store.Put(t.Context(), "v1/recordings/"+testID.String()))
		}
		recording, err = archive.New(store).ReadRecording(t.Context(), testID)
		require.NoError(t, err)
		require.True(t, recording.IsHeld && recording.IsUsageLost)
		_, err = recording.ApplyRetention(t.Context(), metadata.RecordingSettings{}, time.Now().AddDate(100, 0, 0))
		require.NoError(t, err)
		require.Len(t, listSegments(t, recording), 9)
		for _, segment := range listSegments(t, recording) {
			requireMedia(t, archive.New(store), segment, "240p")
		}
		recording, err = recording.SetHold(t.Context(), false)
		require.NoError(t, err)
		require.NoError(t, recording.Delete(t.Context()))
	}
}

func TestDamagedRootDoesNotUndoADeletion(t *testing.T) {
	store := archivetest.NewMemoryStore()
	recording, _ := writeReviewedRecording(t, store)
	require.NoError(t, recording.Delete(t.Context()))
	archivetest.DamageObject(t, store, "v1/recordings/"+testID.String())
	actual, err := archive.New(store).ReadRecording(t.Context(), testID)
	require.NoError(t, err)
	require.True(t, actual.IsDeleted)
	require.False(t, actual.HasMedia())
}

func TestDamagedRootIsRepairedInEachStateAfterTheEnd(t *testing.T) {
	for name, change := range map[string]func(*archive.Recording) error{
		"not reviewed": func(*archive.Recording) error { return nil },
		"held": func(recording *archive.Recording) error {
			_, err := recording.SetHold(t.Context(), true)
			return err
		},
		"expired": func(recording *archive.Recording) error {
			_, err := recording.ApplyRetention(t.Context(), metadata.RecordingSettings{}, time.Now().AddDate(100, 0, 0))
			return err
		},
	} {
		store, log := archivetest.NewMemoryStore(), buildLog(9)
		log.AppendEnd()
		require.NoError(t, change(archivetest.Write(t, archive.New(store), testID, "shop", log.Records)), name)
		expected, err := archive.New(store).ReadRecording(t.Context(), testID)
		require.NoError(t, err, name)
		archivetest.DamageObject(t, store, "v1/recordings/"+testID.String())
		actual, err := archive.New(store).ReadRecording(t.Context(), testID)
		require.NoError(t, err, name)
		require.Equal(t, expected.Summary, actual.Summary, name)
	}
}

// The copy from the time of the interruption is outdated, but has more than a recording that starts anew.
func TestReopenedRecordingContinuesAfterDamageToItsRoot(t *testing.T) {
	for _, hasOwnCopy := range []bool{true, false} {
		store, records := archivetest.NewMemoryStore(), buildLog(9).Records
		destination := archive.New(store)
		_, err := archivetest.Write(t, destination, testID, "shop", records[:15]).MarkInterrupted(t.Context())
		require.NoError(t, err)
		recording := archivetest.Write(t, destination, testID, "shop", records[15:30])
		archivetest.DamageObject(t, store, "v1/recordings/"+testID.String())
		if !hasOwnCopy {
			recording, err = destination.ReadOrCreateRecording(t.Context(), testID)
			require.NoError(t, err)
		}
		recording, _, err = recording.Append(t.Context(), archive.Batch{Segments: archivetest.SplitIntoSegments(records[30:])})
		require.NoError(t, err)
		require.False(t, recording.IsEnded)
		require.Equal(t, !hasOwnCopy, recording.MissingSegmentCount > 0)
		require.Equal(t, !hasOwnCopy, recording.IsUsageLost)
		segments := slices.DeleteFunc(listSegments(t, recording), func(segment *archive.Segment) bool { return segment.IsMissing || segment.IsSpare() })
		require.Len(t, segments, map[bool]int{true: 9, false: 6}[hasOwnCopy])
		for _, segment := range segments {
			requireMedia(t, destination, segment, "240p")
		}
	}
}
