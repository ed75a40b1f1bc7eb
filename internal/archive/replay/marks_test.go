package replay

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
)

// startFixtureWithBatches records the batches in their order.
func startFixtureWithBatches(t *testing.T, batches ...[]archive.SourceSegment) *fixture {
	f := startFixture(t, "", newTestLog(t))
	recording, err := f.archive.ReadOrCreateRecording(t.Context(), testID)
	for _, segments := range batches {
		require.NoError(t, err)
		recording, _, err = recording.Append(t.Context(), archive.Batch{Segments: segments})
	}
	require.NoError(t, err)
	return f
}

func TestFilledGapLeavesNothingInAFinalPlaylistOrAClip(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(5, true)
	log.startTimeline()
	log.appendSegments(3, true)
	log.appendEnd()
	all := archivetest.SplitIntoSegments(log.records)
	unproven := slices.Clone(all[5:7])
	all[7].PreviousEnd, unproven[0].PreviousEnd = unproven[0].PreviousEnd, all[7].PreviousEnd

	growing := startFixtureWithBatches(t, all[:3], unproven, all[3:5], all[7:8]).fetchBody("144p.m3u8")
	require.Positive(t, strings.Count(growing, "#EXT-X-GAP\n"))
	require.Equal(t, strings.Count(growing, "#EXT-X-GAP\n"), strings.Count(growing, "#EXT-X-GAP\n#EXTINF:0.001,"))

	filled := startFixtureWithBatches(t, all[:3], unproven, all[3:5], all[7:])
	final := filled.fetchBody("144p.m3u8")
	require.NotContains(t, final, "#EXT-X-GAP")
	require.Equal(t, 8, strings.Count(final, "#EXTINF:1,"))
	require.Len(t, filled.fetchBody("clip.mp4"), len(startFixtureWithBatches(t, all[:5], archivetest.SplitIntoSegments(log.records)[5:]).fetchBody("clip.mp4")))
}

func TestPlaylistKeepsItsSequenceNumbersWhenTheShowEnds(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(5, true)
	log.startTimeline()
	log.appendSegments(3, true)
	log.appendEnd()
	all := archivetest.SplitIntoSegments(log.records)
	growing, ended := startFixtureWithBatches(t, all[:3], all[5:7], all[3:5]), startFixtureWithBatches(t, all[:3], all[5:7], all[3:5], all[7:])
	for _, userAgent := range []string{"Mozilla/5.0", "Lavf/59.27.100", "ExoPlayerLib/2.19.1"} {
		name, _ := growing.fetchVariant(userAgent)
		require.Contains(t, growing.fetchBody(name), "#EXTINF:0.001,", "the gap must have left a spare")
		listed, final := listMediaNames(growing.fetchBody(name)), listMediaNames(ended.fetchBody(name))
		require.Equal(t, listed, final[:min(len(listed), len(final))], userAgent)
		laterName, _ := ended.fetchVariant(userAgent)
		require.NotContains(t, ended.fetchBody(laterName), "#EXT-X-GAP")
	}
}

func TestFinalPlaylistMarksAGapThatHasNoNumber(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(3, true)
	log.appendEnd()
	all := archivetest.SplitIntoSegments(log.records)
	f := startFixtureWithBatches(t, all[:1], all[2:], archivetest.SplitIntoSegments(all[1].Records[:1]))
	require.Contains(t, f.fetchBody("144p.m3u8"), "144p/1-45000.m4s\n#EXT-X-GAP\n#EXTINF:0.5,\n144p/gap-1-45000.m4s\n#EXTINF:1,\n144p/2.m4s\n")
	require.NotEmpty(t, f.fetchBody("144p/gap-1-45000.m4s"))
}

func TestPlaylistKeepsItsLastGapsWhenTheShowEndsWithoutItsHost(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(3, true)
	for range 5 {
		log.appendGap()
	}
	log.appendEnd()
	all := archivetest.SplitIntoSegments(log.records)
	growing, ended := startFixtureWithBatches(t, all[:8]), startFixtureWithBatches(t, all)
	for _, userAgent := range []string{"Mozilla/5.0", "Lavf/59.27.100", "ExoPlayerLib/2.19.1"} {
		name, _ := growing.fetchVariant(userAgent)
		listed, final := growing.fetchBody(name), ended.fetchBody(name)
		require.Greater(t, strings.Count(listed, "#EXTINF"), 3, "the absence must have been listed")
		_, entries, _ := strings.Cut(listed, "#EXT-X-MAP")
		require.Contains(t, final, "#EXT-X-MAP"+entries, userAgent)
		require.Contains(t, final, "#EXT-X-ENDLIST\n")
		laterName, _ := ended.fetchVariant(userAgent)
		require.Equal(t, 3, strings.Count(ended.fetchBody(laterName), "#EXTINF"), "a later player must not get the absence")
	}
}

func TestKnownIssueRungThatIsOpenedDirectlyLosesItsLastGaps(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(3, true)
	for range 5 {
		log.appendGap()
	}
	log.appendEnd()
	all := archivetest.SplitIntoSegments(log.records)
	growingCount := strings.Count(startFixtureWithBatches(t, all[:8]).fetchBody("144p.m3u8"), "#EXTINF")
	finalCount := strings.Count(startFixtureWithBatches(t, all).fetchBody("144p.m3u8"), "#EXTINF")
	require.Equal(t, 3, finalCount, "MEDIA-604 has disappeared")
	require.Greater(t, growingCount, finalCount, "MEDIA-604 has disappeared")
	t.Skipf("expected failure of MEDIA-604: the playlist lists %d entries, and then %d", growingCount, finalCount)
}

// hls.js never starts a final playlist whose first entry is a marked gap.
func TestFinalRangeLeavesOutTheAbsenceAtItsStart(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(2, true)
	for range 3 {
		log.appendGap()
	}
	log.appendSegments(3, true)
	log.appendEnd()
	all := archivetest.SplitIntoSegments(log.records)
	f, query := startFixtureWithBatches(t, all), formatRangeQuery(2.5, 6.5)
	require.Equal(t, []string{"72p/init-5.mp4", "72p/5.m4s", "72p/6.m4s"}, listMediaNames(f.fetchBody("72p.m3u8"+query)))
	require.Contains(t, f.fetchBody("captions.m3u8"+query), "#EXT-X-MEDIA-SEQUENCE:5\n")
	require.Contains(t, f.fetchBody("72p.m3u8"+query+"&keep_numbers=1"), "72p/gap-2.m4s", "an earlier player must keep its entries")
	require.Contains(t, f.fetchBody("72p.m3u8"+formatRangeQuery(2.5, 4.5)), "72p/gap-2.m4s")
	require.Contains(t, startFixtureWithBatches(t, all[:5], all[6:]).fetchBody("72p.m3u8"+query), "#EXT-X-GAP\n#EXTINF:1,\n72p/gap-5.m4s\n", "a missing segment must keep its mark")
}

func TestKnownIssueFilledGapChangesAListedEntry(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(3, true)
	all := archivetest.SplitIntoSegments(log.records)
	const entry = "#EXTINF:1,\n144p/current-1.m4s\n"
	require.Contains(t, startFixtureWithBatches(t, all[:1], all[2:]).fetchBody("144p.m3u8"), "#EXT-X-GAP\n"+entry)
	filled := startFixtureWithBatches(t, all[:1], all[2:], all[1:2]).fetchBody("144p.m3u8")
	require.Contains(t, filled, entry)
	require.NotContains(t, filled, "#EXT-X-GAP", "if a growing playlist keeps its entries, make this test assert that")
	t.Skip("expected failure of MEDIA-604: a growing playlist has lost a listed EXT-X-GAP")
}
