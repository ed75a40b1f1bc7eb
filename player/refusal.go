package player

import (
	"strconv"
	"time"
)

const (
	statusOK        = 200
	statusNoContent = 204
	statusForbidden = 403
	statusNotFound  = 404
	// statusGone ends the stream that a playlist's URL names. The router has the next one's URL.
	statusGone = 410
	// statusReset stands for a response that ended without a status or with an invalid body.
	statusReset       = 0
	statusServerError = 500
	statusUnavailable = 503

	defaultRetryAfterSeconds = 1
	maxRetryAfterSeconds     = 60
	// The pause after each refusal for overload is a second longer, up to maxOverloadDelay. With its attempts on other
	// servers, a refused player then sends less than one request a second.
	maxOverloadDelay = 3 * time.Second
)

// refusal is a response whose status is not 200, with its Vaselka-Reason and Retry-After fields.
type refusal struct {
	status             int
	reason, retryAfter string
}

// isUpstream reports, for status 503, that the edge waits for its source, as the other edges probably do.
func (r refusal) isUpstream() bool {
	return r.reason == "not-ready" || r.reason == "unconfirmed" || r.reason == "" && r.retryAfter == ""
}

// getRetryDelay returns the time for which the server asks not to be sent requests. It is 0 for an edge that waits for
// its source, because only a held request finds the next part in time.
func (r refusal) getRetryDelay() time.Duration {
	if r.status != statusUnavailable || r.isUpstream() {
		return 0
	}
	seconds, err := strconv.ParseUint(r.retryAfter, 10, 64)
	if err != nil {
		seconds = defaultRetryAfterSeconds
	}
	return time.Duration(min(seconds, maxRetryAfterSeconds)) * time.Second
}

func (s *session) handleRefusal(now time.Duration, request RequestID, response refusal) {
	now = s.advance(now)
	if refused, slot := s.takeReload(request); slot != nil {
		slot.retryTime = refused.requestTime + 2*refusalDelay
		if s.isOnCDN(slot) {
			response = translateCDNRefusal(response)
			s.recordCDNRefusal(now, slot, refused)
		}
		if response.reason == "rung-shed" && refused.rung > 0 {
			s.handleShedRung(now, slot, refused.rung)
		} else {
			s.handlePlaylistRefusal(now, slot, refused.requestTime, response)
		}
	} else if index := s.findEntry(request); index >= 0 {
		if s.isOnCDN(s.findActive()) {
			response = translateCDNRefusal(response)
			s.recordCDNMediaRefusal(now, response)
		}
		s.handleMediaRefusal(now, index, response)
	} else if request == s.route.request {
		s.failStep(now, response.status == statusNotFound || response.status == statusForbidden || response.status == statusNoContent)
	}
	s.finishEvent(now)
}

func (s *session) handlePlaylistRefusal(now time.Duration, slot *connection, requestTime time.Duration, response refusal) {
	s.refusalStatus = response.status
	s.recordContact(now, slot)
	if response.status == statusUnavailable && response.isUpstream() && s.isOutsideSilentRegion(now, slot) {
		// That region may have had the channel's writer too. A held request finds the next writer's first part, and a rotation would back off.
		s.activate(now, slot)
		s.failover.firstEdgeIndex = slot.edgeIndex
	}
	isSuspended := response.status == statusUnavailable && response.reason == "suspended"
	if isSuspended && (slot.id != s.failover.active || s.failover.suspensionCheckTime == 0) {
		s.failover.suspensionCheckTime = now + s.addJitter(suspensionCheckInterval)
	}
	if response.status == statusUnavailable && slot.id == s.failover.active {
		s.recordEdgeAnswer(now, now, requestTime)
		retryDelay := response.getRetryDelay()
		if s.failover.isSourceLate = response.reason == "not-ready"; response.reason == "overloaded" {
			s.failover.overloadCount++
			retryDelay = max(retryDelay, min(time.Duration(s.failover.overloadCount)*time.Second, maxOverloadDelay))
		}
		s.pauseRequests(now + retryDelay)
		switch {
		case isSuspended:
			s.failover.progressTime = max(s.failover.progressTime, min(now+retryDelay, s.failover.suspensionCheckTime))
		case response.reason == "busy" && !s.failover.hasPaused:
			// The edge has asked for a pause, and a connection would cost more than that saves.
			s.failover.hasPaused, s.failover.progressTime = true, max(s.failover.progressTime, now+retryDelay)
		case !response.isUpstream():
			s.handleUnavailableEdge(now, response.reason)
		}
		return
	}
	if slot.edgeIndex == s.failover.firstEdgeIndex {
		s.recordEdgeFailure()
	}
	if response.status == statusNotFound || response.status == statusGone {
		s.failover.rotation = routerAttemptPeriod - 1 // The ladder or the stream may have changed.
		s.failover.restartBackoff(&s.failover.hasSeenNotFound)
	}
	if response.reason == "not-live" || response.status == statusGone {
		s.failover.limitBackoff(now)
	}
	isRouter := slot.edgeIndex == routerIndex
	if isRouter && response.status == statusNotFound && s.playlist != nil && !s.isPlaylistCurrent(now) {
		s.collectCues(now, nil) // The broadcast is over, and its last playlist has expired.
	}
	s.closeConnection(slot)
	s.scheduleRetry(now)
	switch {
	case !isRouter:
		s.failover.isBackupFull = s.failover.isBackupFull || response.reason == "overloaded" || response.reason == "busy"
	case s.multivariant == nil:
		s.failover.nextAttemptTime += response.getRetryDelay()
	default:
		// The known edges may return before the router lists them, so its refusal causes no backoff.
		s.failover.rotation, s.failover.nextAttemptTime, s.failover.contactCount = 0, now, max(0, s.failover.contactCount-1)
	}
}

// isOutsideSilentRegion reports whether the current edge is silent or disconnected, and slot is an attempt on an edge of another region.
func (s *session) isOutsideSilentRegion(now time.Duration, slot *connection) bool {
	return s.playlist != nil && slot.edgeIndex != routerIndex && slot.id != s.failover.active && !s.isStale(now) &&
		(slot.edgeIndex >= nearEdgeCount) != (s.failover.firstEdgeIndex >= nearEdgeCount)
}

// handleShedRung requests the lowest rung's playlist at once. That has the edge's bitrate ceiling. A segment of the
// shed rung that is incomplete starts again on the lowest.
func (s *session) handleShedRung(now time.Duration, slot *connection, rung int) {
	s.recordContact(now, slot)
	s.hasShedRung, s.bitrateCeiling, slot.retryTime = true, 1, 0
	if index := s.findFirstOutstanding(); index < len(s.queue) && int(s.queue[index].rung) >= rung {
		s.jumpTo(Position{Sequence: s.queue[index].Position.Sequence})
	}
}

func (s *session) handleMediaRefusal(now time.Duration, index int, response refusal) {
	refused := s.queue[index]
	s.failover.receiveTime = max(s.failover.receiveTime, now)
	s.queue[index].request = 0
	s.truncateQueue(index)
	if response.status == statusNotFound && refused.isListed {
		s.markAbsent(int(refused.rung), refused.Position)
		return
	}
	// The prediction was wrong or the edge has a problem. The next playlist tells which.
	s.canPredict, s.fetchResumeTime = false, now+max(refusalDelay, response.getRetryDelay())
}

// pauseRequests leaves the active connection idle until endTime, which does not count as silence.
func (s *session) pauseRequests(endTime time.Duration) {
	active := s.findActive()
	active.retryTime, s.fetchResumeTime = max(active.retryTime, endTime), max(s.fetchResumeTime, endTime)
	s.canPredict, s.failover.receiveTime = false, max(s.failover.receiveTime, endTime)
}
