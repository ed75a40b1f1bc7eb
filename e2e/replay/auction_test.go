//go:build e2e

package replay

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

// writeAuction writes a show in which one cue has 20 revisions a second.
func (s *show) writeAuction(seconds int) {
	s.addCounter(1, "", 72)
	s.next.DiscontinuityCount--
	templates, startDate := s.records, s.next.CaptureDate
	var current media.Cue
	for index := range seconds * len(templates) {
		template := templates[index%len(templates)]
		record := &media.Record{Header: s.next, Payload: template.Payload}
		record.Duration, record.EndsSegment, record.Parts = template.Duration, template.EndsSegment, template.Parts
		for range 4 {
			if current.EndDate, current.EndReason = record.CaptureDate, media.CueUpdated; current.Revision > 0 {
				record.Cues = append(record.Cues, current)
			}
			current = media.Cue{
				ID: "lot", Revision: current.Revision + 1, StartDate: record.CaptureDate, Duration: 24*time.Hour - record.CaptureDate.Sub(startDate),
				Attributes: []media.CueAttribute{{Name: "DURATION", Value: "86400"}, {Name: "PRICE", Value: fmt.Sprint("$", current.Revision)}, {Name: "TITLE", Value: "Linen shirt"}},
			}
		}
		record.Cues = append(record.Cues, current)
		if s.addRecord(record); len(s.records) >= 100 && record.EndsSegment {
			s.writeRecords()
		}
	}
	s.writeEnd()
}

//ci:extended its requests have time limits
func TestHourOfAnAuctionIsQuickToReplayAndToList(t *testing.T) {
	const seconds = 3600
	s := startShow(t)
	s.writeAuction(seconds)
	directory := fmt.Sprintf("%s/replay/shop/%v/", s.cluster.ListNodes(topology.RoleEdge)[0].URL, s.id.BroadcastID)
	measureCall := func(name string, timeLimit time.Duration, call func() string) string {
		startTime := time.Now()
		text := call()
		t.Logf("%s took %v, and has %d bytes", name, time.Since(startTime), len(text))
		assert.Less(t, time.Since(startTime), timeLimit, name)
		return text
	}
	for _, name := range []string{"recording.json", "segments.json?date=" + s.formatDate(seconds/2), "72p.m3u8?start_date=" + s.formatDate(seconds-60), "72p.m3u8"} {
		text := measureCall(name, time.Second, func() string {
			statusCode, body := harness.FetchURL(t, directory+name)
			require.Equal(t, http.StatusOK, statusCode, body)
			return body
		})
		assert.LessOrEqual(t, strings.Count(text, "#EXT-X-DATERANGE"), seconds+100)
	}
	measureCall("the list of broadcasts", time.Second, func() string { return harness.RunChannelCommand(t, s.cluster, "broadcasts", "shop") })
	measureCall("the broadcast", 5*time.Second, func() string {
		return harness.RunChannelCommand(t, s.cluster, "broadcast", "shop", s.id.BroadcastID.String())
	})
	list, err := s.cluster.Admin.ListBroadcasts(t.Context(), "shop", url.Values{})
	require.NoError(t, err)
	require.Len(t, list.Broadcasts[0].Cues, 20*seconds)
}
