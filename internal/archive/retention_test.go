package archive_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

const day = 24 * time.Hour

// writeEndedRecording gives the first segment a cue.
func writeEndedRecording(t *testing.T, segmentCount int) (archivetest.MemoryStore, *archive.Recording) {
	store, log := archivetest.NewMemoryStore(), buildLog(segmentCount)
	log.Records[0].Cues = []media.Cue{{ID: "deal", Revision: 1, StartDate: mediatest.StartDate, Duration: time.Second}}
	log.AppendEnd()
	return store, archivetest.Write(t, archive.New(store), testID, "shop", log.Records)
}

// applyRetention repeats the review for as long as it is due at once.
func applyRetention(t *testing.T, store archivetest.MemoryStore, settings metadata.RecordingSettings, now time.Time) (*archive.Recording, time.Time) {
	for dueDate := now.Add(time.Second); ; {
		recording, err := archive.New(store).ReadRecording(t.Context(), testID)
		require.NoError(t, err)
		if !dueDate.Equal(now.Add(time.Second)) {
			return recording, dueDate
		}
		dueDate, err = recording.ApplyRetention(t.Context(), settings, now)
		require.NoError(t, err)
	}
}

func TestThinningKeepsOneRungAndExpiryKeepsTheHistory(t *testing.T) {
	const segmentCount = 9000
	store, written := writeEndedRecording(t, segmentCount)
	settings := metadata.RecordingSettings{ThinningSeconds: int64(7 * day / time.Second), ThinnedRung: "360p"}
	recording, dueDate := applyRetention(t, store, settings, written.EndDate.Add(7*day-time.Minute))
	require.Equal(t, mediatest.Ladder, recording.Ladder)
	require.Equal(t, written.EndDate.Add(7*day), dueDate)

	recording, dueDate = applyRetention(t, store, settings, dueDate)
	require.Equal(t, mediatest.Ladder[:1], recording.Ladder)
	require.Equal(t, written.EndDate.Add(30*day), dueDate)
	segments, mediaObjects := listSegments(t, recording), map[archive.ObjectID]bool{}
	require.Len(t, segments, segmentCount)
	for _, segment := range segments {
		requireMedia(t, archive.New(store), segment, "240p")
		require.Zero(t, segment.FindExtent("480p").Size)
		mediaObjects[segment.FindExtent("240p").Object] = true
	}
	const pageCount, rootCopyCount = segmentCount/256 + 1, 1
	objectCount, _ := store.MeasureObjects("v1/objects/")
	require.Equal(t, len(mediaObjects)+pageCount+rootCopyCount, objectCount, "every replaced object must be deleted")

	recording, dueDate = applyRetention(t, store, settings, dueDate)
	require.Zero(t, dueDate)
	require.False(t, recording.HasMedia())
	objectCount, _ = store.MeasureObjects("v1/objects/")
	require.Zero(t, objectCount)
	cues, err := recording.ListCues(t.Context())
	require.NoError(t, err)
	require.Len(t, cues, 1)
	require.Equal(t, written.SumUsage(), recording.SumUsage())
	_, err = recording.SetHold(t.Context(), true)
	require.ErrorIs(t, err, archive.ErrExpired)
}

func TestHoldPreventsThinningExpiryAndDeletionByAStaleReader(t *testing.T) {
	store, stale := writeEndedRecording(t, 10)
	_, err := stale.SetHold(t.Context(), true)
	require.NoError(t, err)
	require.ErrorIs(t, stale.Delete(t.Context()), archive.ErrHeld)
	for _, age := range []time.Duration{day, 100 * day} {
		_, err = stale.ApplyRetention(t.Context(), metadata.RecordingSettings{ThinningSeconds: 1}, stale.EndDate.Add(age))
		require.NoError(t, err)
	}
	held, _ := applyRetention(t, store, metadata.RecordingSettings{}, stale.EndDate.Add(100*day))
	for _, segment := range listSegments(t, held) {
		requireMedia(t, archive.New(store), segment, "240p")
	}
	require.Equal(t, mediatest.Ladder, held.Ladder)

	_, err = stale.SetHold(t.Context(), false)
	require.NoError(t, err)
	released, _ := applyRetention(t, store, metadata.RecordingSettings{}, stale.EndDate.Add(100*day))
	require.True(t, released.IsExpired)
}

func TestLateArchiverDoesNotBringBackADeletedRecording(t *testing.T) {
	store, log := archivetest.NewMemoryStore(), buildLog(6)
	log.AppendEnd()
	stale := archivetest.Write(t, archive.New(store), testID, "shop", log.Records[:15])
	require.ErrorIs(t, stale.Delete(t.Context()), archive.ErrOpen)
	require.NoError(t, archivetest.Write(t, archive.New(store), testID, "shop", log.Records).Delete(t.Context()))
	applyRetention(t, store, metadata.RecordingSettings{}, stale.EndDate)

	recording, isChanged, err := stale.Append(t.Context(), archive.Batch{Segments: archivetest.SplitIntoSegments(log.Records[15:])})
	require.NoError(t, err)
	require.False(t, isChanged)
	require.True(t, recording.IsDeleted)
	objectCount, _ := store.MeasureObjects("v1/objects/")
	require.Zero(t, objectCount)
}

func TestOpenRecordingLosesOnlyItsOldSegments(t *testing.T) {
	store, records := archivetest.NewMemoryStore(), buildLog(9000).Records
	archivetest.Write(t, archive.New(store), testID, "shop", records)
	for _, firstNumber := range []uint64{1, 700, 8500, 8939} {
		recording, _ := applyRetention(t, store, metadata.RecordingSettings{RetentionSeconds: 60}, getDate(float64(firstNumber)+60.5))
		require.Equal(t, firstNumber, recording.FirstNumber)
		segments := listSegments(t, recording)
		require.Len(t, segments, int(9000-firstNumber))
		for _, segment := range segments {
			requireMedia(t, archive.New(store), segment, "480p")
		}
	}
	recording, _ := applyRetention(t, store, metadata.RecordingSettings{RetentionSeconds: 60}, getDate(20_000))
	require.EqualValues(t, 8940, recording.FirstNumber, "the broadcast may have ended, and then keeps its last minute")
}

func TestRungsWithEqualBytesAreStoredOnce(t *testing.T) {
	store, records := archivetest.NewMemoryStore(), buildLog(3).Records
	for _, record := range records {
		record.Payload, record.Parts[1] = append(record.PartPayload(0), record.PartPayload(0)...), record.Parts[0]
	}
	for _, segment := range listSegments(t, archivetest.Write(t, archive.New(store), testID, "shop", records)) {
		requireMedia(t, archive.New(store), segment, "240p")
		require.Equal(t, segment.FindExtent("240p"), segment.FindExtent("480p"))
	}
	_, size := store.MeasureObjects("v1/objects/")
	require.Equal(t, len(records)*records[0].Parts[0].Size, size)
}

// After an outage of the store, a janitor can take a broadcast for vanished before a spool has delivered its rest.
func TestExpiredRecordingStillTakesItsHistory(t *testing.T) {
	store, log := archivetest.NewMemoryStore(), buildLog(200)
	for index := range 20 {
		log.Records[50+5*index].Cues = []media.Cue{buildStoredCue(index)}
	}
	log.AppendEnd()
	_, err := archivetest.Write(t, archive.New(store), testID, "shop", log.Records[:15]).MarkInterrupted(t.Context())
	require.NoError(t, err)
	expired, _ := applyRetention(t, store, metadata.RecordingSettings{RetentionSeconds: 60}, getDate(600))
	require.True(t, expired.IsExpired)

	for range 2 {
		archivetest.Write(t, archive.New(store), testID, "shop", log.Records[:500])
	}
	recording := archivetest.Write(t, archive.New(store), testID, "shop", log.Records)
	require.Equal(t, archive.EndRequested, recording.EndReason)
	require.Equal(t, getDate(200), recording.EndDate)
	require.Equal(t, 200*time.Second, recording.SumUsage().Duration)
	cues, err := recording.ListCues(t.Context())
	require.NoError(t, err)
	require.Len(t, cues, 20)
	require.False(t, recording.HasMedia())
	objectCount, _ := store.MeasureObjects("v1/objects/")
	require.Zero(t, objectCount)
}

func TestLateSegmentsOfAThinnedRecordingKeepOneRung(t *testing.T) {
	store, log := archivetest.NewMemoryStore(), buildLog(12)
	log.AppendEnd()
	destination, segments := archive.New(store), archivetest.SplitIntoSegments(log.Records)
	archivetest.Write(t, destination, testID, "shop", log.Records[:15])
	_, err := archivetest.Write(t, destination, testID, "shop", log.Records[30:45]).MarkInterrupted(t.Context())
	require.NoError(t, err)
	settings := metadata.RecordingSettings{ThinningSeconds: 60}
	recording, _ := applyRetention(t, store, settings, getDate(600))

	// One object has segments on both sides of the thinning's progress.
	_, _, err = recording.Append(t.Context(), archive.Batch{Segments: segments[3:]})
	require.NoError(t, err)
	recording, _ = applyRetention(t, store, settings, getDate(600))
	for _, segment := range slices.DeleteFunc(listSegments(t, recording), (*archive.Segment).IsSpare) {
		requireMedia(t, destination, segment, "480p")
	}
	require.Equal(t, mediatest.Ladder[1:], recording.Ladder)
}

func TestUnknownNameThatIsNoSizeKeepsTheHighestRung(t *testing.T) {
	for name, expected := range map[string]int{"4k": 1, "best": 1, "2160p": 1, "360p": 0, "360": 0} {
		store, written := writeEndedRecording(t, 3)
		settings := metadata.RecordingSettings{ThinningSeconds: 1, ThinnedRung: name, RecordedRungs: []string{name}}
		recording, _ := applyRetention(t, store, settings, written.EndDate.Add(time.Hour))
		require.Equal(t, mediatest.Ladder[expected:expected+1], recording.Ladder, name)
		require.Equal(t, media.RungSet(1<<expected), settings.SelectRecordedRungs(mediatest.Ladder), name)
	}
}
