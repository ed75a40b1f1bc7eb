package archive_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

var newFixtureDirectory = flag.String("write-fixture", "", "write the fixture of a new format version to this `directory`, and test it")

// storedDirectory was written by the first release that had an archive, and must never change.
const storedDirectory = "testdata/version-1"

var storedChannel = archive.Channel{ID: testID.ChannelID, Name: "shop", Settings: metadata.RecordingSettings{
	RecordedRungs: []string{"240p", "480p"}, RetentionSeconds: 1000, ThinningSeconds: 500, ThinnedRung: "240p",
}}

func buildStoredCue(index int) media.Cue {
	return media.Cue{
		ID: fmt.Sprint("deal-", index), Revision: 2, StartDate: getDate(float64(index)), Duration: time.Minute, EndDate: getDate(float64(index) + 0.5),
		EndReason: media.CueSoldOut, Attributes: []media.CueAttribute{{Name: "TITLE", Value: strings.Repeat("é", 900)}},
	}
}

func openDirectory(t testing.TB, directory string) *archive.Archive {
	path, err := filepath.Abs(directory)
	require.NoError(t, err)
	opened, err := archive.Open(objectstore.FormatDirectoryURL(path))
	require.NoError(t, err)
	return opened
}

// writeFixture stores a held broadcast of 300 segments, of which 290 and 291 are missing, with a page of segments and one of cues.
func writeFixture(t *testing.T, directory string) {
	require.NoError(t, os.MkdirAll(directory+"/v1", 0o750))
	require.NoError(t, os.WriteFile(filepath.Join(directory, archive.IdentityKey), []byte(objectstore.GenerateIdentity()), 0o640))
	log := buildLog(300)
	for index := range 10 {
		log.Records[5*index].Cues = []media.Cue{buildStoredCue(index)}
	}
	log.AppendEnd().EndReason = "timed_out"
	segments := archivetest.SplitIntoSegments(log.Records)
	segments[0].Usage = archive.Usage{Duration: time.Second, TranscodedTime: 2 * time.Second, ViewerSeconds: 3, PeakViewerCount: 4, ReportedViewerSeconds: 6, OnTimeViewerSeconds: 5}
	recording, err := openDirectory(t, directory).ReadOrCreateRecording(t.Context(), testID)
	for _, batch := range [][]archive.SourceSegment{segments[:290], segments[292:]} {
		require.NoError(t, err)
		recording, _, err = recording.Append(t.Context(), archive.Batch{Channel: storedChannel, Segments: batch})
	}
	require.NoError(t, err)
	_, err = recording.SetHold(t.Context(), true)
	require.NoError(t, err)
}

func TestStoredArchiveOpens(t *testing.T) {
	directory := storedDirectory
	if *newFixtureDirectory != "" {
		directory = *newFixtureDirectory
		writeFixture(t, directory)
	}
	stored, count := openDirectory(t, directory), 0
	channel, err := stored.ReadChannel(t.Context(), testID.ChannelID)
	require.NoError(t, err)
	require.Equal(t, storedChannel, channel)
	for review, err := range stored.ListDueReviews(t.Context(), mediatest.StartDate) {
		require.NoError(t, err)
		require.Equal(t, testID, review.ID)
		count++
	}
	for recording, err := range stored.ListRecordings(t.Context(), testID.ChannelID, nil) {
		require.NoError(t, err)
		count++
		require.Equal(t, archive.Summary{
			Revision: 3, ChannelName: "shop", StartDate: getDate(0), EndDate: getDate(300), IsEnded: true, EndReason: "timed_out", Ladder: mediatest.Ladder,
			TargetDuration: 1, MissingSegmentCount: 2, IsHeld: true, HourlyUsage: []archive.HourUsage{{StartDate: getDate(0), Usage: archive.Usage{
				Duration: 298 * time.Second, TranscodedTime: 2 * time.Second, ViewerSeconds: 3, PeakViewerCount: 4, ReportedViewerSeconds: 6, OnTimeViewerSeconds: 5,
			}}},
		}, recording.Summary)
		segments := listSegments(t, recording)
		require.Len(t, segments, 300)
		for number, segment := range segments {
			require.Equal(t, getDate(float64(number)), segment.Date)
			require.Equal(t, int64(number)*media.Timescale, segment.MediaTime)
			if require.Equal(t, number == 290 || number == 291, segment.IsMissing); !segment.IsMissing {
				requireMedia(t, stored, segment, "480p")
				require.True(t, segment.FindExtent("480p").IsIndependent)
			}
		}
		cues, err := recording.ListCues(t.Context())
		require.NoError(t, err)
		require.Len(t, cues, 10)
		require.Equal(t, buildStoredCue(9), cues[9])
	}
	require.Equal(t, 2, count)
}

func TestCorruptObjectsAreReported(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(storedDirectory)))
	recording, err := openDirectory(t, directory).ReadRecording(t.Context(), testID)
	require.NoError(t, err)
	last, err := recording.FindSegment(t.Context(), 299)
	require.NoError(t, err)
	paths, _ := filepath.Glob(directory + "/v1/[or]*/*/*/*")
	for _, path := range append(paths, directory+"/v1/recordings/"+testID.String()) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[len(data)-5] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	_, err = openDirectory(t, directory).ReadMedia(t.Context(), testID, last.FindExtent("480p"))
	require.ErrorContains(t, err, "checksum")
	_, err = recording.FindSegment(t.Context(), 0)
	require.ErrorContains(t, err, "checksum")
	_, err = openDirectory(t, directory).ReadRecording(t.Context(), testID)
	require.ErrorContains(t, err, "checksum")
}

func FuzzRoot(f *testing.F) {
	root, err := os.ReadFile(storedDirectory + "/v1/recordings/" + testID.String())
	require.NoError(f, err)
	f.Add(root[:len(root)-4])
	f.Fuzz(func(t *testing.T, data []byte) {
		store := archivetest.NewMemoryStore()
		require.NoError(t, store.Put(t.Context(), "v1/recordings/"+testID.String(), data, binary.LittleEndian.AppendUint32(nil, media.Checksum(data))))
		recording, err := archive.New(store).ReadRecording(t.Context(), testID)
		if err != nil {
			return
		}
		_, _, _ = recording.FindNumbers(t.Context(), getDate(280), getDate(290))
		for segment, err := range recording.Segments(t.Context(), 256, math.MaxUint64) {
			if err == nil {
				require.GreaterOrEqual(t, segment.FindExtent("480p").Size, 0)
				segment.FindInitSection("480p")
			}
		}
	})
}
