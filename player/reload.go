package player

import (
	"slices"
	"time"
)

// maxReloadCount bounds the playlist requests that are outstanding on the active connection.
const maxReloadCount = 4

// maxReloadPause is the age of a playlist from which a busy link no longer postpones the next, so that cues stay current.
const maxReloadPause = 1500 * time.Millisecond

// joinSegmentCount is the number of segments after a join in which the live clock uses the edge's send times. The first
// playlist's newest part is up to a part duration old, and on a slow link every later playlist waits behind media.
const joinSegmentCount = 10

// reload is an outstanding request for a playlist of either kind.
type reload struct {
	request     RequestID
	connection  ConnectionID
	rung        int
	requestTime time.Duration
	// sendTime is on the edge's clock, or 0.
	sendTime time.Duration
	// upstreamDelay is the time from the writer to the edge.
	upstreamDelay time.Duration
	// bitrateCeiling is in bit/s, or 0.
	bitrateCeiling int
}

func (s *session) findReload(request RequestID) int {
	return slices.IndexFunc(s.reloads, func(candidate reload) bool { return candidate.request == request })
}

// takeReload removes a reload that has been answered. The connection is nil if the request is not a reload.
func (s *session) takeReload(request RequestID) (reload, *connection) {
	index := s.findReload(request)
	if index < 0 {
		return reload{}, nil
	}
	answered := s.reloads[index]
	s.reloads = slices.Delete(s.reloads, index, index+1)
	return answered, s.findConnection(answered.connection)
}

// requestPlaylists keeps a request outstanding on each established connection.
func (s *session) requestPlaylists(now time.Duration) {
	for slot := range s.connections.all {
		switch {
		case !slot.isConnected || slices.ContainsFunc(s.reloads, func(r reload) bool { return r.connection == slot.id }):
		case now < slot.retryTime:
			s.wakeAt(slot.retryTime)
		case slot.edgeIndex == routerIndex:
			s.sendReload(now, slot, Request{Kind: RequestMultivariant})
		case s.playlist == nil || (!s.playlist.HasEnded && !s.isListingAhead(now, slot)):
			s.requestPlaylist(now, slot)
		}
	}
}

// isListingAhead reports that the link is busy with parts that are already listed. Playlists would take 8% of the
// lowest rung's bytes from them. A gap part that is being tried on another rung does not count: the cursor waits
// behind it, and only a newer playlist can show that the segment has expired. Nor do parts that a CDN holds back.
func (s *session) isListingAhead(now time.Duration, slot *connection) bool {
	return s.strategy.FetchMode == FetchPipelined && slot.id == s.failover.active && now < s.playlistRequestTime+maxReloadPause &&
		s.cursor.position.IsBefore(s.playlist.Hint) && s.findFirstOutstanding() < len(s.queue) &&
		!s.queue[len(s.queue)-1].IsGap && (!s.isOnCDN(slot) || s.measurePartWait(now) <= maxCacheDelay)
}

// ensureListing sends a playlist request ahead of the request for an unlisted part that already exists, unless one
// that will list it is on its way. A part plays only once it is listed, and on a slow link a playlist that was
// requested later would wait behind a whole window of media.
func (s *session) ensureListing(now time.Duration, part *Part) {
	existenceTime := s.clock.earliestArrival(part) - s.roundTrip.minimum
	isCovered := len(s.reloads) > 0 && s.reloads[len(s.reloads)-1].requestTime > existenceTime
	if now > existenceTime && !isCovered && len(s.reloads) < maxReloadCount {
		s.requestPlaylist(now, s.findActive())
	}
}

func (s *session) requestPlaylist(now time.Duration, slot *connection) {
	request := Request{Kind: RequestPlaylist, IsBlocking: true, Rung: s.rung}
	if s.playlist != nil {
		request.Position, request.IsDelta = s.playlist.Hint, s.playlist.hasDeltaUpdates
		if slot.id == s.failover.active && s.isOnCDN(slot) {
			request.Position = s.selectAwaitedPosition(now)
		}
	}
	if s.nextRung != noRung && s.strategy.FetchMode == FetchListed {
		next, _ := s.playlist.part(s.cursor.position)
		request.Rung = s.findPresentRung(s.nextRung, next.Position)
		s.nextRung = request.Rung
		if request.Rung != s.playlistRung {
			request.Position = s.playlist.lastPart().Position
		}
	}
	if s.hasShedRung {
		request.Rung = min(request.Rung, s.findMaxRung())
	}
	// On a CDN, a second URL for each part would double the misses.
	request.AcceptsNextPart = s.playlist != nil && request.Rung == s.playlistRung && slot.id == s.failover.active && !s.isOnCDN(slot)
	s.sendReload(now, slot, request)
}

func (s *session) sendReload(now time.Duration, slot *connection, request Request) {
	s.reloads = append(s.reloads, reload{request: s.send(slot, request), connection: slot.id, rung: request.Rung, requestTime: now})
}

// adoptPlaylist accepts a playlist unless it is older than the known one, so the player never goes backwards.
func (s *session) adoptPlaylist(now time.Duration, slot *connection, answered reload, playlist *Playlist) {
	if playlist.NextPart != nil {
		if s.playlist == nil || s.playlist.HasEnded || s.playlist.Hint != playlist.NextPart.Position || answered.rung != s.playlistRung {
			slot.retryTime = answered.requestTime + refusalDelay/4 // Another answer has overtaken it.
			return
		}
		playlist = s.playlist.appendNextPart(playlist.NextPart)
	}
	if playlist.HasEnded && (len(playlist.Parts) == 0 || s.playlist == nil) {
		if s.playlist != nil {
			s.collectCues(now, playlist.Cues)
		}
		s.finishBroadcast(now) // An ended broadcast stays listed for a while, and must not be replayed as if it were live.
		return
	}
	isFirst, order := s.playlist == nil, 1
	if !isFirst {
		order = playlist.lastPart().Position.Compare(s.playlist.lastPart().Position)
	}
	if slot.id == s.migration.connection && !s.finishMigration(now, slot, order) {
		return
	}
	if order < 0 || (order == 0 && !playlist.HasEnded && answered.rung == s.playlistRung) {
		slot.retryTime = answered.requestTime + refusalDelay/4 // A stale cache must not cause a busy loop.
		return
	}
	if order > 0 {
		if slot.id != s.failover.active {
			s.activate(now, slot)
		} else {
			s.recordEdgeAnswer(now, s.sendClock.removeQueueingDelay(now, answered), answered.requestTime)
		}
		arrivalTime := now
		if playlist.Hint.Sequence < s.joinPosition.Sequence+joinSegmentCount {
			// The bound limits the effect of a step of the edge's clock.
			arrivalTime = max(now-playlist.partTarget, s.sendClock.removeQueueingDelay(now, answered))
		}
		lag := s.clock.addSample(arrivalTime, playlist, answered.upstreamDelay) + now - arrivalTime
		linkLag := s.sendClock.measureLinkLag(now, answered, lag, now-s.arrivals.lastByteTime)
		// On a long round trip the request comes after the part, which is no sign of a queue.
		waitTime := max(0, now-answered.requestTime-s.roundTrip.minimum)
		if s.failover.isSourceLate {
			waitTime = 0 // The edge has said that it waits for its source.
		}
		s.roundTrip.addLag(min(lag, waitTime), min(linkLag, waitTime))
		s.detectLadderChange(now, playlist)
		s.endFailover(now, slot)
		s.reviewPathway(now, slot, min(linkLag, waitTime), waitTime)
		s.reviewEdge(now)
		s.bitrateCeiling, s.playlistRequestTime = answered.bitrateCeiling, max(s.playlistRequestTime, answered.requestTime)
		s.canPredict, s.fetchResumeTime, s.refusalStatus = !playlist.lastPart().IsGap, 0, 0
	}
	var knownAge time.Duration
	if !isFirst {
		knownAge = playlist.lastPart().Date - s.playlist.lastPart().Date
	}
	s.playlist, s.playlistRung, s.knownCues = playlist, answered.rung, retainRevisions(s.knownCues, playlist.Cues, knownAge)
	s.collectCues(now, playlist.Cues)
	s.reconcileQueue()
	if order > 0 {
		s.updateDeadlineExtension()
		s.refreshLadder(now, slot)
	}
	if isFirst {
		s.joinPosition = playlist.Hint
	}
	if isFirst || s.isAheadOfChannel(now) {
		s.jumpTo(s.findStartSegment(now))
	}
}

// findStartSegment returns the segment with which playback begins at now.
func (s *session) findStartSegment(now time.Duration) Position {
	holdBack := (s.playlist.partHoldBack + s.pathDelay()).Seconds()
	startLag := convertSeconds(s.strategy.Controller.StartLatency(holdBack)) - s.pathDelay()
	return s.playlist.findSegmentAt(s.clock.liveDate(now) - max(startLag, s.playlist.partTarget))
}
