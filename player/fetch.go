package player

import (
	"time"

	"vaselka/player/abr"
)

// FetchMode is the way in which a player requests media.
type FetchMode uint8

const (
	// FetchPipelined requests parts about one round trip before they exist, several at a time.
	FetchPipelined FetchMode = iota
	// FetchListed requests one part at a time, after its rung's playlist lists it.
	FetchListed
	// FetchHinted requests one part at a time, up to the preload hint.
	FetchHinted
	// FetchSegment requests one segment at a time, and receives it in chunks.
	FetchSegment
)

const (
	// maxMediaRequestCount reserves requests for an init section and for playlists.
	maxMediaRequestCount = MaxRequestCount - MaxConnectionCount - maxReloadCount
	// maxLookahead is within the time for which an edge holds a request for a future part.
	maxLookahead = 1500 * time.Millisecond
	// maxQueueLength bounds the buffer of a player that has fallen far behind.
	maxQueueLength = 256
	// absentSegmentCount is the number of segments for which a rung is avoided after a part of it was absent.
	absentSegmentCount = 4
	// minLinkHeadroom is the ratio of link rate to bitrate that covers headers, playlists and catching up.
	minLinkHeadroom = 1.3
)

// initSection names the init section that the decoder has, or has on order, for one rung.
type initSection struct {
	timeline TimelineID
	id       uint64
	isSet    bool
}

// absence records the rungs that recently lacked a part.
type absence struct {
	rungs abr.RungSet
	// sequence is the newest segment that lacked a part, on sequenceRungs.
	sequence      uint64
	sequenceRungs abr.RungSet
}

// fetchMedia requests parts until the fetch mode's limit is reached.
func (s *session) fetchMedia(now time.Duration) {
	for len(s.queue) < maxQueueLength {
		part, isListed := s.playlist.part(s.cursor.position)
		if (!isListed && s.playlist.HasEnded) || !s.mayRequest(now, &part, isListed) {
			return
		}
		s.cursor.dropExpiredReference(s.playlist)
		if s.skipLateSegment(now, &part) {
			continue
		}
		if rung, isChosen := s.chooseRung(now, &part); isChosen {
			if s.strategy.FetchMode == FetchListed && rung != s.playlistRung {
				s.nextRung = rung
				return
			}
			s.requestPart(now, &part, isListed, rung)
		}
	}
}

func (s *session) mayRequest(now time.Duration, part *Part, isListed bool) bool {
	if now < s.fetchResumeTime {
		s.wakeAt(s.fetchResumeTime)
		return false
	}
	outstandingCount := len(s.queue) - s.findFirstOutstanding()
	isAnnounced := isListed || part.Position == s.playlist.Hint
	switch s.strategy.FetchMode {
	case FetchListed:
		return outstandingCount == 0 && isListed && (s.nextRung == noRung || s.nextRung == s.playlistRung)
	case FetchHinted, FetchSegment:
		return outstandingCount == 0 && isAnnounced
	}
	// Another rung probably lacks a gap segment too, so its first part is tried alone.
	if part.IsGap && part.Position.Part == 1 && outstandingCount > 0 {
		return false
	}
	lookahead := min(s.roundTrip.get()+s.strategy.Lookahead, maxLookahead)
	isDue := isAnnounced || (s.canPredict && s.clock.earliestArrival(part)-now <= lookahead)
	return isDue && outstandingCount < maxMediaRequestCount && s.isWindowOpen()
}

// isWindowOpen bounds the outstanding bytes. Those that have left the edge cannot be cancelled, so after a sudden
// drop in rate they delay everything behind them.
func (s *session) isWindowOpen() bool {
	requestCount, byteCount := 0, 0.0
	for index := s.findFirstOutstanding(); index < len(s.queue); index++ {
		if outstanding := &s.queue[index]; !outstanding.isReceived && !outstanding.isSuperseded {
			requestCount, byteCount = requestCount+1, byteCount+outstanding.remainingByteCount()
		}
	}
	if requestCount < max(1, s.strategy.MinRequestCount) {
		return true
	}
	// The lowest rung has no fallback, so the window must not hold it back on a link that is fast enough.
	if s.arrivals.recentLinkRate > minLinkHeadroom*s.bitrates[0] && byteCount < 2*s.bitrates[0]/8*s.roundTrip.get().Seconds() {
		return true
	}
	throughput := s.strategy.Estimator.Throughput()
	if recent := s.arrivals.recentThroughput; recent > 0 {
		throughput = min(max(throughput, recent), 2*recent)
	}
	return byteCount < s.strategy.MinWindowBytes+throughput/8*(s.roundTrip.minimum+s.strategy.WindowTime).Seconds() &&
		byteCount < s.strategy.MaxWindowBytes+s.bitrates[s.rung]/8*s.roundTrip.get().Seconds()
}

// chooseRung returns the rung on which to request the part at the cursor. If it cannot be requested, chooseRung
// moves the cursor instead.
func (s *session) chooseRung(now time.Duration, part *Part) (rung int, isChosen bool) {
	if part.Position.Sequence > s.absence.sequence+absentSegmentCount {
		s.absence.rungs = 0
	}
	nextSegment := Position{Sequence: part.Position.Sequence + 1}
	switch {
	case s.cursor.rung == noRung && part.Position.Part > 0:
		s.cursor.position = Position{Sequence: part.Position.Sequence}
		return 0, false
	case part.Position.Part > 0 || !part.IsIndependent:
		if rung = s.cursor.rung; rung == noRung {
			s.cursor.position = nextSegment
			return 0, false
		}
	case s.nextRung != noRung:
		rung = s.findPresentRung(s.nextRung, part.Position)
	default:
		rung = s.findPresentRung(s.strategy.Selector.SelectRung(s.describeFetch(now, part)), part.Position)
	}
	if part.IsGap && rung == s.playlistRung {
		s.markAbsent(rung, part.Position)
		return 0, false
	}
	return rung, true
}

// findPresentRung returns the rung to use in place of rung for the segment at position. It prefers one that has lacked
// no part recently. It exceeds rung or the edge's ceiling only if all lower rungs lack a part of this segment, and never
// exceeds Config.MaxBitrate.
func (s *session) findPresentRung(rung int, position Position) int {
	rung = min(rung, s.findMaxRung())
	if present := s.absence.rungs.FindNearestOther(rung, len(s.bitrates)); present <= rung {
		return present
	}
	if position.Sequence != s.absence.sequence {
		return rung
	}
	return s.absence.sequenceRungs.FindNearestOther(rung, s.countAllowedRungs())
}

// markAbsent restarts the segment on another rung. It skips the segment if no allowed rung has the part, or if
// the playlist shows a gap from the segment's start that has already ended.
func (s *session) markAbsent(rung int, position Position) {
	if position.Sequence != s.absence.sequence {
		s.absence.sequence, s.absence.sequenceRungs = position.Sequence, 0
	}
	s.absence.sequenceRungs.Add(rung)
	s.absence.rungs.Add(rung)
	if s.absence.rungs.HasAll(s.countAllowedRungs()) {
		s.absence.rungs = s.absence.sequenceRungs
	}
	s.cursor, s.nextRung = cursor{position: Position{Sequence: position.Sequence}, rung: noRung}, 0
	first, _ := s.playlist.part(s.cursor.position)
	last := s.playlist.lastPart()
	isPastGap := first.IsGap && !last.IsGap && last.Position.Sequence > position.Sequence+1
	if isPastGap || s.absence.sequenceRungs.HasAll(s.countAllowedRungs()) {
		s.absence.rungs, s.nextRung = 0, noRung
		s.cursor.position.Sequence++
	}
}

func (s *session) requestPart(now time.Duration, part *Part, isListed bool, rung int) {
	if !isListed && s.strategy.FetchMode == FetchPipelined {
		s.ensureListing(now, part)
	}
	next := entry{
		Part: *part, requestTime: now, bitrate: int(s.bitrates[rung]),
		rung: int8(rung), cursor: s.cursor, isListed: isListed, isHinted: !isListed,
	}
	if needed := (initSection{timeline: part.Timeline, id: part.InitID, isSet: true}); s.initSections[rung] != needed {
		s.initSections[rung] = needed
		s.sendMediaRequest(next, RequestInit)
	}
	s.cursor = cursor{position: getFollowingPosition(part.Position), rung: rung}
	s.rung, s.nextRung = rung, noRung
	if s.strategy.FetchMode == FetchSegment && part.Position.Part == 0 {
		s.cursor.position = Position{Sequence: part.Position.Sequence + 1}
		s.sendMediaRequest(next, RequestSegment)
	} else {
		s.sendMediaRequest(next, RequestPart)
	}
}

func (s *session) sendMediaRequest(next entry, kind RequestKind) {
	next.kind, next.isListed = kind, next.isListed || kind == RequestInit
	next.request = s.send(s.findActive(), Request{
		Kind: kind, Rung: int(next.rung), Position: next.Position, Timeline: next.Timeline, InitID: next.InitID,
	})
	s.queue = append(s.queue, next)
}
