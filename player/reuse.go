package player

import "time"

// openConnection is an established connection that the session of another channel may use too.
type openConnection struct {
	id           ConnectionID
	server       string
	minRoundTrip time.Duration
}

// describeActive returns the active connection, or the zero value unless it works.
func (s *session) describeActive(now time.Duration) openConnection {
	active := s.findActive()
	if active == nil || now >= s.silenceDeadline() {
		return openConnection{}
	}
	return openConnection{id: active.id, server: s.activeSource(active.edgeIndex, 0).Server, minRoundTrip: s.roundTrip.minimum}
}

// reuseConnection gives a session that has no playlist yet the connection of the previous or the current channel, if
// that leads to the server with edgeIndex. It saves the handshakes and slow start, and keeps the viewer's admission.
func (s *session) reuseConnection(now time.Duration, edgeIndex int) (isReused bool) {
	open := s.previous
	if s.isPrefetching {
		open = s.current.describeActive(now)
	}
	if s.playlist != nil || open.server != s.activeSource(edgeIndex, 0).Server || s.findConnection(open.id) != nil {
		return false
	}
	slot := s.connections.add(connection{id: open.id, edgeIndex: edgeIndex, openTime: now, isConnected: true, isReached: true})
	s.roundTrip.addResponseTime(open.minRoundTrip, false)
	s.scheduleAttempt(now, s.strategy.SilenceTimeout+s.roundTrip.minimum)
	if edgeIndex != routerIndex {
		s.failover.firstEdgeIndex = edgeIndex
		s.activate(now, slot)
	}
	return true
}

// isShared reports whether the connection in slot has another user.
func (p *Player) isShared(slot *connection) bool {
	isShared := slot.id == p.previous.id
	p.forEachSession(func(s *session) {
		other := s.findConnection(slot.id)
		isShared = isShared || other != nil && other != slot
	})
	return isShared
}

// releasePrevious closes the previous channel's connection, unless a session has taken it.
func (p *Player) releasePrevious() {
	released := connection{id: p.previous.id}
	if p.previous = (openConnection{}); released.id != 0 && !p.isShared(&released) {
		p.driver.Close(released.id)
	}
}
