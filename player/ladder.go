package player

import (
	"net/url"
	"slices"
	"strconv"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
)

// detectLadderChange precedes the adoption of playlist. A change may also have left the window during an outage.
func (s *session) detectLadderChange(now time.Duration, playlist *Playlist) {
	var knownSequence uint64
	hasMissedSegments := false
	if s.playlist != nil {
		knownSequence, hasMissedSegments = s.playlist.ladderChangeSequence, !playlist.Parts[0].Position.IsBefore(s.playlist.Hint)
	}
	if hasMissedSegments || playlist.ladderChangeSequence > knownSequence {
		s.ladderExpiryTime = now
	}
}

// refreshLadder asks the active edge for the multivariant playlist, at most once a segment, while the known one has
// expired or has another number of rungs than the media playlist. All viewers of a channel do so at once, which would
// overload the router.
func (s *session) refreshLadder(now time.Duration, active *connection) {
	isNeeded := s.ladderExpiryTime != 0 || s.playlist.rungCount != len(s.bitrates) || s.clock.needsRoundTrip
	if isNeeded && !s.playlist.HasEnded && s.playlist.Hint.Sequence != s.ladderSequence {
		s.ladderSequence = s.playlist.Hint.Sequence
		s.sendReload(now, active, Request{Kind: RequestMultivariant})
	}
}

// finishLadderRefresh follows an edge's multivariant playlist. That is small and not held, so unlike the other
// responses it can show that the round trip has grown.
func (s *session) finishLadderRefresh(now, requestTime time.Duration) {
	if requestTime >= s.ladderExpiryTime {
		s.ladderExpiryTime = 0
	}
	if s.clock.needsRoundTrip {
		s.roundTrip.minimum, s.clock.needsRoundTrip = now-requestTime, false
	}
}

func (s *session) adoptMultivariant(now time.Duration, slot *connection, multivariant *Multivariant) {
	if slot.edgeIndex == routerIndex && s.playlist != nil && isOtherStream(s.playlist, multivariant) {
		s.restart(now)
		return
	}
	s.adoptLadder(multivariant.Rungs)
	if slot.edgeIndex != routerIndex {
		s.multivariant = multivariant.replaceEdges(s.multivariant.Rungs[0].Sources)
		return
	}
	s.renumberEdges(multivariant.Rungs[0].Sources)
	s.multivariant, s.failover.firstEdgeIndex, s.failover.rotation = multivariant, 0, 0
	if s.failover.isBackupFull {
		s.failover.rotation = routerAttemptPeriod - 1
	}
	s.migration = migration{}
	if s.activeSource(0, 0).Server == s.source.Server {
		slot.edgeIndex = 0
		s.activate(now, slot)
		return
	}
	if s.playlist == nil && (s.nextSource != nil || s.needsRouter) {
		s.keepIdle(slot)
	} else {
		s.closeConnection(slot)
	}
	if s.reuseConnection(now, 0) {
		return
	}
	if active := s.findActive(); active == nil || active.edgeIndex != 0 || !s.isStale(now) {
		s.connect(now, 0)
	}
}

// isOtherStream reports whether next names a stream other than that of playlist's newest part.
func isOtherStream(playlist *Playlist, next *Multivariant) bool {
	query, _ := url.ParseQuery(next.Rungs[0].Sources[0].Query) // A malformed parameter is absent.
	streamID, err := strconv.ParseUint(query.Get(hls.StreamParameter), 10, 32)
	return err == nil && media.StreamID(streamID) != playlist.lastPart().Timeline.GetStreamID()
}

// restart joins the channel again. Another stream may have lower numbers, which the session would take for a stale edge's.
// The browser's player does the same outside its core, where it also replaces the media source.
func (s *session) restart(now time.Duration) {
	s.stop(now)
	next := s.newSession(s.source)
	next.strategy, next.stallCount = s.strategy, s.stallCount
	*s = next
	s.start(now)
}

// adoptLadder precedes the replacement of s.multivariant. Unless every rung keeps its index, it withdraws the media
// that has not been decoded, and continues on the rung with the nearest lower bitrate.
func (s *session) adoptLadder(rungs []Rung) {
	s.bitrates = make([]float64, len(rungs))
	for index, rung := range rungs {
		s.bitrates[index] = float64(rung.Bitrate)
	}
	if s.multivariant == nil || s.multivariant.isPrefixOf(rungs) {
		return
	}
	if index := slices.IndexFunc(s.queue, func(e entry) bool { return !e.isPlayable() }); index >= 0 {
		s.truncateQueue(index)
	}
	for _, outstanding := range s.reloads {
		s.driver.Cancel(outstanding.request)
	}
	s.reloads, s.rung = s.reloads[:0], s.findHighestRung(s.multivariant.Rungs[s.rung].Bitrate)
	s.nextRung, s.playlistRung, s.cursor.rung = noRung, noRung, noRung
	s.initSections, s.absence = [media.MaxRungCount]initSection{}, absence{}
}

// renumberEdges keeps the connections to the edges that are also in sources, and closes the others.
func (s *session) renumberEdges(sources []Source) {
	for slot := range s.connections.all {
		if slot.edgeIndex == routerIndex {
			continue
		}
		server := s.activeSource(slot.edgeIndex, 0).Server
		if slot.edgeIndex = slices.IndexFunc(sources, func(source Source) bool { return source.Server == server }); slot.edgeIndex < 0 {
			s.closeConnection(slot)
		}
	}
}
