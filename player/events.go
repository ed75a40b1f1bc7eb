package player

import (
	"slices"
	"time"
)

func (s *session) handleTimer(now time.Duration) {
	s.finishEvent(s.advance(now))
}

func (s *session) handleConnected(now time.Duration, connection ConnectionID) {
	now = s.advance(now)
	if slot := s.findConnection(connection); slot != nil {
		slot.isConnected = true
		if !s.config.HasConnectionPool {
			s.recordContact(now, slot)
		}
		if s.isDelayedBackup(slot.edgeIndex) {
			// The rest of a slow handshake was spent at a busy backup, and says nothing about the current edge.
			slot.retryTime = now + min(now-slot.openTime, (handshakeRoundTripCount+1)*s.roundTrip.minimum) + backupDelay
		} else if slot.edgeIndex != routerIndex && s.failover.active == 0 {
			s.activate(now, slot)
		}
	}
	s.finishEvent(now)
}

func (s *session) recordDisconnection(now time.Duration, connection ConnectionID) {
	now = s.advance(now)
	if slot := s.findConnection(connection); slot != nil {
		if !slot.isReached && s.failover.contactCount < routerAttemptPeriod {
			s.failover.contactCount++
		} else if slot.isReached {
			s.failover.restartBackoff(&s.failover.hasSeenReset)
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
		slot := s.findConnection(s.reloads[index].connection)
		s.roundTrip.addResponseTime(now-s.reloads[index].requestTime, slot.edgeIndex != routerIndex)
		s.recordReceipt(now, slot)
	} else if index := s.findEntry(request); index >= 0 {
		s.roundTrip.addResponseTime(now-s.queue[index].requestTime, true)
		s.handleProgress(now, request, 0)
	}
}

func (s *session) recordReceipt(now time.Duration, slot *connection) {
	s.recordContact(now, slot)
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
	if answered, slot := s.takeReload(request); slot != nil {
		if slot.edgeIndex != routerIndex {
			s.finishLadderRefresh(now, answered.requestTime)
		}
		s.adoptMultivariant(now, slot, multivariant)
	} else if request == s.route.request {
		s.handleRouteResponse(now, multivariant)
	}
	s.finishEvent(now)
}

func (s *session) handleSendTime(request RequestID, sendTime time.Duration) {
	if index := s.findReload(request); index >= 0 {
		s.reloads[index].sendTime = sendTime
	}
}

func (s *session) handleUpstreamDelay(request RequestID, delay time.Duration) {
	if index := s.findReload(request); index >= 0 {
		s.reloads[index].upstreamDelay = delay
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
