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

func (s *session) handleTimer(now time.Duration) {
	s.finishEvent(s.advance(now))
}

func (s *session) handleConnected(now time.Duration, connection ConnectionID) {
	now = s.advance(now)
	if slot := s.findConnection(connection); slot != nil {
		slot.isConnected = true
		if !s.isDelayedBackup(slot.edgeIndex) {
			s.failover.contactCount++ // A pair of attempts counts once.
			if s.failover.active != 0 && slot.id != s.migration.connection {
				s.retryBudget.spend()
			}
		}
		s.scheduleAttempt(now, s.strategy.SilenceTimeout+s.roundTrip.minimum)
		if s.isDelayedBackup(slot.edgeIndex) {
			slot.retryTime = now + (now - slot.openTime) + backupDelay
		} else if slot.edgeIndex != routerIndex && s.failover.active == 0 {
			s.activate(now, slot)
		}
	}
	s.finishEvent(now)
}

func (s *session) recordDisconnection(now time.Duration, connection ConnectionID) {
	now = s.advance(now)
	if slot := s.findConnection(connection); slot != nil {
		if !slot.isConnected {
			s.failover.contactCount++
		}
		if slot.id == s.migration.connection {
			s.abandonMigration()
		}
		// An edge also closes a connection whose link has been down for long.
		isAfterSilence := slot.id == s.failover.active && now >= s.silenceDeadline()
		if slot.edgeIndex == s.failover.firstEdgeIndex && !isAfterSilence {
			s.recordEdgeFailure()
		}
		s.releaseConnection(slot)
		s.scheduleRetry(now)
	}
}

func (s *session) handleHeaders(now time.Duration, request RequestID) {
	if index := s.findReload(request); index >= 0 {
		s.roundTrip.addResponseTime(now - s.reloads[index].requestTime)
		s.recordReceipt(now, s.findConnection(s.reloads[index].connection))
	} else if index := s.findEntry(request); index >= 0 {
		s.roundTrip.addResponseTime(now - s.queue[index].requestTime)
		s.handleProgress(now, request, 0)
	}
}

func (s *session) handleRefusal(now time.Duration, request RequestID, status int, reason string) {
	now = s.advance(now)
	if refused, slot := s.takeReload(request); slot != nil {
		slot.retryTime = refused.requestTime + 2*refusalDelay
		s.handlePlaylistRefusal(now, slot, status, reason)
	} else if index := s.findEntry(request); index >= 0 {
		s.handleMediaRefusal(now, index, status)
	}
	s.finishEvent(now)
}

func (s *session) handlePlaylistRefusal(now time.Duration, slot *connection, status int, reason string) {
	s.refusalStatus = status
	if status == statusUnavailable && slot.id == s.failover.active {
		s.recordReceipt(now, slot)
		s.canPredict = false
		s.handleUnavailableEdge(now, reason)
		return
	}
	if slot.edgeIndex == s.failover.firstEdgeIndex {
		s.recordEdgeFailure()
	}
	if status == statusNotFound {
		s.failover.rotation = routerAttemptPeriod - 1 // The ladder may have changed.
	}
	isRouter := slot.edgeIndex == routerIndex
	s.closeConnection(slot)
	s.scheduleRetry(now)
	if isRouter && s.multivariant != nil {
		// The known edges may return before the router lists them, so its turn does not use up a backoff.
		s.failover.rotation, s.failover.nextAttemptTime = 0, now
	} else if reason == "overloaded" {
		s.failover.isBackupFull = true
	}
}

func (s *session) handleMediaRefusal(now time.Duration, index int, status int) {
	refused := s.queue[index]
	s.failover.receiveTime = now
	s.queue[index].request = 0
	s.truncateQueue(index)
	if status == statusNotFound && refused.isListed {
		s.markAbsent(int(refused.rung), refused.Position)
		return
	}
	// The prediction was wrong or the edge has a problem. The next playlist tells which.
	s.canPredict, s.fetchResumeTime = false, now+refusalDelay
}

func (s *session) recordReceipt(now time.Duration, slot *connection) {
	if slot.id == s.failover.active {
		s.failover.receiveTime = max(s.failover.receiveTime, now)
	}
}

func (s *session) handleProgress(now time.Duration, request RequestID, byteCount int) {
	if index := s.findEntry(request); index >= 0 {
		s.recordProgress(now, &s.queue[index], byteCount)
	} else if s.findReload(request) < 0 {
		s.failover.receiveTime = max(s.failover.receiveTime, now) // The rest of a cancelled response.
	}
}

func (s *session) handleChunk(now time.Duration, request RequestID, byteCount int) {
	now = s.advance(now)
	if index := s.findEntry(request); index >= 0 {
		s.completeEntry(now, &s.queue[index], byteCount)
		s.continueSegment(now, index)
	}
	s.finishEvent(now)
}

func (s *session) handleComplete(now time.Duration, request RequestID, byteCount int) {
	now = s.advance(now)
	switch index := s.findEntry(request); {
	case index < 0:
	case s.queue[index].kind == RequestSegment:
		s.queue = slices.Delete(s.queue, index, index+1)
	default:
		s.completeEntry(now, &s.queue[index], byteCount)
	}
	s.finishEvent(now)
}

func (s *session) handleMultivariant(now time.Duration, request RequestID, multivariant *Multivariant) {
	now = s.advance(now)
	if _, slot := s.takeReload(request); slot != nil {
		s.adoptMultivariant(now, slot, multivariant)
	}
	s.finishEvent(now)
}

func (s *session) handleSendTime(request RequestID, sendTime time.Duration) {
	if index := s.findReload(request); index >= 0 {
		s.reloads[index].sendTime = sendTime
	}
}

func (s *session) handlePlaylist(now time.Duration, request RequestID, playlist *Playlist) {
	now = s.advance(now)
	if answered, slot := s.takeReload(request); slot != nil {
		s.recordReceipt(now, slot)
		s.adoptPlaylist(now, slot, answered, playlist)
	}
	s.finishEvent(now)
}

func (s *session) handleBitrateCeiling(request RequestID, bitrate int) {
	if index := s.findReload(request); index >= 0 {
		s.reloads[index].bitrateCeiling = bitrate
	}
}
