//go:build e2e

package replay

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/media"
)

func TestHLSJSFollowsAReplayWhoseGapIsFilled(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addCounter(20, "", 72)
	findRecord := func(second uint64) int {
		return slices.IndexFunc(s.records, func(record *media.Record) bool { return record.Sequence == s.records[0].Sequence+second })
	}
	// Second 12 is cut short, and second 13 is missing.
	head, filling, middle, tail := s.records[:findRecord(12)+2], s.records[findRecord(12):findRecord(14)], s.records[findRecord(14):findRecord(18)], s.records[findRecord(18):]
	writeRecords := func(records []*media.Record) {
		s.records = records
		s.writeRecords()
	}
	writeRecords(head)
	writeRecords(middle)
	harness.WaitForAnswer(t, s.formatURL("index.m3u8"), http.StatusOK, "")
	player := stockPlayers[0]
	player.start += `; globalThis.player = player; globalThis.errors = []; player.on(Hls.Events.ERROR, (_, { details }) => errors.push(details))`
	page := player.openPage(t, s.formatURL(""))
	harness.WaitForScript(t, page, "video.buffered.length > 0 && video.buffered.end(video.buffered.length - 1) > 17") // A gap makes it load another variant's playlist.
	writeRecords(filling)
	writeRecords(tail)
	harness.WaitForScript(t, page, `errors.includes("levelParsingError") || player.latestLevelDetails.endSN === 19`) // It compares only playlists that grow.
	s.writeEnd()
	harness.WaitForScript(t, page, `errors.includes("levelParsingError") || video.ended`)
	require.NotContains(t, harness.EvaluateScript[[]string](t, page, "errors"), "levelParsingError")

	playlistURL := harness.EvaluateScript[string](t, page, "player.latestLevelDetails.url")
	_, playlist := harness.FetchURL(t, playlistURL)
	require.NotContains(t, playlist, "#EXT-X-GAP")
	require.Len(t, decodeIndexes(t, "-i "+strings.TrimSpace(playlistURL), nil), 20*frameRate)

	inBandURL := strings.Replace(strings.TrimSpace(playlistURL), "play_gaps=1", "in_band=1&keep_numbers=1", 1)
	_, playlist = harness.FetchURL(t, inBandURL)
	require.Contains(t, playlist, "in-band-current-12.m4s")
	require.Len(t, decodeIndexes(t, "-i "+inBandURL, nil), 20*frameRate)
}
