package player

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// maxReloadCount bounds the playlist requests that are outstanding on the active connection.
const maxReloadCount = 4

// reload is an outstanding request for a media playlist or, on the router's connection, the multivariant playlist.
type reload struct {
	request     RequestID
	connection  ConnectionID
	rung        int
	requestTime time.Duration
	// sendTime is on the edge's clock, or 0.
	sendTime time.Duration
	// bitrateCeiling is in bit/s, or 0.
	bitrateCeiling int
}

func (p *Player) findReload(request RequestID) int {
	return slices.IndexFunc(p.reloads, func(candidate reload) bool { return candidate.request == request })
}

// takeReload removes a reload that has been answered. The connection is nil if the request is not a reload.
func (p *Player) takeReload(request RequestID) (reload, *connection) {
	index := p.findReload(request)
	if index < 0 {
		return reload{}, nil
	}
	answered := p.reloads[index]
	p.reloads = slices.Delete(p.reloads, index, index+1)
	return answered, p.findConnection(answered.connection)
}

// requestPlaylists keeps a request outstanding on each established connection.
func (p *Player) requestPlaylists(now time.Duration) {
	for index := range p.connections {
		slot := &p.connections[index]
		switch {
		case !slot.isConnected || slices.ContainsFunc(p.reloads, func(r reload) bool { return r.connection == slot.id }):
		case now < slot.retryTime:
			p.wakeAt(slot.retryTime)
		case slot.edgeIndex == routerIndex:
			p.sendReload(now, slot, Request{Kind: RequestMultivariant})
		case p.playlist == nil || (!p.playlist.HasEnded && !p.isListingAhead(slot)):
			p.requestPlaylist(now, slot)
		}
	}
}

// isListingAhead reports that the link is busy with parts that are already listed. Playlists would take 8% of the
// lowest rung's bytes from them. A gap part that is being tried on another rung does not count: the cursor waits
// behind it, and only a newer playlist can show that the segment has expired.
func (p *Player) isListingAhead(slot *connection) bool {
	return p.strategy.FetchMode == FetchPipelined && slot.id == p.failover.active &&
		p.cursor.position.IsBefore(p.playlist.Hint) && p.findFirstOutstanding() < len(p.queue) &&
		!p.queue[len(p.queue)-1].IsGap
}

// ensureListing sends a playlist request ahead of the request for an unlisted part that already exists, unless one
// that will list it is on its way. A part plays only once it is listed, and on a slow link a playlist that was
// requested later would wait behind a whole window of media.
func (p *Player) ensureListing(now time.Duration, part *Part) {
	existenceTime := p.clock.earliestArrival(part) - p.roundTrip.minimum
	isCovered := len(p.reloads) > 0 && p.reloads[len(p.reloads)-1].requestTime > existenceTime
	if now > existenceTime && !isCovered && len(p.reloads) < maxReloadCount {
		p.requestPlaylist(now, p.findActive())
	}
}

func (p *Player) requestPlaylist(now time.Duration, slot *connection) {
	request := Request{Kind: RequestPlaylist, IsBlocking: true, Rung: p.rung}
	if p.playlist != nil {
		request.Position = p.playlist.Hint
	}
	if p.nextRung != noRung && p.strategy.FetchMode == FetchListed {
		request.Rung = p.absence.rungs.FindNearestOther(p.nextRung, len(p.bitrates))
		p.nextRung = request.Rung
		if p.playlist != nil && request.Rung != p.playlistRung {
			request.Position = p.playlist.lastPart().Position
		}
	}
	p.sendReload(now, slot, request)
}

func (p *Player) sendReload(now time.Duration, slot *connection, request Request) {
	p.reloads = append(p.reloads, reload{request: p.send(slot, request), connection: slot.id, rung: request.Rung, requestTime: now})
}

func (p *Player) adoptMultivariant(now time.Duration, slot *connection, multivariant *Multivariant) {
	if p.multivariant == nil || !p.multivariant.hasSameLadder(multivariant) {
		p.closeOthers(slot.id)
		p.adoptLadder(multivariant)
	}
	p.renumberEdges(multivariant.Rungs[0].Sources)
	p.multivariant, p.failover.firstEdgeIndex, p.failover.rotation = multivariant, 0, 0
	p.failback = failback{}
	if p.activeSource(0, 0).Server == p.source.Server {
		slot.edgeIndex = 0
		p.activate(now, slot)
		return
	}
	p.closeConnection(slot)
	if active := p.findActive(); active == nil || active.edgeIndex != 0 || !p.isStale(now) {
		p.connect(now, 0)
	}
}

func (p *Player) adoptLadder(multivariant *Multivariant) {
	p.bitrates = make([]float64, len(multivariant.Rungs))
	for index, rung := range multivariant.Rungs {
		p.bitrates[index] = float64(rung.Bitrate)
	}
	p.rung, p.nextRung, p.playlistRung, p.cursor.rung = 0, noRung, noRung, noRung
	p.initSections, p.absence = [media.MaxRungCount]initSection{}, absence{}
}

// renumberEdges keeps the connections to the edges that are also in sources, and closes the others.
func (p *Player) renumberEdges(sources []Source) {
	for index := range p.connections {
		slot := &p.connections[index]
		if slot.id == 0 || slot.edgeIndex == routerIndex {
			continue
		}
		server := p.activeSource(slot.edgeIndex, 0).Server
		if slot.edgeIndex = slices.IndexFunc(sources, func(source Source) bool { return source.Server == server }); slot.edgeIndex < 0 {
			p.closeConnection(slot)
		}
	}
}

// adoptPlaylist accepts a playlist unless it is older than the known one, so the player never goes backwards.
func (p *Player) adoptPlaylist(now time.Duration, slot *connection, answered reload, playlist *Playlist) {
	if len(playlist.Parts) == 0 {
		p.Stop(now)
		return
	}
	isFirst, order := p.playlist == nil, 1
	if !isFirst {
		order = playlist.lastPart().Position.Compare(p.playlist.lastPart().Position)
	}
	if order == 0 && slot.id == p.failback.connection {
		p.activate(now, slot)
	}
	if order < 0 || (order == 0 && !playlist.HasEnded && answered.rung == p.playlistRung) {
		slot.retryTime = answered.requestTime + refusalDelay/4 // A stale cache must not cause a busy loop.
		return
	}
	if order > 0 {
		if slot.id != p.failover.active {
			p.activate(now, slot)
		}
		lag := p.clock.addSample(now, playlist)
		linkLag := p.sendClock.measureLinkLag(now, answered, lag, now-p.arrivals.lastByteTime)
		// On a long round trip the request comes after the part, which is no sign of a queue.
		waitTime := max(0, now-answered.requestTime-p.roundTrip.minimum)
		p.roundTrip.addLag(min(lag, waitTime), min(linkLag, waitTime))
		p.failover = failover{active: slot.id, firstEdgeIndex: slot.edgeIndex, receiveTime: now, progressTime: now}
		p.bitrateCeiling = answered.bitrateCeiling
		p.canPredict, p.fetchResumeTime, p.refusalStatus = !playlist.lastPart().IsGap, 0, 0
	}
	p.collectCues(playlist)
	p.playlist, p.playlistRung = playlist, answered.rung
	p.reconcileQueue()
	if isFirst || p.isAheadOfChannel(now) {
		holdBack := (playlist.partHoldBack + p.pathDelay()).Seconds()
		startLag := convertSeconds(p.strategy.Controller.StartLatency(holdBack)) - p.pathDelay()
		p.jumpTo(playlist.findSegmentAt(p.clock.liveDate(now) - max(startLag, playlist.partTarget)))
	}
}
