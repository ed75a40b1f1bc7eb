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
)

func TestCaptionsThatBeginAtALowerBitrateAreDeclared(t *testing.T) {
	destination, _ := archivetest.Open(t)
	log := buildLog(2)
	for _, record := range log.Records[5:] {
		record.Ladder = slices.Clone(record.Ladder)
		for index := range record.Ladder {
			record.Ladder[index].Bitrate--
			record.Ladder[index].HasCaptions = true
		}
	}
	for _, rung := range archivetest.Write(t, destination, testID, "shop", log.Records).Ladder {
		require.True(t, rung.HasCaptions, rung.Name)
	}
}

func TestCaptionsAreKeptWithTheMediaThroughThinning(t *testing.T) {
	log := buildLog(2)
	caption := media.Caption{ID: 1, Text: "Linen", StartDate: getDate(1.6), Duration: time.Second, MediaTime: 7, HasStarted: true}
	for _, record := range log.Records[8:] {
		record.Ladder, record.Captions = slices.Clone(record.Ladder), []media.Caption{{ID: 2, HasStarted: true}, caption, {ID: 3, Text: "Later"}}
		record.Ladder.InheritCaptions(media.Ladder{{CaptionLanguage: "en"}})
	}
	log.AppendEnd()
	written, url := archivetest.Open(t)
	_, err := archivetest.Write(t, written, testID, "shop", log.Records).ApplyRetention(t.Context(), metadata.RecordingSettings{ThinningSeconds: 1, ThinnedRung: "480p"}, getDate(3600))
	require.NoError(t, err)
	reopened, err := archive.Open(url)
	require.NoError(t, err)
	recording, err := reopened.ReadRecording(t.Context(), testID)
	require.NoError(t, err)
	require.True(t, recording.IsThinned)
	require.Equal(t, "en", recording.Ladder.GetCaptionLanguage())
	segments := listSegments(t, recording)
	require.Equal(t, [][]media.Caption{nil, {caption}}, [][]media.Caption{segments[0].Captions, segments[1].Captions})
}
