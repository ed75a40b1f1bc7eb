package replay

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/archive/archivetest"
	"vaselka/internal/media"
	"vaselka/internal/transport/httpserver"
)

func TestRequestsWaitForWhatHappenedJustBeforeThem(t *testing.T) {
	// The recording has the first 2 s of a show that began 4 s before the request. A deal runs from 1 s for 10 minutes.
	for name, test := range map[string]struct {
		resource, query string
		status          int
	}{
		"a deal that has sold out": {"clip.mp4", "cue=sold", http.StatusFound},
		"a deal that has started":  {"index.m3u8", "cue=new", http.StatusOK},
		"a deal that still runs":   {"clip.mp4", "cue=new", http.StatusConflict},
		"an unknown deal":          {"clip.mp4", "cue=other", http.StatusNotFound},
		"a start without an end":   {"clip.mp4", "start_date=", http.StatusFound},
	} {
		t.Run(name, func(t *testing.T) {
			recordings, _ := archivetest.Open(t)
			synctest.Test(t, func(t *testing.T) {
				f := &fixture{TB: t, archive: recordings, service: NewService(Config{Archive: recordings})}
				log, startDate := newTestLog(t), time.Now().Add(-4*time.Second)
				deal := media.Cue{ID: "sold", Revision: 1, StartDate: startDate.Add(time.Second), Duration: 10 * time.Minute}
				log.next.CaptureDate, log.next.Cues = startDate, []media.Cue{deal}
				log.appendSegments(2, true)
				f.writeLog(log)
				if test.query == "start_date=" {
					test.query += formatDate(startDate.Add(3 * time.Second))
				}
				responses := make(chan *httpserver.Response, 1)
				go func() { responses <- f.route("latest/"+test.resource, test.query, "") }()
				time.Sleep(time.Second + pollInterval/2)

				deal.EndDate, deal.EndReason = startDate.Add(3*time.Second), media.CueSoldOut
				log.next.Cues = []media.Cue{deal, {ID: "new", Revision: 1, StartDate: deal.EndDate, Duration: 10 * time.Minute}}
				log.appendSegments(3, true)
				f.writeLog(log)
				writeDate := time.Now()
				response := <-responses
				assert.Equal(t, test.status, response.Status(), "%s", response.Body())
				assert.LessOrEqual(t, time.Since(writeDate), 2*pollInterval)
			})
		})
	}
}

func TestClipOfARunningShowLeavesOutTheHostsLastAbsence(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(3, true)
	log.appendGap()
	log.appendGap()
	f := startFixture(t, "", log)
	recorder := httptest.NewRecorder()
	httpserver.Endpoint(func(_ *httpserver.Request, respond func(*httpserver.Response)) {
		respond(f.route("latest/clip.mp4", "", ""))
	}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
	assert.Regexp(t, `^http://a/00000000000000a1/clip.mp4\?end_date=`+formatOffsetDate(3)+`&version=\w{16}$`, recorder.Header().Get("Location"))
}
