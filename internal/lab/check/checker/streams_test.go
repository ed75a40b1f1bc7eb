package checker

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/lab/check/history"
)

func TestEndOfAStreamNeedsACause(t *testing.T) {
	for name, test := range map[string]struct {
		query                       string
		isRestored                  bool
		expectedEnds, expectedOther int
	}{
		"restored":            {"&stream=7", true, 0, 0},
		"live":                {"&stream=7", false, 1, 0},
		"never listed":        {"&stream=8", true, 0, 1},
		"no stream was named": {"", false, 0, 1},
	} {
		f := newFixture(30)
		f.playlists[2].Path += "&stream=7"
		if test.isRestored {
			f.addFault(getPartTime(4), getPartTime(5), history.Fault{DeletesAllChannels: true})
		}
		f.addBlockingResponse(http.StatusGone, 10*millisecond).Path += test.query
		counts := f.check().Promises[P3].ViolationCounts
		assert.Equal(t, []int{test.expectedEnds, test.expectedOther}, []int{counts[ruleStreamEnded.name], counts[ruleUnclearRefusal.name]}, name)
	}
}

func TestStreamEndsBetweenBroadcastsOnlyAtTheDiscontinuityLimit(t *testing.T) {
	for discontinuity, expectedCount := range map[int]int{9: 1, 500_001: 0} {
		f := new(fixture)
		f.addEndedPlaylist(time.Second, "7", 1000, discontinuity)
		f.addResponse("240p.m3u8?stream=7", history.Time(0).Add(time.Minute)).Status = http.StatusGone
		assert.Equal(t, expectedCount, f.check().Promises[P3].ViolationCounts[ruleStreamEnded.name], "discontinuity number %d", discontinuity)
	}
}

func TestNumbersOfAStreamMustNotFallLongAfterItsEnd(t *testing.T) {
	for name, test := range map[string]struct {
		stream                  string
		sequence, discontinuity int
		expectedCount           int
	}{
		"rising":              {"7", 2000, 10, 0},
		"lower discontinuity": {"7", 2000, 0, 1},
		"lower sequence":      {"7", 500, 10, 1},
		"another stream":      {"8", 2000, 0, 0},
	} {
		f := new(fixture)
		f.addEndedPlaylist(time.Second, "7", 1000, 9)
		f.addEndedPlaylist(time.Hour, test.stream, test.sequence, test.discontinuity)
		assert.Equal(t, test.expectedCount, f.check().Promises[P2].ViolationCounts[ruleStreamBackwards.name], name)
	}
}

func (f *fixture) addEndedPlaylist(at time.Duration, stream string, sequence, discontinuity int) {
	f.addResponse("240p.m3u8?stream="+stream, history.Time(0).Add(at)).Text = fmt.Sprintf(
		"#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n#EXTINF:1,\n%s/240p/%d.m4s\n#EXT-X-ENDLIST\n",
		sequence, discontinuity, fixtureTimeline, sequence)
}

func TestDeletionExplainsTheEndOfAStreamThatWasListedWithinTheFreshnessBound(t *testing.T) {
	for partIndex, expectedCount := range map[int]int{7: 0, 9: 1} {
		f := newFixture(30)
		f.playlists[partIndex].Path += "&stream=7"
		f.addFault(getPartTime(4), getPartTime(5), history.Fault{DeletedChannel: "shop"})
		f.addBlockingResponse(http.StatusGone, 10*millisecond).Path += "&stream=7"
		assert.Equal(t, expectedCount, f.check().Promises[P3].ViolationCounts[ruleStreamEnded.name], "listed with part %d", partIndex)
	}
}
