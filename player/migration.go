package player

import "time"

const (
	// migrationInterval is how long after a move to the backup the player tries its primary again, and how long that
	// attempt lasts. Unless the edge refused it, another follows after twice the interval. A single viewer keeps the
	// backup subscribed to all rungs of the channel.
	migrationInterval        = 2 * time.Second
	maxMigrationAttemptCount = 3
	// regionReturnInterval separates the later attempts of a player on a remote edge, whose region needs that capacity for the next failure.
	regionReturnInterval = 30 * time.Second
	// An edge is slow while its mean server delay exceeds maxMeanServerDelay.
	maxMeanServerDelay = 120 * time.Millisecond
	// minLeadTime is how much earlier than a slow edge another must be, besides one round trip.
	minLeadTime = 30 * time.Millisecond
)

// migration is the state of a move to another edge while the active connection works: back to the primary, or away
// from an edge that is slow or asks its viewers to leave.
type migration struct {
	// preferredIndex is the edge to move to. It is the router's first, until that refuses a connection, the attempts
	// are used up, or the player leaves it.
	preferredIndex int
	// needsLead requires that edge to list a part a round trip before the active one. A late source makes every edge
	// look slow, and moving would then gain nothing. leadPosition is the part that it has listed first.
	needsLead    bool
	leadPosition Position
	// startTime is 0 unless an attempt is scheduled.
	startTime    time.Duration
	connection   ConnectionID
	attemptCount int
}

// scheduleFailback is called when a connection becomes the active one.
func (s *session) scheduleFailback(now time.Duration, active *connection) {
	if active.id == s.migration.connection {
		s.migration.preferredIndex, s.sendClock.meanServerDelay = active.edgeIndex, 0
	}
	s.migration = migration{preferredIndex: s.migration.preferredIndex}
	if active.edgeIndex != s.migration.preferredIndex {
		s.migration.startTime = now + s.addJitter(migrationInterval)
	}
}

// handleUnavailableEdge follows a 503 whose cause is the active edge itself.
func (s *session) handleUnavailableEdge(now time.Duration, reason string) {
	s.retryBudget.recordFailure()
	if reason == "draining" || s.retryBudget.delay() == 0 {
		s.recordEdgeFailure()
		s.leaveEdge(now, false)
	}
}

// reviewEdge follows each new part. An edge that keeps up refills the retry budget, and a slow one is compared with
// the next.
func (s *session) reviewEdge(now time.Duration) {
	isSlow := s.sendClock.meanServerDelay > maxMeanServerDelay
	if isSlow || now-s.partTime > staleTimeout {
		s.retryBudget.recordFailure()
	}
	s.partTime = now
	s.retryBudget.recordPart()
	if isSlow && s.retryBudget.isFull() && s.migration.startTime == 0 && s.findConnection(s.migration.connection) == nil {
		s.leaveEdge(now+s.addJitter(migrationInterval), true)
	}
}

// leaveEdge schedules a move to the next edge, or brings forward one that is scheduled.
func (s *session) leaveEdge(startTime time.Duration, needsLead bool) {
	activeIndex := s.findActive().edgeIndex
	nextIndex := (activeIndex + 1) % min(len(s.multivariant.Rungs[0].Sources), nearEdgeCount)
	if s.migration.needsLead = needsLead; nextIndex != activeIndex && s.findConnection(s.migration.connection) == nil {
		s.migration = migration{preferredIndex: nextIndex, startTime: startTime, needsLead: needsLead}
	}
}

// finishMigration activates the attempt in slot if its playlist is new enough. order compares that playlist's newest
// part with the known one.
func (s *session) finishMigration(now time.Duration, slot *connection, order int) (isFinished bool) {
	isFinished = order >= 0
	if s.migration.needsLead {
		isFinished = order > 0 && s.migration.leadPosition == s.playlist.Hint
	}
	if isFinished {
		if s.migration.needsLead && s.pathway.isSlow || s.pathway.hasLateParts() {
			s.strategy.Selector = s.config.newStrategy(s.random).Selector // It has taken the CDN's delay for a queue on the link.
		}
		s.activate(now, slot)
		s.endFailover(now, slot)
		return true
	}
	if slot.retryTime = now + minLeadTime; order > 0 {
		s.migration.leadPosition = s.playlist.Hint
	}
	return false
}

// abandonMigration schedules no further attempt, and prefers the current edge, unless that is the remote one.
func (s *session) abandonMigration() {
	if s.failover.firstEdgeIndex >= nearEdgeCount && s.migration.preferredIndex != routerIndex {
		s.migration.preferredIndex %= nearEdgeCount
		s.migration.startTime, s.migration.needsLead = s.now+s.addJitter(regionReturnInterval), false
		return
	}
	s.migration.preferredIndex, s.migration.startTime = s.failover.firstEdgeIndex, 0
}

// maintainMigration runs while the active connection works. It closes every attempt but that on the preferred edge,
// which becomes active if it delivers a current playlist.
func (s *session) maintainMigration(now time.Duration) {
	for slot := range s.connections.all {
		switch {
		case slot.id == s.failover.active:
		case slot.id == s.migration.connection && now < slot.openTime+migrationInterval:
			s.wakeAt(slot.openTime + migrationInterval)
		default:
			s.closeConnection(slot)
		}
	}
	switch {
	case s.migration.startTime == 0:
	case now < s.migration.startTime:
		s.wakeAt(s.migration.startTime)
	case s.migration.needsLead && s.sendClock.meanServerDelay <= maxMeanServerDelay && !s.pathway.isSlow:
		s.abandonMigration()
	default:
		s.connect(now, s.migration.preferredIndex)
		s.migration.connection = s.lastConnectionID
		s.migration.attemptCount = min(s.migration.attemptCount+1, maxMigrationAttemptCount)
		if s.failover.firstEdgeIndex >= nearEdgeCount && s.migration.preferredIndex != routerIndex {
			s.migration.preferredIndex = (s.migration.preferredIndex + 1) % nearEdgeCount // Either edge is nearer than the current one.
		}
		s.retryBudget.spend()
		s.migration.startTime = now + s.addJitter(migrationInterval<<s.migration.attemptCount)
		if s.migration.attemptCount == maxMigrationAttemptCount || s.migration.needsLead {
			s.abandonMigration()
		}
	}
}
