package player

import (
	"cmp"
	"time"
)

const (
	// routerAttemptPeriod makes every fourth attempt of a failover ask the router for other edges.
	routerAttemptPeriod = 4
	// primaryRotation is the index in a rotation of the attempt on the current edge.
	primaryRotation = 2
	// nearEdgeCount is the primary and the backup. A further edge is in another region, and is attempted after remoteDelay plus
	// the round trips of a handshake, unless one of the two has answered.
	nearEdgeCount = 2
	remoteDelay   = 300 * time.Millisecond
	// staleTimeout is the time without a new part after which an edge that still answers is raced against another.
	// Gap segments arrive once a second, so gapStaleTimeout applies while the channel has no media.
	staleTimeout    = 900 * time.Millisecond
	gapStaleTimeout = 2500 * time.Millisecond
	// lateSourceTimeout applies while the edge says that no edge has the part. It outlasts the takeover from a paused writer.
	lateSourceTimeout = 1600 * time.Millisecond
	// suspensionCheckInterval separates the attempts on other edges while the active one reports a suspension. They have the
	// same origin, but an edge that has been cut off since does not learn of the suspension's end.
	suspensionCheckInterval = 20 * time.Second
	// handshakeTimeout lets the oldest attempt survive a long round trip while newer ones replace each other.
	handshakeTimeout = 4 * time.Second
	// maxHandshakeGrace bounds the extra silence that a connection is allowed after a slow handshake.
	maxHandshakeGrace = 500 * time.Millisecond
	// backupDelay, plus the round trips of its handshake, is how long a connection to the backup stays unused while the
	// current edge may still answer. One request makes the backup subscribe to the channel.
	backupDelay = 250 * time.Millisecond
	// Attempts of a player that is offline cost the servers nothing. The first fastAttemptCount are offlineSpeedUp times
	// as frequent as usual.
	fastAttemptCount = 300
	offlineSpeedUp   = 3
	// After one rotation, the interval after an attempt that reaches a server and brings no media doubles from minBackoff,
	// up to maxDoublingCount times. The whole service may be failing, and then every viewer is retrying.
	minBackoff       = time.Second
	maxDoublingCount = 3
	// notLiveDoublingCount takes the place of maxDoublingCount while the channel has no broadcast.
	notLiveDoublingCount = 1
	// maxRouterDoublingCount gives the router the same longest interval, that of a rotation, while no edge is reached.
	maxRouterDoublingCount = 5
)

// failover is the state of the search for a working connection.
type failover struct {
	active ConnectionID
	// Attempts go through the servers in rotation, from the edge that delivered the newest part.
	firstEdgeIndex int
	rotation       int
	// hasEdgeFailed reports a refusal, a reset or a stale answer from that edge. Silence alone does not set it,
	// because its usual cause is the viewer's own link.
	hasEdgeFailed bool
	// isBackupFull reports that an attempt was refused for overload. The router then knows best which edge to try.
	isBackupFull bool
	// isSourceLate reports that the active edge's last refusal had the reason not-ready.
	isSourceLate bool
	// overloadCount is the number of its refusals for overload.
	overloadCount int
	// hasPaused reports that it has been busy. A second such refusal without a part in between counts as its failure.
	hasPaused bool
	// suspensionCheckTime is the time until which its refusals with the reason suspended count as progress, or 0 before the first.
	suspensionCheckTime time.Duration
	// receiveTime is the last arrival of any byte on the active connection, and progressTime that of a new part or
	// of media bytes.
	receiveTime  time.Duration
	progressTime time.Duration
	// raceDelay is the retry budget's delay as of the newest part.
	raceDelay    time.Duration
	attemptCount int
	// contactCount is the number of attempts that a server accepted, or that failed in the first rotation.
	contactCount int
	// isEdgeUnreached reports that no edge answers, and that the newest attempt on one has not reached it. Such attempts
	// cost the edges nothing, so only those on the router back off, until routerRetryTime.
	isEdgeUnreached    bool
	routerContactCount int
	routerRetryTime    time.Duration
	// hasSeenReset and hasSeenNotFound record the kinds of failure that have restarted the backoff.
	hasSeenReset, hasSeenNotFound bool
	// unreachedCount is the number of attempts since one reached a server.
	unreachedCount  int
	nextAttemptTime time.Duration
}

// endFailover records that the active connection, in slot, has delivered the newest part.
func (s *session) endFailover(now time.Duration, slot *connection) {
	s.failover = failover{
		active: slot.id, firstEdgeIndex: slot.edgeIndex, receiveTime: now, progressTime: now, raceDelay: s.retryBudget.delay(),
	}
}

// silenceDeadline returns the time at which the active connection counts as dead. An edge answers every playlist
// request within 600 ms, so a longer silence is an outage, a retransmission backoff or a changed address.
func (s *session) silenceDeadline() time.Duration {
	return s.failover.receiveTime + s.strategy.SilenceTimeout + s.roundTrip.minimum
}

// failureDeadline returns the time from which other connections are attempted.
func (s *session) failureDeadline() time.Duration {
	timeout := max(staleTimeout, s.strategy.SilenceTimeout)
	if s.playlist != nil && s.playlist.lastPart().IsGap {
		timeout = max(timeout, gapStaleTimeout)
	} else if s.failover.isSourceLate {
		timeout = max(timeout, lateSourceTimeout)
	}
	return min(s.silenceDeadline(), s.failover.progressTime+timeout+s.roundTrip.minimum) + s.failover.raceDelay
}

// maintainConnections starts attempts while the active connection is failing, and ends them when it works. The
// failing one stays open, because it is often the first to recover.
func (s *session) maintainConnections(now time.Duration) {
	if deadline := s.failureDeadline(); s.failover.active != 0 && now < deadline {
		s.maintainMigration(now)
		s.wakeAt(deadline)
		return
	}
	if s.failover.active != 0 && s.failover.hasEdgeFailed && now >= s.silenceDeadline() {
		for candidate := range s.connections.all {
			if candidate.isReached && candidate.edgeIndex != routerIndex && candidate.id != s.failover.active {
				s.activate(now, candidate)
				s.maintainConnections(now)
				return
			}
		}
	}
	if now >= s.failover.nextAttemptTime {
		s.startAttempt(now)
	}
	s.wakeAt(s.failover.nextAttemptTime)
}

// startAttempt connects to the next server in the order backup, primary, backup, router; or backup, remote edge, primary, router.
// A new handshake finds the end of an outage within one interval, whereas the old connection's retransmission timer has doubled many times.
// Until the current edge is known to have failed, each attempt on the backup races one on the current edge.
func (s *session) startAttempt(now time.Duration) {
	s.failover.attemptCount++
	s.failover.unreachedCount++
	s.failover.rotation = (s.failover.rotation + 1) % routerAttemptPeriod
	if s.isStale(now) || s.failover.contactCount >= routerAttemptPeriod {
		s.recordEdgeFailure()
	}
	lastOtherRotation, routerSubstitute := 1, primaryRotation
	if s.hasRemoteEdge() {
		if routerSubstitute = 1; !s.failover.isSourceLate {
			lastOtherRotation = nearEdgeCount
		}
	}
	if s.failover.rotation > lastOtherRotation && s.isStale(now) {
		s.failover.rotation = 0 // The other edges are no better than the primary, which still answers.
	}
	if s.failover.isEdgeUnreached && now < s.failover.routerRetryTime {
		s.failover.unreachedCount, s.failover.rotation = 0, cmp.Or(s.failover.rotation, routerSubstitute)
	}
	edgeIndex := s.selectAttemptedEdge()
	if s.failover.attemptCount == 1 && s.reuseConnection(now, edgeIndex) {
		return
	}
	if s.isDelayedBackup(edgeIndex) && edgeIndex < nearEdgeCount && !s.isDuplicate(now, s.failover.firstEdgeIndex) {
		s.connect(now, s.failover.firstEdgeIndex)
	}
	if s.isDuplicate(now, edgeIndex) {
		s.scheduleAttempt(now, s.strategy.AttemptInterval)
	} else {
		s.connect(now, edgeIndex)
	}
	if s.hasRemoteEdge() && s.failover.attemptCount == 1 && !s.isStale(now) {
		s.failover.nextAttemptTime = min(s.failover.nextAttemptTime, now+remoteDelay+handshakeRoundTripCount*s.roundTrip.minimum)
	}
}

func (s *session) hasRemoteEdge() bool {
	return s.multivariant != nil && len(s.multivariant.Rungs[0].Sources) > nearEdgeCount
}

// selectAttemptedEdge returns the index of the server whose turn it is in the rotation.
func (s *session) selectAttemptedEdge() int {
	switch rotation, first := s.failover.rotation, s.failover.firstEdgeIndex; {
	case s.multivariant == nil || rotation == 0:
		return routerIndex
	case !s.hasRemoteEdge():
		return (first + rotation) % len(s.multivariant.Rungs[0].Sources)
	case rotation > nearEdgeCount:
		return first
	case rotation <= first:
		return rotation - 1
	default:
		return rotation
	}
}

// isDuplicate reports whether a pool would give an attempt a socket on which a request is already waiting. Its success
// would cancel media that is arriving on that socket. Without a backup, or offline, only a new request can find a new socket.
func (s *session) isDuplicate(now time.Duration, edgeIndex int) bool {
	if !s.config.HasConnectionPool || s.playlist == nil || len(s.multivariant.Rungs[0].Sources) == 1 || s.isOffline(now) {
		return false
	}
	usedSocketCount := 0
	for slot := range s.connections.all {
		if slot.edgeIndex == edgeIndex {
			usedSocketCount++
		}
	}
	return usedSocketCount >= max(1, s.config.SocketsPerServer)
}

// isDelayedBackup reports whether a new connection to edgeIndex must wait for backupDelay.
func (s *session) isDelayedBackup(edgeIndex int) bool {
	return !s.failover.hasEdgeFailed && edgeIndex != routerIndex && edgeIndex != s.failover.firstEdgeIndex
}

// recordEdgeFailure ends the preference for the current edge, and the delay of any connection to the backup.
func (s *session) recordEdgeFailure() {
	for slot := range s.connections.all {
		if s.isDelayedBackup(slot.edgeIndex) {
			slot.retryTime = 0
		}
	}
	s.failover.hasEdgeFailed = true
}

// isStale reports, for a failing connection, that its edge answers but has no new part.
func (s *session) isStale(now time.Duration) bool {
	return s.failover.active != 0 && now < s.silenceDeadline()
}

func (s *session) connect(now time.Duration, edgeIndex int) {
	if s.connections.count == MaxConnectionCount {
		s.closeAttempt(now)
	}
	if edgeIndex != routerIndex {
		s.failover.isEdgeUnreached = !s.isStale(now)
	}
	s.lastConnectionID++
	s.connections.add(connection{id: s.lastConnectionID, edgeIndex: edgeIndex, openTime: now})
	s.driver.Connect(s.lastConnectionID, s.activeSource(edgeIndex, 0).Server)
	interval := s.strategy.AttemptInterval
	if s.isOffline(now) {
		interval = 0
	} else if s.playlist == nil {
		interval = max(interval, s.strategy.SilenceTimeout)
	}
	s.scheduleAttempt(now, max(interval, 2*s.roundTrip.minimum))
}

// recordContact follows each sign that the server of slot is reachable.
func (s *session) recordContact(now time.Duration, slot *connection) {
	if slot.isReached {
		return
	}
	isOnlyRemoteReached := s.isDelayedBackup(slot.edgeIndex) && slot.edgeIndex >= nearEdgeCount && s.failover.unreachedCount > 1
	slot.isReached, s.failover.unreachedCount = true, 0
	if slot.edgeIndex == routerIndex {
		s.failover.routerRetryTime = now + minBackoff<<min(s.failover.routerContactCount, maxRouterDoublingCount)
		s.failover.routerContactCount++
	} else {
		s.failover.isEdgeUnreached = false
	}
	if !s.isDelayedBackup(slot.edgeIndex) {
		s.failover.contactCount++ // A pair of attempts counts once.
		if s.failover.active != 0 && slot.id != s.failover.active && slot.id != s.migration.connection {
			s.retryBudget.spend()
		}
	}
	if isOnlyRemoteReached {
		s.scheduleAttempt(now, 0) // The viewer's link may just have returned, so the current edge gets another attempt first.
	} else {
		s.scheduleAttempt(now, s.strategy.SilenceTimeout+s.roundTrip.minimum)
	}
}

// isOffline reports that a whole rotation of attempts has reached no server.
func (s *session) isOffline(now time.Duration) bool {
	return s.failover.unreachedCount > routerAttemptPeriod && !s.isStale(now)
}

// scheduleAttempt sets the time of the next attempt, which is after delay or after the backoff.
func (s *session) scheduleAttempt(now, delay time.Duration) {
	var backoff time.Duration
	if s.isOffline(now) {
		backoff, s.failover.contactCount = s.strategy.AttemptInterval, 0
		if s.failover.unreachedCount <= fastAttemptCount {
			backoff /= offlineSpeedUp
		}
	} else if excessCount := s.failover.contactCount - routerAttemptPeriod; excessCount >= 0 {
		if backoff = minBackoff << min(excessCount, maxDoublingCount); s.failover.isEdgeUnreached {
			backoff = minBackoff / 2 // Attempts alternate between two edges.
		}
	}
	s.failover.nextAttemptTime = now + s.addJitter(max(delay, backoff))
}

// restartBackoff follows a kind of failure that marks a restart of the service, and acts unless *hasSeen is set. The
// time that the outage has lasted says nothing about how long this phase of it will.
func (f *failover) restartBackoff(hasSeen *bool) {
	if !*hasSeen {
		*hasSeen, f.contactCount, f.routerContactCount, f.routerRetryTime = true, min(f.contactCount, routerAttemptPeriod-1), 0, 0
	}
}

// limitBackoff follows each answer that the channel has no broadcast. Its server works, and one can start at any time.
func (f *failover) limitBackoff(now time.Duration) {
	f.contactCount = min(f.contactCount, routerAttemptPeriod+notLiveDoublingCount)
	f.routerRetryTime = min(f.routerRetryTime, now+minBackoff<<notLiveDoublingCount)
}

// closeAttempt closes the second-oldest attempt, or the oldest after handshakeTimeout. It skips one that has reached the remote edge,
// which may be the only server that answers.
func (s *session) closeAttempt(now time.Duration) {
	isOldest, isRemoteSkipped := true, false
	for slot := range s.connections.all {
		switch {
		case slot.id == s.failover.active:
		case isOldest && now-slot.openTime < handshakeTimeout:
			isOldest = false
		case !isOldest && !isRemoteSkipped && slot.edgeIndex >= nearEdgeCount && slot.isReached:
			isRemoteSkipped = true
		default:
			s.closeConnection(slot)
			return
		}
	}
}

// scheduleRetry follows an explicit refusal. Another server is tried at once, and the only one after a delay.
func (s *session) scheduleRetry(now time.Duration) {
	if s.multivariant == nil {
		s.scheduleAttempt(now, 2*refusalDelay)
	} else {
		s.scheduleAttempt(now, 0)
	}
}

// addJitter spreads a delay by 25% either way, so that the viewers of a failed server do not retry together.
func (s *session) addJitter(delay time.Duration) time.Duration {
	return time.Duration(float64(delay) * (0.75 + s.random.Float64()/2))
}
