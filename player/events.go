package player

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	statusOK       = 200
	statusNotFound = 404
	// statusReset stands for a response that ended without a status or with an invalid body.
	statusReset       = 0
	statusUnavailable = 503
	// outageGap is the time without a media byte that counts as an outage and not as a low rate.
	outageGap = time.Second
)

// HandleTimer lets time pass. The driver first reports the progress of responses that are partly received.
func (p *Player) HandleTimer(now time.Duration) {
	p.act(p.advance(now))
}

// HandleConnected reports that a connection's handshakes have finished.
func (p *Player) HandleConnected(now time.Duration, connection ConnectionID) {
	now = p.advance(now)
	if slot := p.findConnection(connection); slot != nil {
		slot.isConnected = true
		p.failover.contactCount++
		p.scheduleAttempt(now, p.strategy.silenceTimeout+p.roundTrip.minimum)
		if slot.edgeIndex != routerIndex && p.failover.active == 0 {
			p.activate(now, slot)
		}
	}
	p.act(now)
}

// HandleDisconnected reports that a connection failed or was closed by the server, which ends its requests.
func (p *Player) HandleDisconnected(now time.Duration, connection ConnectionID) {
	now = p.advance(now)
	if slot := p.findConnection(connection); slot != nil {
		if !slot.isConnected {
			p.failover.contactCount++
		}
		p.releaseConnection(slot)
		p.scheduleRetry(now)
	}
	p.act(now)
}

// scheduleRetry follows an explicit refusal. Another server is tried at once, and the only one after a delay.
func (p *Player) scheduleRetry(now time.Duration) {
	if p.multivariant == nil {
		p.scheduleAttempt(now, 2*refusalDelay)
	} else {
		p.scheduleAttempt(now, 0)
	}
}

// HandleHeaders reports a response's status, when its first bytes arrive. A status other than 200 ends the request.
func (p *Player) HandleHeaders(now time.Duration, request RequestID, status int) {
	if status != statusOK {
		p.handleRefusal(p.advance(now), request, status)
	} else if index := p.findReload(request); index >= 0 {
		p.roundTrip.addResponseTime(now - p.reloads[index].requestTime)
		p.recordReceipt(now, p.findConnection(p.reloads[index].connection))
	} else if index := p.findEntry(request); index >= 0 {
		p.roundTrip.addResponseTime(now - p.queue[index].requestTime)
		p.HandleProgress(now, request, 0)
	}
}

// HandleFailure reports that a stream was reset, or that its body is invalid.
func (p *Player) HandleFailure(now time.Duration, request RequestID) {
	p.handleRefusal(p.advance(now), request, statusReset)
}

func (p *Player) handleRefusal(now time.Duration, request RequestID, status int) {
	if refused, slot := p.takeReload(request); slot != nil {
		slot.retryTime = refused.requestTime + 2*refusalDelay
		p.handlePlaylistRefusal(now, slot, status)
	} else if index := p.findEntry(request); index >= 0 {
		p.handleMediaRefusal(now, index, status)
	}
	p.act(now)
}

func (p *Player) handlePlaylistRefusal(now time.Duration, slot *connection, status int) {
	p.refusalStatus = status
	if status == statusUnavailable && slot.id == p.failover.active {
		p.recordReceipt(now, slot)
		p.canPredict = false
		return
	}
	if status == statusNotFound {
		p.failover.rotation = routerAttemptPeriod - 1 // The ladder may have changed.
	}
	p.closeConnection(slot)
	p.scheduleRetry(now)
}

func (p *Player) handleMediaRefusal(now time.Duration, index int, status int) {
	refused := p.queue[index]
	p.failover.receiveTime = now
	p.queue[index].request = 0
	p.truncateQueue(index)
	if status == statusNotFound && refused.isListed {
		p.markAbsent(int(refused.rung), refused.Position)
		return
	}
	// The prediction was wrong or the edge has a problem. The next playlist tells which.
	p.canPredict, p.fetchResumeTime = false, now+refusalDelay
}

func (p *Player) recordReceipt(now time.Duration, slot *connection) {
	if slot.id == p.failover.active {
		p.failover.receiveTime = max(p.failover.receiveTime, now)
	}
}

// HandleProgress reports the number of body bytes received by now, which may precede the previous event's time. It
// is cheap and causes no action.
func (p *Player) HandleProgress(now time.Duration, request RequestID, byteCount int) {
	if index := p.findEntry(request); index >= 0 {
		p.recordProgress(now, &p.queue[index], byteCount)
	} else if p.findReload(request) < 0 {
		p.failover.receiveTime = max(p.failover.receiveTime, now) // The rest of a cancelled response.
	}
}

func (p *Player) recordProgress(now time.Duration, transfer *entry, byteCount int) {
	received := int32(byteCount) - transfer.precedingByteCount
	if received <= transfer.byteCount && (transfer.hasHeaders || transfer.precedingByteCount > 0) {
		return
	}
	if !transfer.hasHeaders {
		transfer.hasHeaders, transfer.firstByteTime = true, now
	}
	transfer.byteCount = received
	p.hasResumed = p.hasResumed || now-p.lastByteTime > outageGap
	p.lastByteTime = now
	if now <= transfer.firstByteTime {
		transfer.firstReadByteCount = received
	}
	p.failover.receiveTime = max(p.failover.receiveTime, now)
	p.failover.progressTime = max(p.failover.progressTime, now)
}

// HandleChunk reports that one more part of a RequestSegment has arrived, after byteCount body bytes in total.
func (p *Player) HandleChunk(now time.Duration, request RequestID, byteCount int) {
	now = p.advance(now)
	if index := p.findEntry(request); index >= 0 {
		p.completeEntry(now, &p.queue[index], byteCount)
		p.continueSegment(now, index)
	}
	p.act(now)
}

// HandleComplete reports that a media response has ended after byteCount body bytes.
func (p *Player) HandleComplete(now time.Duration, request RequestID, byteCount int) {
	now = p.advance(now)
	switch index := p.findEntry(request); {
	case index < 0:
	case p.queue[index].kind == RequestSegment:
		p.queue = slices.Delete(p.queue, index, index+1)
	default:
		p.completeEntry(now, &p.queue[index], byteCount)
	}
	p.act(now)
}

func (p *Player) completeEntry(now time.Duration, transfer *entry, byteCount int) {
	p.recordProgress(now, transfer, byteCount)
	transfer.isReceived = true
	if transfer.kind != RequestInit {
		p.failover.contactCount = 0
		p.fetchState.Transfer = p.describeTransfer(now, transfer)
		bitCount, busyTime := p.fetchState.Transfer.MeasureService()
		p.recentThroughput = bitCount / busyTime
		if p.hasResumed {
			// The sample mostly measures the outage. Believing it would skip media that can still be on time.
			p.recentThroughput, p.hasResumed = max(p.recentThroughput, 2*p.bitrates[0]), false
		}
		p.strategy.estimator.AddSample(&p.fetchState.Transfer)
		p.strategy.selector.ObserveTransfer(&p.fetchState.Transfer)
	}
	p.lastCompletionTime = now
}

// HandleMultivariant completes a RequestMultivariant.
func (p *Player) HandleMultivariant(now time.Duration, request RequestID, multivariant *Multivariant) {
	now = p.advance(now)
	if _, slot := p.takeReload(request); slot != nil {
		p.adoptMultivariant(now, slot, multivariant)
	}
	p.act(now)
}

func (p *Player) adoptMultivariant(now time.Duration, slot *connection, multivariant *Multivariant) {
	if p.multivariant == nil || !p.multivariant.hasSameLadder(multivariant) {
		p.closeOthers(slot.id)
		p.adoptLadder(multivariant)
	}
	p.renumberEdges(multivariant.Rungs[0].Sources)
	p.multivariant, p.failover.firstEdgeIndex, p.failover.rotation = multivariant, 0, 0
	if p.getSource(0, 0).Server == p.source.Server {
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
		server := p.getSource(slot.edgeIndex, 0).Server
		if slot.edgeIndex = slices.IndexFunc(sources, func(source Source) bool { return source.Server == server }); slot.edgeIndex < 0 {
			p.closeConnection(slot)
		}
	}
}

// HandlePlaylist completes a RequestPlaylist.
func (p *Player) HandlePlaylist(now time.Duration, request RequestID, playlist *Playlist) {
	now = p.advance(now)
	if answered, slot := p.takeReload(request); slot != nil {
		p.recordReceipt(now, slot)
		p.adoptPlaylist(now, slot, answered, playlist)
	}
	p.act(now)
}

// adoptPlaylist accepts a playlist unless it is older than the known one, so the player never goes backwards.
func (p *Player) adoptPlaylist(now time.Duration, slot *connection, answered reload, playlist *Playlist) {
	if len(playlist.Parts) == 0 {
		p.Stop(now)
		return
	}
	isFirst, order := p.playlist == nil, 1
	if !isFirst {
		order = playlist.getLastPart().Position.Compare(p.playlist.getLastPart().Position)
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
		// On a long round trip the request comes after the part, which is no sign of a queue.
		p.roundTrip.addLag(max(0, min(lag, now-answered.requestTime-p.roundTrip.minimum)))
		p.failover = failover{active: slot.id, firstEdgeIndex: slot.edgeIndex, receiveTime: now, progressTime: now}
		p.canPredict, p.fetchResumeTime, p.refusalStatus = !playlist.getLastPart().IsGap, 0, 0
	}
	p.collectCues(playlist)
	p.playlist, p.playlistRung = playlist, answered.rung
	p.reconcileQueue()
	if isFirst {
		holdBack := (playlist.partHoldBack + p.getPathDelay()).Seconds()
		startLag := convertSeconds(p.strategy.controller.GetStartLatency(holdBack)) - p.getPathDelay()
		p.jumpTo(playlist.findSegmentAt(p.clock.getLiveDate(now) - max(startLag, playlist.partTarget)))
	}
}
