package replay

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

func TestPlaylistFollowsGapsTimelinesAndLadders(t *testing.T) {
	log := newVariedLog(t)
	firstRecords := log.records[:2]
	log.appendEnd()
	f := startFixture(t, "", log)
	require.Equal(t, `#EXTM3U
#EXT-X-VERSION:6
#EXT-X-TARGETDURATION:4
#EXT-X-MEDIA-SEQUENCE:0
#EXT-X-DISCONTINUITY-SEQUENCE:1
#EXT-X-PLAYLIST-TYPE:VOD
#EXT-X-MAP:URI="144p/init-0.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-01-07T12:00:00.000Z
#EXTINF:1,
144p/0.m4s
#EXTINF:1,
144p/1.m4s
#EXTINF:1,
144p/2.m4s
#EXT-X-GAP
#EXTINF:1,
144p/gap-3.m4s
#EXT-X-DISCONTINUITY
#EXT-X-PROGRAM-DATE-TIME:2027-01-07T12:00:04.000Z
#EXTINF:1,
144p/4.m4s
#EXTINF:1,
144p/5.m4s
#EXT-X-DISCONTINUITY
#EXT-X-DISCONTINUITY
#EXT-X-DISCONTINUITY
#EXT-X-MAP:URI="96p/init-6.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-01-07T12:00:06.000Z
#EXTINF:1,
96p/6.m4s
#EXTINF:1,
96p/7.m4s
#EXTINF:1,
96p/8.m4s
#EXT-X-DATERANGE:ID="a b",START-DATE="2027-01-07T12:00:01.200Z",X-TITLE="<Shirt>",X-PRICE="$19",PLANNED-DURATION=20,END-DATE="2027-01-07T12:00:02.500Z",X-END-REASON="updated"
#EXT-X-DATERANGE:ID="a b#2",START-DATE="2027-01-07T12:00:02.500Z",X-PRICE="$15",PLANNED-DURATION=18.7,END-DATE="2027-01-07T12:00:04.500Z",X-END-REASON="sold-out"
#EXT-X-ENDLIST
`, f.fetchBody("144p.m3u8"))
	for _, name := range []string{"72p.m3u8", "96p.m3u8", "144p.m3u8?in_band=1"} {
		for line := range strings.Lines(f.fetchBody(name)) {
			if uri, isMap := strings.CutPrefix(line, "#EXT-X-MAP:URI="); isMap || line[0] != '#' {
				assert.NotEmpty(t, f.fetchBody(strings.Trim(uri, "\"\n")))
			}
		}
	}
	assert.Contains(t, f.fetchBody("96p.m3u8"), "\n72p/0.m4s\n", "the highest rung below 96p stands for it")
	assert.Regexp(t, `(?s)\n144p/in-band-0.m4s\n.*\n96p/in-band-6.m4s\n`, f.fetchBody("144p.m3u8?in_band=1"))
	assert.NotContains(t, f.fetchBody("144p.m3u8?in_band=1&cue=a+b"), "in-band", "a range with one init section")

	segment := f.fetchRange("144p/0.m4s", "")
	assert.Equal(t, string(slices.Concat(firstRecords[0].PartPayload(1), firstRecords[1].PartPayload(1))), segment.body, "the bytes that were broadcast")
	assert.Equal(t, "max-age=3600, immutable", segment.header.Get("Cache-Control"))
	assert.Equal(t, http.StatusNotFound, f.fetchRange("144p/0-45000.m4s", "").status, "the name of a shorter segment with that number")
	assert.Equal(t, segment.body[4:8], f.fetchRange("144p/0.m4s", "bytes=4-7").body)
}

func TestPlaylistGrowsUnderOneURL(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(2, true)
	f := startFixture(t, "", log)
	first := f.fetchRange("72p.m3u8", "")
	assert.Equal(t, "max-age=1", first.header.Get("Cache-Control"))
	assert.NotContains(t, first.body, "PLAYLIST-TYPE")
	assert.NotContains(t, first.body, "ENDLIST")
	assert.Contains(t, f.fetchBody("72p.m3u8?end_date="+formatOffsetDate(2)), "ENDLIST", "a clip ends once the recording covers it")
	assert.NotContains(t, f.fetchBody("72p.m3u8?end_date="+formatOffsetDate(2.5)), "ENDLIST")
	assert.Equal(t, http.StatusServiceUnavailable, f.fetchRange("72p/2.m4s", "").status, "another edge may list that segment already")

	log.appendSegments(1, true)
	log.appendEnd()
	f.writeLog(log)
	require.Eventually(t, func() bool { return strings.HasSuffix(f.fetchBody("72p.m3u8"), "72p/2.m4s\n#EXT-X-ENDLIST\n") }, time.Minute, 20*time.Millisecond)
}

func TestSelectionStartsAtAKeyframeAndCoversItsDates(t *testing.T) {
	log := newVariedLog(t)
	log.appendSegments(2, false)
	log.appendEnd()
	f := startFixture(t, "", log)
	for query, expected := range map[string]string{
		"cue=a+b": "1 2 gap-3 4",
		"start_date=" + formatOffsetDate(1) + "&end_date=" + formatOffsetDate(2):       "1",
		"start_date=" + formatOffsetDate(1.999) + "&end_date=" + formatOffsetDate(2.1): "1 2",
		"start_date=2027-01-07T13:00:10.5+01:00":                                       "8 9 10",
		"start_date=2027-01-07t11:00:00z&end_date=2027-01-07T12:00:00.5Z&CMCD=su":      "0",
	} {
		var numbers []string
		for line := range strings.Lines(f.fetchBody("72p.m3u8?" + query)) {
			if _, name, isMedia := strings.Cut(line, "p/"); isMedia && line[0] != '#' {
				numbers = append(numbers, strings.TrimSuffix(name, ".m4s\n"))
			}
		}
		assert.Equal(t, expected, strings.Join(numbers, " "), query)
	}
}

func TestRefusalsNameTheFieldAndItsValue(t *testing.T) {
	f := startFixture(t, "", newVariedLog(t))
	for resource, expected := range map[string]struct {
		status int
		text   string
	}{
		"clip.mp4?start_date=yesterday":                  {400, `start_date is "yesterday"`},
		"clip.mp4?end_date=2027-01-07T12:00:05":          {400, "with a zone"},
		"clip.mp4?start_date=":                           {400, "start_date is"},
		"clip.mp4?cue=a&cue=b":                           {400, `cue is ["a" "b"]`},
		"clip.mp4?cue=%zz":                               {400, "malformed"},
		"clip.mp4?cue=a+b&end_date=2027-01-07T12:00:05Z": {400, "either"},
		"index.m3u8?start_date=2027-01-07T12:00:05Z&end_date=2027-01-07T12:00:05Z": {400, "after start_date"},
		"clip.mp4?start_date=1970-01-01T00:00:00Z&end_date=9999-01-01T00:00:00Z":   {400, "at most 12 hours"},
		"clip.mp4?start_date=2027-01-07T10:00:00Z&end_date=2027-01-07T11:00:00Z":   {404, "spans 2027-01-07T12:00:00Z to 2027-01-07T12:00:09Z"},
		"clip.mp4?start_date=2027-01-07T12:00:00Z&end_date=2027-01-07T12:01:00Z":   {409, "does not reach 2027-01-07T12:01:00Z yet"},
		"index.m3u8?cue=other":                      {404, `cue is "other"`},
		"clip.mp4?cue=a+b&rung=4k":                  {404, `rung is "4k", expected one of ["72p" "96p" "144p"]`},
		"thumbnail.jpg":                             {400, `date is ""`},
		"thumbnail.jpg?date=2027-01-07T12:00:03.5Z": {404, "has a gap"},
		"thumbnail.jpg?date=2020-01-07T12:00:00Z":   {404, "spans"},
		"72p/01.m4s":                                {404, "unknown path"},
	} {
		name, query, _ := strings.Cut(resource, "?")
		atEdge, atRouter := f.fetchRange(resource, ""), f.route("00000000000000a1/"+name, query, "")
		assert.Equal(t, [2]int{expected.status, expected.status}, [2]int{atEdge.status, atRouter.Status()}, resource)
		assert.Contains(t, atEdge.body, expected.text, resource)
		assert.Equal(t, "no-store", atEdge.header.Get("Cache-Control"), resource)
	}
	for _, resource := range []string{"a1/index.m3u8", "00000000000000A1/index.m3u8", "00000000000000a2/index.m3u8", "../index.m3u8", "latest/"} {
		assert.Equal(t, http.StatusNotFound, f.route(resource, "", "").Status(), resource)
	}
	otherChannel := frontend.ReplayRequest{ChannelID: testID.ChannelID + 1, Resource: "00000000000000a1/index.m3u8"}
	assert.Equal(t, http.StatusNotFound, f.service.Route(t.Context(), otherChannel, nil).Status(), "a later channel of the same name")
	assert.Zero(t, f.store.mediaReadCount.Load())
}

func TestRouterListsBothEdgesAndRedirectsTheRest(t *testing.T) {
	f := startFixture(t, "", newVariedLog(t))
	text := string(f.route("latest/index.m3u8", "cue=a%20b&other=%0A", "").Body()[0])
	assert.Equal(t, 6, strings.Count(text, "#EXT-X-STREAM-INF"))
	assert.Contains(t, text, "\nhttp://a/00000000000000a1/72p.m3u8?cue=a+b\n")
	assert.Contains(t, text, "\nhttp://b/00000000000000a1/144p.m3u8?cue=a+b\n")
	assert.Contains(t, string(f.route("latest/index.m3u8", "", "Lavf/59.27.100").Body()[0]), "72p.m3u8?in_band=1&keep_numbers=1\n")

	recorder := httptest.NewRecorder()
	httpserver.Endpoint(func(_ *httpserver.Request, respond func(*httpserver.Response)) {
		respond(f.route("latest/clip.mp4", "", ""))
	}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
	assert.Regexp(t, `^http://a/00000000000000a1/clip.mp4\?end_date=2027-01-07T12:00:09Z&version=\w{16}$`, recorder.Header().Get("Location"), "the file of a running show has a fixed end")
}

func TestWindowsCoverTheRecordingOnceWithItsCues(t *testing.T) {
	log := newVariedLog(t)
	log.appendSegments(200, true)
	log.appendEnd()
	f := startFixture(t, "", log)
	var current window
	require.NoError(t, json.Unmarshal([]byte(f.fetchBody("segments.json?date="+formatOffsetDate(2.5))), &current))
	require.Len(t, current.Cues, 2)
	assert.Equal(t, windowCue{
		ID: "a b", FirstStartDate: testStartDate.UnixMilli() + 1200, StartDate: testStartDate.UnixMilli() + 2500, PlannedEndDate: testStartDate.UnixMilli() + 21200,
		EndDate: testStartDate.UnixMilli() + 4500, EndReason: "sold-out", Attributes: map[string]string{"price": "$15"},
	}, current.Cues[1])
	assert.Equal(t, []int{0, 0}, current.Segments[1].Sizes)
	assert.Equal(t, "96p", current.Formats[current.Segments[4].FormatIndex][0].Name)
	for expectedNumber := uint64(2); ; {
		for _, segment := range current.Segments {
			require.Equal(t, expectedNumber, segment.Number)
			require.Equal(t, segment.Number == 4 || segment.Number == 6, segment.FollowsDiscontinuity)
			expectedNumber++
		}
		if current.IsLast {
			require.EqualValues(t, 209, expectedNumber)
			break
		}
		require.Zero(t, current.NextNumber%windowLength)
		name := fmt.Sprint("segments.json?number=", current.NextNumber)
		current = window{}
		require.NoError(t, json.Unmarshal([]byte(f.fetchBody(name)), &current))
	}
	assert.JSONEq(t, `{"startDate":1799323200000,"endDate":1799323409000,"isEnded":true,"markers":[{"date":1799323201200,"title":"<Shirt>"}]}`, f.fetchBody("recording.json"))
}

func FuzzParseRequest(f *testing.F) {
	f.Add("latest/clip.mp4", "start_date=2027-01-07T12:00:00.5+01:00&end_date=2027-01-07T12:00:01Z&rung=a%0Ab")
	f.Add("00000000000000a1/72p.m3u8", "cue=%22%0D%23&in_band")
	f.Add("00000000000000a1/72p/in-band-gap-12.m4s", "")
	f.Add("00000000000000a1/72p/silence-1190-init-12.mp4", "")
	f.Add("00000000000000a1/72p.m3u8", "silence=1190")
	f.Add("00000000000000a1/segments.json", "number=60")
	f.Fuzz(func(t *testing.T, resource, query string) {
		parsed, err := parseRequest(frontend.ReplayRequest{Resource: resource, Query: query})
		if err != nil {
			require.ErrorAs(t, err, new(refusal))
			return
		}
		canonical := parsed.formatQuery()
		require.NotRegexp(t, `[^!$-~]`, canonical, "a query is written into playlists and header fields")
		if parsed.kind < kindSegment {
			again, err := parseRequest(frontend.ReplayRequest{Resource: resource, Query: strings.TrimPrefix(canonical, "?")})
			require.NoError(t, err)
			again.Query = query
			require.Equal(t, parsed, again)
		}
	})
}
