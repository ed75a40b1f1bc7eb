package player

import (
	"slices"
	"time"
)

const (
	statusOK       = 200
	statusNotFound = 404
	// statusReset stands for a response that ended without a status or with an invalid body.
	statusReset       = 0
	statusUnavailable = 503
)

// HandleTimer lets time pass. The driver first reports the progress of responses that are partly received.
func (p *Player) HandleTimer(now time.Duration) {
	p.finishEvent(p.advance(now))
}

// HandleConnected reports that a connection's handshakes have finished.
func (p *Player) HandleConnected(now time.Duration, connection ConnectionID) {
	now = p.advance(now)
	if slot := p.findConnection(connection); slot != nil {
		slot.isConnected = true
		if !p.isDelayedBackup(slot.edgeIndex) {
			p.failover.contactCount++ // A pair of attempts counts once.
		}
		p.scheduleAttempt(now, p.strategy.SilenceTimeout+p.roundTrip.minimum)
		if p.isDelayedBackup(slot.edgeIndex) {
			slot.retryTime = now + (now - slot.openTime) + backupDelay
		} else if slot.edgeIndex != routerIndex && p.failover.active == 0 {
			p.activate(now, slot)
		}
	}
	p.finishEvent(now)
}

// HandleDisconnected reports that a connection failed or was closed by the server, which ends its requests.
func (p *Player) HandleDisconnected(now time.Duration, connection ConnectionID) {
	now = p.advance(now)
	if slot := p.findConnection(connection); slot != nil {
		if !slot.isConnected {
			p.failover.contactCount++
		}
		if slot.id == p.failback.connection {
			p.abandonPrimary()
		}
		// An edge also closes a connection whose link has been down for long.
		isAfterSilence := slot.id == p.failover.active && now >= p.silenceDeadline()
		if slot.edgeIndex == p.failover.firstEdgeIndex && !isAfterSilence {
			p.recordEdgeFailure()
		}
		p.releaseConnection(slot)
		p.scheduleRetry(now)
	}
	p.finishEvent(now)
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
	p.finishEvent(now)
}

func (p *Player) handlePlaylistRefusal(now time.Duration, slot *connection, status int) {
	p.refusalStatus = status
	if status == statusUnavailable && slot.id == p.failover.active {
		p.recordReceipt(now, slot)
		p.canPredict = false
		return
	}
	if slot.edgeIndex == p.failover.firstEdgeIndex {
		p.recordEdgeFailure()
	}
	if status == statusNotFound {
		p.failover.rotation = routerAttemptPeriod - 1 // The ladder may have changed.
	}
	isRouter := slot.edgeIndex == routerIndex
	p.closeConnection(slot)
	p.scheduleRetry(now)
	if isRouter && p.multivariant != nil {
		// The known edges may return before the router lists them, so its turn does not use up a backoff.
		p.failover.rotation, p.failover.nextAttemptTime = 0, now
	}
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

// HandleChunk reports that one more part of a RequestSegment has arrived, after byteCount body bytes in total.
func (p *Player) HandleChunk(now time.Duration, request RequestID, byteCount int) {
	now = p.advance(now)
	if index := p.findEntry(request); index >= 0 {
		p.completeEntry(now, &p.queue[index], byteCount)
		p.continueSegment(now, index)
	}
	p.finishEvent(now)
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
	p.finishEvent(now)
}

// HandleMultivariant completes a RequestMultivariant.
func (p *Player) HandleMultivariant(now time.Duration, request RequestID, multivariant *Multivariant) {
	now = p.advance(now)
	if _, slot := p.takeReload(request); slot != nil {
		p.adoptMultivariant(now, slot, multivariant)
	}
	p.finishEvent(now)
}

// HandleSendTime reports the result of ParseSendTime for a RequestPlaylist, before HandlePlaylist. Without it, the
// player takes a late edge for a congested link, and lowers its bitrate. It causes no action.
func (p *Player) HandleSendTime(request RequestID, sendTime time.Duration) {
	if index := p.findReload(request); index >= 0 {
		p.reloads[index].sendTime = sendTime
	}
}

// HandlePlaylist completes a RequestPlaylist.
func (p *Player) HandlePlaylist(now time.Duration, request RequestID, playlist *Playlist) {
	now = p.advance(now)
	if answered, slot := p.takeReload(request); slot != nil {
		p.recordReceipt(now, slot)
		p.adoptPlaylist(now, slot, answered, playlist)
	}
	p.finishEvent(now)
}
