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
	statusReset = 0
	// immediateRetryCount is the number of servers that are tried without delay when connections are refused.
	immediateRetryCount = 2 * routerAttemptPeriod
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
		if slot.edgeIndex == routerIndex && p.multivariant != nil {
			p.failover.nextAttemptTime = now // The network works, so an edge may answer before the router does.
		} else if slot.edgeIndex != routerIndex && p.failover.active == 0 {
			p.activate(now, slot)
		}
	}
	p.act(now)
}

// HandleDisconnected reports that a connection failed or was closed by the server, which ends its requests.
func (p *Player) HandleDisconnected(now time.Duration, connection ConnectionID) {
	now = p.advance(now)
	if slot := p.findConnection(connection); slot != nil {
		p.releaseConnection(slot)
		p.scheduleRetry(now)
	}
	p.act(now)
}

// scheduleRetry follows an explicit refusal. Other servers are tried at once, and then with backoff.
func (p *Player) scheduleRetry(now time.Duration) {
	const maxBackoffFactor = 5
	excessCount := p.failover.attemptCount - immediateRetryCount
	if p.multivariant == nil {
		excessCount = p.failover.attemptCount
	}
	p.failover.nextAttemptTime = now + p.addJitter(refusalDelay*time.Duration(min(max(excessCount, 0), maxBackoffFactor)))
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
		slot.retryTime = refused.requestTime + refusalDelay
		p.handlePlaylistRefusal(now, slot, status)
	} else if index := p.findEntry(request); index >= 0 {
		p.handleMediaRefusal(now, index, status)
	}
	p.act(now)
}

func (p *Player) handlePlaylistRefusal(now time.Duration, slot *connection, status int) {
	const statusUnavailable = 503
	p.refusalStatus = status
	if status != statusUnavailable || slot.edgeIndex == routerIndex || p.playlist == nil {
		p.closeConnection(slot)
		p.scheduleRetry(now)
		return
	}
	p.recordReceipt(now, slot)
	p.canPredict = false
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
		p.fetchState.Transfer = p.describeTransfer(now, transfer)
		bitCount, busyTime := p.fetchState.Transfer.MeasureService()
		p.recentThroughput = bitCount / busyTime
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
	// Edge indexes refer to the old list, so the connections to those edges end here.
	p.closeOthers(slot.id)
	if p.multivariant == nil || !p.multivariant.hasSameLadder(multivariant) {
		p.bitrates = make([]float64, len(multivariant.Rungs))
		for index, rung := range multivariant.Rungs {
			p.bitrates[index] = float64(rung.Bitrate)
		}
		p.rung, p.nextRung, p.playlistRung, p.cursor.rung = 0, noRung, noRung, noRung
		p.initSections, p.absence = [media.MaxRungCount]initSection{}, absence{}
	}
	p.multivariant, p.failover.edgeIndex = multivariant, 0
	p.failover.attemptCount += routerAttemptPeriod - 1 - (p.failover.attemptCount+routerAttemptPeriod-1)%routerAttemptPeriod
	if p.getSource(0, 0).Server == p.source.Server {
		slot.edgeIndex = 0
		p.activate(now, slot)
	} else {
		p.closeConnection(slot)
		p.connect(now, 0)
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
		p.roundTrip.addLag(lag)
		p.failover.progressTime, p.failover.attemptCount, p.failover.nextAttemptTime = now, 0, 0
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
