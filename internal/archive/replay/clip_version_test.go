package replay

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

// thinRecording thins the recording completely, as an archiver in another process does.
func (f *fixture) thinRecording(rungName string) {
	settings, writer := metadata.RecordingSettings{ThinningSeconds: 1, ThinnedRung: rungName}, archive.New(f.store.Store)
	for range 4 {
		recording, err := writer.ReadRecording(f.Context(), testID)
		require.NoError(f, err)
		_, err = recording.ApplyRetention(f.Context(), settings, recording.EndDate.Add(time.Hour))
		require.NoError(f, err)
	}
	recording, err := writer.ReadRecording(f.Context(), testID)
	require.NoError(f, err)
	require.Len(f, recording.Ladder, 1)
}

// fetchRedirect returns the name below the broadcast's ID to which a router redirects request for clip.mp4, and the response's fields.
func (f *fixture) fetchRedirect(request frontend.ReplayRequest) (string, http.Header) {
	request.ChannelID, request.Resource = testID.ChannelID, "latest/clip.mp4"
	recorder := httptest.NewRecorder()
	httpserver.Endpoint(func(_ *httpserver.Request, respond func(*httpserver.Response)) {
		respond(f.service.Route(f.Context(), request, func() []string { return []string{"/"} }))
	}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
	require.Equal(f, http.StatusFound, recorder.Code, recorder.Body.String())
	return strings.TrimPrefix(recorder.Header().Get("Location"), fmt.Sprintf("/%v/", testID.BroadcastID)), recorder.Header()
}

func (f *fixture) resumeDownload(name, validator string) answer {
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, f.baseURL+name, nil)
	require.NoError(f, err)
	request.Header = http.Header{"Range": {"bytes=1000-"}, "If-Range": {validator}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	return answer{response.StatusCode, response.Header, string(body)}
}

func TestClipDoesNotGainASegmentThatStartsJustBeforeItsEnd(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(3, true)
	f := startFixture(t, "", log)
	name, _ := f.fetchRedirect(frontend.ReplayRequest{})
	playlistName := "72p.m3u8?end_date=" + formatOffsetDate(3)
	clip, playlist := f.fetchBody(name), f.fetchBody(playlistName)
	log.next.CaptureDate = log.next.CaptureDate.Add(-2 * time.Millisecond)
	log.appendSegments(2, true)
	f.writeLog(log)
	f.service.states.expireEntry(testID, 0)
	assert.Equal(t, clip[1000:], f.fetchRange(name, "bytes=1000-").body)
	assert.Equal(t, playlist, f.fetchBody(playlistName))
}

func TestRangeOfAReplacedClipGivesTheWholeNewFile(t *testing.T) {
	for _, serverKind := range serverKinds {
		log := newTestLog(t)
		log.appendSegments(5, true)
		log.appendEnd()
		f := startFixture(t, serverKind, log)
		name, _ := f.fetchRedirect(frontend.ReplayRequest{})
		original := f.fetchRange(name, "")
		entityTag := original.header.Get("ETag")
		assert.Equal(t, original.body[1000:], f.resumeDownload("clip.mp4", entityTag).body)
		assert.Equal(t, original.body, f.resumeDownload("clip.mp4", "W/"+entityTag).body, "a weak validator allows no range")

		f.thinRecording("72p")
		f.service.states.expireEntry(testID, 0)
		replacement := f.fetchRange("clip.mp4", "")
		require.NotEqual(t, original.body, replacement.body)
		for _, received := range []answer{f.resumeDownload("clip.mp4", entityTag), f.fetchRange(name, "bytes=1000-")} {
			assert.Equal(t, http.StatusOK, received.status)
			assert.Equal(t, replacement.body, received.body)
		}
		assert.Equal(t, replacement.body[1000:], f.resumeDownload(name, replacement.header.Get("ETag")).body)
	}
}

func TestClipsOfEqualSizeHaveDifferentEntityTags(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(2, true)
	otherLog := newTestLog(t)
	otherLog.next.Sequence++
	otherLog.appendSegments(2, true)
	name := "clip.mp4?end_date=" + formatOffsetDate(2)
	first, second := startFixture(t, "", log).fetchRange(name, ""), startFixture(t, "", otherLog).fetchRange(name, "")
	require.Len(t, second.body, len(first.body))
	assert.NotEqual(t, first.header.Get("ETag"), second.header.Get("ETag"))
}

func TestGrowingClipIsNotResumedThroughTheRouter(t *testing.T) {
	f := startFixture(t, "", newVariedLog(t))
	name, _ := f.fetchRedirect(frontend.ReplayRequest{Range: "bytes=1000-"})
	assert.Equal(t, http.StatusOK, f.fetchRange(name, "bytes=1000-").status)
	name, fields := f.fetchRedirect(frontend.ReplayRequest{Range: "bytes=0-", UserAgent: "Lavf/59.27.100"})
	assert.Equal(t, http.StatusPartialContent, f.fetchRange(name, "bytes=1000-").status)
	assert.Contains(t, fields.Get("Cache-Control"), "max-age=86400, private", "ffmpeg keeps the redirect for its seeks")
	for userAgent, expected := range map[string]string{"libmpv": "max-age=86400, private", "Mozilla/5.0": "no-store"} {
		_, fields = f.fetchRedirect(frontend.ReplayRequest{Range: "bytes=0-", UserAgent: userAgent})
		assert.Contains(t, fields.Get("Cache-Control"), expected, userAgent)
	}
}

func TestResumptionThroughTheRouterNeedsAValidatorAfterTheEnd(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(5, true)
	log.appendEnd()
	f := startFixture(t, "", log)
	original := f.fetchRange("clip.mp4", "")
	for _, query := range []string{"", "end_date=" + formatOffsetDate(5)} {
		for rangeValue, expectedStatus := range map[string]int{
			"bytes=1000-": http.StatusOK, "bytes=99999999-": http.StatusOK,
			"bytes=0-": http.StatusPartialContent, "bytes=1000-1099": http.StatusPartialContent, "bytes=-100": http.StatusPartialContent,
		} {
			name, _ := f.fetchRedirect(frontend.ReplayRequest{Query: query, Range: rangeValue})
			assert.Equal(t, expectedStatus, f.fetchRange(name, rangeValue).status, "%s with query %q", rangeValue, query)
		}
	}
	name, _ := f.fetchRedirect(frontend.ReplayRequest{Range: "bytes=1000-"})
	assert.Equal(t, original.body[1000:], f.resumeDownload(name, original.header.Get("ETag")).body)
}

func TestWgetGetsNoWholeFileForARangeOfAnotherVersion(t *testing.T) {
	f := startFixture(t, "", newVariedLog(t))
	for routedRange, expectedStatus := range map[string]int{"": http.StatusPartialContent, "bytes=1000-": http.StatusPreconditionFailed} {
		name, _ := f.fetchRedirect(frontend.ReplayRequest{Range: routedRange})
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.baseURL+name, nil)
		require.NoError(t, err)
		request.Header = http.Header{"Range": {"bytes=1000-"}, "User-Agent": {"Wget/1.21.3"}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, expectedStatus, response.StatusCode)
	}
}

func TestKeptRungIsServedThroughThinning(t *testing.T) {
	log := newLargeLog(t)
	f := startFixture(t, "", log)
	f.service.states.lifetime = time.Hour // The edge's state predates the thinning.
	original := f.fetchRange("clip.mp4", "")
	response := f.sendRequest(http.MethodGet, "clip.mp4", "")
	defer response.Body.Close()
	stale, err := f.service.readRecording(t.Context(), testID)
	require.NoError(t, err)
	f.thinRecording("144p")
	segment, err := stale.FindSegment(t.Context(), 100)
	require.NoError(t, err)
	_, err = f.archive.ReadMedia(t.Context(), testID, segment.FindExtent("144p"))
	require.ErrorIs(t, err, archive.ErrNotFound)

	assert.Contains(t, f.fetchBody("144p/100.m4s")[:400], "144p/200.0")
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.True(t, original.body == string(body), "the download has the original bytes")
	assert.Equal(t, http.StatusPartialContent, f.resumeDownload("clip.mp4", original.header.Get("ETag")).status)
	assert.Equal(t, http.StatusNotFound, f.fetchRange("72p/100.m4s", "").status)
}

func TestDownloadOfARemovedRungGetsNoBytesOfAnother(t *testing.T) {
	f := startFixture(t, "", newLargeLog(t))
	original := f.fetchBody("clip.mp4")
	response := f.sendRequest(http.MethodGet, "clip.mp4", "")
	defer response.Body.Close()
	f.thinRecording("72p")
	body, err := io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	assert.True(t, strings.HasPrefix(original, string(body)))
}

func TestTransientStoreErrorsDoNotReachTheClient(t *testing.T) {
	f := startFixture(t, "", newLargeLog(t))
	for _, name := range []string{"72p.m3u8", "72p/9.m4s", "clip.mp4?end_date=" + formatOffsetDate(2)} {
		f.store.pendingFailureCount.Store(1)
		f.fetchBody(name)
	}
	f.service.states.expireEntry(testID, 0)
	f.store.pendingFailureCount.Store(1)
	f.fetchRedirect(frontend.ReplayRequest{})

	original := f.fetchBody("clip.mp4")
	response := f.sendRequest(http.MethodGet, "clip.mp4", "")
	defer response.Body.Close()
	f.store.pendingFailureCount.Store(3 * maxRetryCount)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.True(t, original == string(body), "the download has the original bytes")
	assert.Negative(t, f.store.pendingFailureCount.Load())
}

func TestLibavformatWithABrowsersUserAgentGetsItsRangeOrAnError(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(5, true)
	log.appendEnd()
	f := startFixture(t, "", log)
	fetchRedirect := func(request httpserver.Request) (string, http.Header) {
		request.UserAgent = "Mozilla/5.0"
		return f.fetchRedirect(frontend.NewReplayRequest(&request, frontend.Target{}, 0))
	}
	for acceptEncoding, expected := range map[string]string{"": "max-age=86400, private", "identity": "no-store"} {
		_, fields := fetchRedirect(httpserver.Request{Range: "bytes=0-", AcceptEncoding: acceptEncoding})
		assert.Contains(t, fields.Get("Cache-Control"), expected, acceptEncoding)
	}
	name, _ := fetchRedirect(httpserver.Request{Range: "bytes=1000-", HasIcyMetadata: true})
	fetchStatus := func() int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.baseURL+name, nil)
		require.NoError(t, err)
		request.Header = http.Header{"Range": {"bytes=1000-"}, "User-Agent": {"Mozilla/5.0"}, "Icy-Metadata": {"1"}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	assert.Equal(t, http.StatusPartialContent, fetchStatus())
	f.thinRecording("72p")
	f.service.states.expireEntry(testID, 0)
	assert.Equal(t, http.StatusPreconditionFailed, fetchStatus())
}

func TestKnownIssueRangesAtARouterCannotNameTheirFile(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(3, true)
	f := startFixture(t, "", log)
	fetchThroughRouter := func(rangeValue string) answer {
		name, _ := f.fetchRedirect(frontend.ReplayRequest{Range: rangeValue})
		return f.fetchRange(name, rangeValue)
	}
	growing := fetchThroughRouter("")
	log.appendSegments(2, true)
	log.appendEnd()
	f.writeLog(log)
	f.service.states.expireEntry(testID, 0)
	bounded := fetchThroughRouter("bytes=1000-1999")
	require.Equal(t, http.StatusPartialContent, bounded.status, "if the range is refused, make this test assert that")
	require.NotEqual(t, growing.body[1000:2000], bounded.body)
	require.Equal(t, http.StatusOK, fetchThroughRouter("bytes=1000-").status, "if the download of a finished file resumes, make this test assert that")
	t.Skip("expected failure of MEDIA-601: a bounded range is of another file, and an open one gets the whole file")
}
