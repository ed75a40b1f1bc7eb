package checker

import (
	"net/http"

	"vaselka/internal/lab/check/m3u8"
)

// A playlist URL that names a stream never shows a lower number, however long ago its last broadcast ended. It may end only
// when its channel is deleted or restored, or between two broadcasts once the discontinuity numbers must start again.
var (
	ruleStreamBackwards = rule{P2, "numbers of a stream went backwards"}
	ruleStreamEnded     = rule{P3, "stream ended without a cause"}
)

// discontinuityRestartCount is the number from which a cluster starts new streams, also for its other channels.
const discontinuityRestartCount = 500_000

// streamState describes the newest segment that the playlists of a stream have listed.
type streamState struct {
	sequence, discontinuity uint64
	isEnded                 bool
	listInstant             instant
}

func (c *checker) checkStreamOrder(e *exchange, playlist *m3u8.Playlist) {
	if e.stream == "" {
		return
	}
	newest, seen := &playlist.Segments[len(playlist.Segments)-1], e.channel.streams[e.stream]
	if newest.Sequence < seen.sequence {
		// A playlist can be behind by less than its window, which checkPlaylistOrder judges.
		if e.SendTime.Sub(seen.listInstant.time) > retrievalWindow {
			c.reportExchange(ruleStreamBackwards, e, "newest segment is %d, but %d was listed at %v", newest.Sequence, seen.sequence, seen.listInstant.time)
		}
		return
	}
	if newest.Discontinuity < seen.discontinuity {
		c.reportExchange(ruleStreamBackwards, e, "segment %d has discontinuity number %d, but segment %d had %d",
			newest.Sequence, newest.Discontinuity, seen.sequence, seen.discontinuity)
	}
	e.channel.streams[e.stream] = streamState{newest.Sequence, newest.Discontinuity, playlist.IsEnded, e.endInstant()}
}

// isEndOfListedStream reports whether the answer to a playlist request ends a stream that has had a playlist.
func (e *exchange) isEndOfListedStream() bool {
	_, isListed := e.channel.streams[e.stream]
	return e.Status == http.StatusGone && isListed
}

func (c *checker) checkEndOfStream(e *exchange) {
	if e.Status != http.StatusGone || e.stream == "" {
		return
	}
	seen := e.channel.streams[e.stream]
	isRenumbered := seen.isEnded && c.hasReachedDiscontinuityLimit()
	// A far edge may list the stream once more after its deletion, from a barrier that had passed before.
	if !isRenumbered && !c.faults.isDeleted(e.channelName, period{seen.listInstant.time.Add(-freshnessBound), e.EndTime}) {
		c.reportExchange(ruleStreamEnded, e, "%q, although the stream was listed at %v", e.Text, seen.listInstant.time)
	}
}

func (c *checker) hasReachedDiscontinuityLimit() bool {
	for _, channel := range c.channels {
		for _, stream := range channel.streams {
			if stream.discontinuity >= discontinuityRestartCount {
				return true
			}
		}
	}
	return false
}
