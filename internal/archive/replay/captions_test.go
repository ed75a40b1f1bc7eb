package replay

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

// startCaption makes the following records display a caption.
func (l *testLog) startCaption(text string, duration time.Duration) {
	l.next.Ladder = declareCaptions(l.next.Ladder)
	l.next.Captions = []media.Caption{{ID: l.next.Sequence, Text: text, StartDate: l.next.CaptureDate, Duration: duration, MediaTime: l.next.MediaTime, HasStarted: true}}
}

func TestReplayIncludesTheLastAbsenceUpToItsLastCaption(t *testing.T) {
	for _, hasCaptionInAbsence := range []bool{false, true} {
		log := newTestLog(t)
		log.startCaption("Linen", 3*time.Second)
		log.appendSegments(2, true)
		log.appendGap()
		if log.next.Captions = nil; hasCaptionInAbsence {
			log.startCaption("Goodbye", 2*time.Second)
		}
		log.appendGap()
		log.appendGap()
		log.next.Captions = nil
		log.appendGap()
		log.appendEnd()
		f := startFixture(t, "", log)
		playlist, captions := f.fetchBody("72p.m3u8"), f.fetchBody("captions.m3u8")
		require.NotContains(t, playlist, "#EXT-X-GAP", "players never report the end of a playlist that ends in marked gaps")
		require.Equal(t, strings.Count(playlist, "#EXTINF"), strings.Count(captions, "#EXTINF"))
		if !hasCaptionInAbsence {
			require.True(t, strings.HasSuffix(playlist, "72p/1.m4s\n#EXT-X-ENDLIST\n"), playlist)
			continue
		}
		require.True(t, strings.HasSuffix(playlist, "72p/gap-4.m4s\n#EXT-X-ENDLIST\n"), playlist)
		require.NotEmpty(t, f.fetchBody("72p/gap-4.m4s"))
		require.Contains(t, captions, "captions/3.vtt")
		require.Contains(t, f.fetchBody("captions/3.vtt"), "Goodbye")
	}
}

func TestGrowingReplayDeclaresSubtitlesBeforeItsFirstCaption(t *testing.T) {
	for _, hasCaption := range []bool{false, true} {
		log := newTestLog(t)
		log.appendSegments(2, true)
		f := startFixture(t, "", log)
		_, multivariant := f.fetchVariant("Mozilla/5.0")
		require.Contains(t, multivariant, "captions.m3u8?play_gaps=1")
		if hasCaption {
			log.startCaption("Linen", time.Second)
		}
		log.appendSegments(1, true)
		log.appendEnd()
		f.writeLog(log)
		f.service.states.expireEntry(testID, 0)
		require.True(t, strings.HasSuffix(f.fetchBody("captions.m3u8?play_gaps=1"), "captions/2.vtt\n#EXT-X-ENDLIST\n"))
		require.Equal(t, hasCaption, strings.Contains(f.fetchBody("captions/2.vtt"), "Linen"))
		_, multivariant = f.fetchVariant("Mozilla/5.0")
		require.Equal(t, hasCaption, strings.Contains(multivariant, "SUBTITLES"))
	}
}
