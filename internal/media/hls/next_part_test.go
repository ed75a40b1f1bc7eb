package hls_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/media/mediatest"
)

func TestPlaylistWithItsNextPartEqualsTheNextPlaylist(t *testing.T) {
	appendedCount := 0
	rapid.Check(t, func(t *rapid.T) {
		log := mediatest.NewLog(1, 100)
		log.AppendParts(1)
		parse := func(text []byte) *hls.MediaPlaylist {
			parsed, err := hls.ParseMediaPlaylist(text)
			require.NoError(t, err)
			return parsed
		}
		for range 14 {
			previous, previousRecord := parse(hls.BuildMediaPlaylist(log.Records, "240p").Render()), log.Records[len(log.Records)-1]
			record := log.AppendParts(1)
			record.Cues, record.SourceDelay, record.IsSourceDelayMeasured = previousRecord.Cues, previousRecord.SourceDelay, previousRecord.IsSourceDelayMeasured
			switch rapid.IntRange(0, 20).Draw(t, "change") {
			case 0:
				log.AppendGap()
			case 1:
				record.Parts[rapid.IntRange(0, 1).Draw(t, "rung")].Size = 0
			case 2:
				record.Parts[0].IsIndependent = !record.Parts[0].IsIndependent
			case 3:
				record.SourceDelay = time.Duration(rapid.IntRange(0, 3).Draw(t, "delay")) * 700 * time.Microsecond
			case 4:
				record.IsSourceDelayMeasured = !record.IsSourceDelayMeasured
			case 5:
				record.Cues = []media.Cue{{ID: "deal", Revision: 1 + len(log.Records), StartDate: record.CaptureDate, Duration: time.Minute}}
			case 6:
				record.Ladder = slices.Clone(record.Ladder)
				record.Ladder[1].Bitrate++
			case 8:
				record.CaptureDate = record.CaptureDate.Add(1500 * time.Microsecond)
			case 7:
				record.Duration -= 1001
			}
			next, isNext := hls.BuildNextPart(log.Records)
			if !isNext || record.Parts[0].Size == 0 {
				continue
			}
			appendedCount++
			expected, actual := parse(hls.BuildMediaPlaylist(log.Records, "240p").Render()), previous.AppendPart(parse(next.Render()).NextPart)
			hint, _ := hls.ParseResource(expected.PreloadHint)
			require.Equal(t, hint.Position, next.GetFollowingPosition())
			actual.Segments = actual.Segments[len(actual.Segments)-len(expected.Segments):]
			expected.PreloadHint, expected.RenditionReports = "", previous.RenditionReports
			require.Equal(t, expected, actual)
		}
	})
	require.Positive(t, appendedCount)
}
