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
	// maxMediaRequestCount leaves room for an init section and for playlists.
	maxMediaRequestCount = MaxRequestCount - MaxConnectionCount - maxReloadCount
	// maxLookahead is within the time for which an edge holds a request for a future part.
	maxLookahead = 1500 * time.Millisecond
	// maxQueueLength bounds the buffer of a player that has fallen far behind.
	maxQueueLength = 256
	// absentSegmentCount is the number of segments for which a rung is avoided after a part of it was absent.
	absentSegmentCount = 4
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
func (p *Player) fetchMedia(now time.Duration) {
	for len(p.queue) < maxQueueLength {
		part, isListed := p.playlist.part(p.cursor.position)
		if (!isListed && p.playlist.HasEnded) || !p.mayRequest(now, &part, isListed) {
			return
		}
		if part.Position.Sequence > p.cursor.position.Sequence+1 {
			p.cursor.rung = noRung
		}
		if p.skipLateSegment(now, &part) {
			continue
		}
		if rung, isChosen := p.chooseRung(now, &part); isChosen {
			if p.strategy.FetchMode == FetchListed && rung != p.playlistRung {
				p.nextRung = rung
				return
			}
			p.requestPart(now, &part, isListed, rung)
		}
	}
}

func (p *Player) mayRequest(now time.Duration, part *Part, isListed bool) bool {
	if now < p.fetchResumeTime {
		p.wakeAt(p.fetchResumeTime)
		return false
	}
	outstandingCount := len(p.queue) - p.findFirstOutstanding()
	isAnnounced := isListed || part.Position == p.playlist.Hint
	switch p.strategy.FetchMode {
	case FetchListed:
		return outstandingCount == 0 && isListed && (p.nextRung == noRung || p.nextRung == p.playlistRung)
	case FetchHinted, FetchSegment:
		return outstandingCount == 0 && isAnnounced
	}
	// Another rung probably lacks a gap segment too, so its first part is tried alone.
	if part.IsGap && part.Position.Part == 1 && outstandingCount > 0 {
		return false
	}
	lookahead := min(p.roundTrip.get()+p.strategy.Lookahead, maxLookahead)
	isDue := isAnnounced || (p.canPredict && p.clock.earliestArrival(part)-now <= lookahead)
	return isDue && outstandingCount < maxMediaRequestCount && p.isWindowOpen()
}

// isWindowOpen bounds the outstanding bytes. Those that have left the edge cannot be cancelled, so after a sudden
// drop in rate they delay everything behind them. Two requests are always allowed, to keep the link busy.
func (p *Player) isWindowOpen() bool {
	requestCount, byteCount := 0, 0.0
	for index := p.findFirstOutstanding(); index < len(p.queue); index++ {
		if outstanding := &p.queue[index]; !outstanding.isReceived && !outstanding.isSuperseded {
			requestCount, byteCount = requestCount+1, byteCount+outstanding.remainingByteCount()
		}
	}
	if requestCount < 2 {
		return true
	}
	throughput := max(p.strategy.Estimator.Throughput(), p.arrivals.recentThroughput)
	return byteCount < p.strategy.MinWindowBytes+throughput/8*(p.roundTrip.minimum+p.strategy.WindowTime).Seconds() &&
		byteCount < p.strategy.MaxWindowBytes+p.bitrates[p.rung]/8*p.roundTrip.get().Seconds()
}

// chooseRung returns the rung on which to request the part at the cursor. If it cannot be requested, chooseRung
// moves the cursor instead.
func (p *Player) chooseRung(now time.Duration, part *Part) (rung int, isChosen bool) {
	if part.Position.Sequence > p.absence.sequence+absentSegmentCount {
		p.absence.rungs = 0
	}
	nextSegment := Position{Sequence: part.Position.Sequence + 1}
	switch {
	case p.cursor.rung == noRung && part.Position.Part > 0:
		p.cursor.position = Position{Sequence: part.Position.Sequence}
		return 0, false
	case part.Position.Part > 0 || (!part.IsIndependent && !part.IsGap):
		if rung = p.cursor.rung; rung == noRung {
			p.cursor.position = nextSegment
			return 0, false
		}
	case p.nextRung != noRung:
		rung = p.nextRung
	default:
		rung = min(p.strategy.Selector.SelectRung(p.describeFetch(now, part)), p.findMaxRung())
	}
	if p.cursor.rung != rung || part.Position.Part == 0 {
		rung = p.absence.rungs.FindNearestOther(rung, len(p.bitrates))
	}
	if part.IsGap && rung == p.playlistRung {
		p.markAbsent(rung, part.Position)
		return 0, false
	}
	return rung, true
}

// markAbsent restarts the segment on another rung. It skips the segment if the loss is the channel's: no rung has
// the part, or the playlist shows a gap from the segment's start that has already ended.
func (p *Player) markAbsent(rung int, position Position) {
	if position.Sequence != p.absence.sequence {
		p.absence.sequence, p.absence.sequenceRungs = position.Sequence, 0
	}
	p.absence.sequenceRungs.Add(rung)
	p.absence.rungs.Add(rung)
	if p.absence.rungs.Count() == len(p.bitrates) {
		p.absence.rungs = p.absence.sequenceRungs
	}
	p.cursor, p.nextRung = cursor{position: Position{Sequence: position.Sequence}, rung: noRung}, 0
	first, _ := p.playlist.part(p.cursor.position)
	last := p.playlist.lastPart()
	isPastGap := first.IsGap && !last.IsGap && last.Position.Sequence > position.Sequence+1
	if isPastGap || p.absence.sequenceRungs.Count() == len(p.bitrates) {
		p.absence.rungs, p.nextRung = 0, noRung
		p.cursor.position.Sequence++
	}
}

func (p *Player) requestPart(now time.Duration, part *Part, isListed bool, rung int) {
	if !isListed && p.strategy.FetchMode == FetchPipelined {
		p.ensureListing(now, part)
	}
	next := entry{
		Part: *part, requestTime: now, bitrate: int(p.bitrates[rung]),
		rung: int8(rung), cursor: p.cursor, isListed: isListed, isHinted: !isListed,
	}
	if needed := (initSection{timeline: part.Timeline, id: part.InitID, isSet: true}); p.initSections[rung] != needed {
		p.initSections[rung] = needed
		p.sendMediaRequest(next, RequestInit)
	}
	p.cursor = cursor{position: getFollowingPosition(part.Position), rung: rung}
	p.rung, p.nextRung = rung, noRung
	if p.strategy.FetchMode == FetchSegment && part.Position.Part == 0 {
		p.cursor.position = Position{Sequence: part.Position.Sequence + 1}
		p.sendMediaRequest(next, RequestSegment)
	} else {
		p.sendMediaRequest(next, RequestPart)
	}
}

func (p *Player) sendMediaRequest(next entry, kind RequestKind) {
	next.kind, next.isListed = kind, next.isListed || kind == RequestInit
	next.request = p.send(p.findActive(), Request{
		Kind: kind, Rung: int(next.rung), Position: next.Position, Timeline: next.Timeline, InitID: next.InitID,
	})
	p.queue = append(p.queue, next)
}
