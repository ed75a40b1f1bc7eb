package player

import (
	"slices"
	"time"
)

// maxIdleConnectionCount is for the router, and the edges of the previous and the next channel.
const maxIdleConnectionCount = 3

// idleConnection belongs to no session. It saves the next one the handshakes and slow start, and keeps the viewer's admission.
type idleConnection struct {
	id                    ConnectionID
	server                string
	isRouter, isConnected bool
}

// findServer returns the server of the active connection, or "".
func (s *session) findServer() string {
	if active := s.findActive(); active != nil {
		return s.activeSource(active.edgeIndex, 0).Server
	}
	return ""
}

// findOpenConnection returns the active or an idle connection to server, or 0.
func (p *Player) findOpenConnection(server string) ConnectionID {
	if p.current.findServer() == server {
		return p.current.failover.active
	}
	if index := p.findIdleConnection(server); index >= 0 {
		return p.idleConnections[index].id
	}
	return 0
}

func (p *Player) findIdleConnection(server string) int {
	return slices.IndexFunc(p.idleConnections, func(idle idleConnection) bool { return idle.server == server })
}

func (p *Player) getConnectionState(id ConnectionID) (isOpen, isConnected bool) {
	for _, idle := range p.idleConnections {
		if idle.id == id {
			return true, idle.isConnected
		}
	}
	slot := p.current.findConnection(id)
	return slot != nil, slot != nil && slot.isConnected
}

func (p *Player) openIdleConnection(server string, isRouter bool) ConnectionID {
	p.lastConnectionID++
	p.addIdleConnection(idleConnection{id: p.lastConnectionID, server: server, isRouter: isRouter})
	p.driver.Connect(p.lastConnectionID, server)
	return p.lastConnectionID
}

// addIdleConnection replaces one to the same server, or else the oldest if there are too many.
func (p *Player) addIdleConnection(added idleConnection) {
	p.closeIdleConnections(func(idle idleConnection) bool { return idle.server == added.server })
	if len(p.idleConnections) == maxIdleConnectionCount {
		oldest := p.idleConnections[0]
		p.closeIdleConnections(func(idle idleConnection) bool { return idle == oldest })
	}
	p.idleConnections = append(p.idleConnections, added)
}

// keepIdle ends the session's use of an established connection, and leaves it open.
func (s *session) keepIdle(slot *connection) {
	s.addIdleConnection(idleConnection{
		id: slot.id, server: s.activeSource(slot.edgeIndex, 0).Server, isRouter: slot.edgeIndex == routerIndex, isConnected: true,
	})
	s.cancelRequests(slot)
	s.releaseConnection(slot)
}

// reuseConnection gives a session that has no playlist yet the idle connection to the server with edgeIndex, if there is one.
func (s *session) reuseConnection(now time.Duration, edgeIndex int) (isReused bool) {
	index := s.findIdleConnection(s.activeSource(edgeIndex, 0).Server)
	if s.playlist != nil || index < 0 {
		return false
	}
	idle := s.idleConnections[index]
	s.idleConnections = slices.Delete(s.idleConnections, index, index+1)
	slot := s.connections.add(connection{id: idle.id, edgeIndex: edgeIndex, openTime: now, isConnected: idle.isConnected, isReached: idle.isConnected})
	s.scheduleAttempt(now, s.strategy.SilenceTimeout+s.roundTrip.minimum)
	if edgeIndex != routerIndex && idle.isConnected {
		s.activate(now, slot)
	}
	return true
}

// isNeeded keeps every idle connection until the next channel's edge is known, and then the one to that edge.
func (p *Player) isNeeded(idle idleConnection) bool {
	switch r := &p.route; {
	case idle.isRouter && p.needsRouter, r.source == nil && p.mayPrefetch(), r.source != nil && r.step < stepConnect:
		return true
	case r.multivariant != nil && !r.isFromEdge:
		return idle.server == r.multivariant.Rungs[0].Sources[0].Server
	}
	return false
}

func (p *Player) closeIdleConnections(isClosed func(idleConnection) bool) {
	p.idleConnections = slices.DeleteFunc(p.idleConnections, func(idle idleConnection) bool {
		if !isClosed(idle) {
			return false
		}
		p.driver.Close(idle.id)
		return true
	})
}
