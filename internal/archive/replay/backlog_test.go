package replay

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newStalledLog has segments 0 to 2, the gaps 3 to 17 of a stall, and from number 18 on a backlog whose dates start at 5 s.
func newStalledLog(t *testing.T, backlogCount int) *testLog {
	log := newTestLog(t)
	log.appendSegments(3, true)
	for range 15 {
		log.appendGap()
	}
	log.next.CaptureDate = testStartDate.Add(5 * time.Second)
	log.appendSegments(backlogCount, true)
	return log
}

func formatRangeQuery(startSeconds, endSeconds float64) string {
	return "?start_date=" + formatOffsetDate(startSeconds) + "&end_date=" + formatOffsetDate(endSeconds)
}

func TestRangeWithinAStallStartsAtItsBacklog(t *testing.T) {
	log := newStalledLog(t, 20)
	log.appendEnd()
	f := startFixture(t, "", log)
	for _, testCase := range []struct {
		startSeconds, endSeconds, expectedStartSeconds float64
		expectedNames                                  []string
	}{
		{8.5, 10.5, 8, []string{"72p/21.m4s", "72p/22.m4s", "72p/23.m4s"}},
		{17.5, 18.5, 17, []string{"72p/30.m4s", "72p/31.m4s"}},
		{3.5, 6.5, 5, []string{"72p/18.m4s", "72p/19.m4s"}},
		{2.5, 4.5, 2, []string{"72p/2.m4s", "72p/gap-3.m4s", "72p/gap-4.m4s"}},
	} {
		query := formatRangeQuery(testCase.startSeconds, testCase.endSeconds)
		require.Equal(t, testCase.expectedNames, listMediaNames(f.fetchBody("72p.m3u8?keep_numbers=1&" + query[1:]))[1:])
		require.Equal(t, formatOffsetDate(testCase.expectedStartSeconds), f.fetchRange("clip.mp4"+query, "").header.Get("Vaselka-Start-Date"))
	}
}

func TestRangeIsNotFinalUntilTheBacklogReachesItsEnd(t *testing.T) {
	f, query := startFixture(t, "", newStalledLog(t, 2)), formatRangeQuery(5.5, 17.5)
	require.Equal(t, http.StatusConflict, f.fetchRange("clip.mp4"+query, "").status)
	require.NotContains(t, f.fetchBody("72p.m3u8"+query), "#EXT-X-ENDLIST")
	require.Contains(t, f.fetchBody("72p.m3u8"+formatRangeQuery(5.5, 6.5)), "#EXT-X-ENDLIST")
}

func TestRangeThatReachesIntoAnAbsenceWaitsForTheHostOrTheEnd(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(3, true)
	log.records[5].Duration++ // The media ends between two microseconds.
	for range 300 {           // The root no longer has the last media.
		log.appendGap()
	}
	f, crossing, within := startFixture(t, "", log), formatRangeQuery(1.5, 20.5), formatRangeQuery(15.5, 20.5)
	for _, name := range []string{"clip.mp4" + crossing, "clip.mp4" + within, "72p.m3u8" + within} {
		require.Equal(t, http.StatusConflict, f.fetchRange(name, "").status, name)
	}
	require.NotContains(t, f.fetchBody("72p.m3u8"+crossing), "#EXT-X-ENDLIST")
	require.Contains(t, f.fetchBody("72p.m3u8"+formatRangeQuery(1.5, 3)), "#EXT-X-ENDLIST")
	require.Equal(t, http.StatusFound, f.route("latest/clip.mp4", "", "").Status(), "the clip of the whole show ends with its media")
	require.Equal(t, http.StatusNotFound, f.fetchRange("thumbnail.jpg?date="+formatOffsetDate(20), "").status)

	log.appendEnd()
	f.writeLog(log)
	f.service.states.expireEntry(testID, 0)
	require.Contains(t, f.fetchBody("72p.m3u8"+crossing), "#EXT-X-ENDLIST")
	require.NotEmpty(t, f.fetchBody("clip.mp4"+crossing))
}

func TestClipHasTheDateOfItsFirstFrameIfLaterOnesAreEarlier(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(6, true)
	log.next.CaptureDate = testStartDate.Add(time.Second)
	log.appendGap()
	log.next.CaptureDate = testStartDate.Add(7 * time.Second)
	log.appendSegments(2, true)
	log.appendEnd()
	require.Equal(t, formatOffsetDate(4), startFixture(t, "", log).fetchRange("clip.mp4"+formatRangeQuery(4.5, 8.5), "").header.Get("Vaselka-Start-Date"))
}

func TestKnownIssueRangeFromBeforeAStallHasItsGaps(t *testing.T) {
	log := newStalledLog(t, 20)
	log.appendEnd()
	gapCount := strings.Count(startFixture(t, "", log).fetchBody("72p.m3u8"+formatRangeQuery(2.5, 6.5)), "#EXT-X-GAP")
	require.Equal(t, 15, gapCount, "if the range has only the 2 gaps that no frame covers, make this test assert that")
	t.Skip("expected failure of MEDIA-601: a range of 4 s has all 15 s of the stall's gaps")
}

func TestRangeWhoseFramesAreLostHasNoOtherFootage(t *testing.T) {
	log := newStalledLog(t, 2)
	for range 12 {
		log.appendGap()
	}
	log.next.CaptureDate = testStartDate.Add(30 * time.Second)
	log.appendSegments(2, true)
	log.appendEnd()
	f, query := startFixture(t, "", log), formatRangeQuery(10.5, 12.5)
	require.Equal(t, []string{"72p/gap-10.m4s", "72p/gap-11.m4s", "72p/gap-12.m4s"}, listMediaNames(f.fetchBody("72p.m3u8" + query))[1:])
	require.Contains(t, f.fetchRange("clip.mp4"+query, "").body, "only a gap")
}

func TestRangeFromLostFramesHasNoEarlierFootage(t *testing.T) {
	log := newStalledLog(t, 2)
	for range 12 {
		log.appendGap()
	}
	log.next.CaptureDate = testStartDate.Add(19 * time.Second)
	log.appendSegments(2, true)
	log.appendEnd()
	f, query := startFixture(t, "", log), formatRangeQuery(16.5, 20.5)
	require.Equal(t, []string{"72p/32.m4s", "72p/33.m4s"}, listMediaNames(f.fetchBody("72p.m3u8" + query))[1:])
	require.Equal(t, formatOffsetDate(16), f.fetchRange("clip.mp4"+query, "").header.Get("Vaselka-Start-Date"))
}
