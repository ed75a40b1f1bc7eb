package viewer

import (
	"slices"

	"vaselka/player"
)

// connectionPool is the driver of a modelled browser, which keeps one socket per server and never closes it. A
// connection of the player is only a group of requests. The model has no failing server.
type connectionPool struct {
	*driver
	sockets map[string]player.ConnectionID
	groups  map[player.ConnectionID]*requestGroup
	// waitingRequests are those whose socket is in its handshake.
	waitingRequests []player.Request
}

type requestGroup struct {
	socket   player.ConnectionID
	requests []player.RequestID
}

func newConnectionPool(v *Viewer) *connectionPool {
	return &connectionPool{driver: (*driver)(v), sockets: map[string]player.ConnectionID{}, groups: map[player.ConnectionID]*requestGroup{}}
}

func (p *connectionPool) openSocket(server string) player.ConnectionID {
	if p.sockets[server] == 0 {
		p.sockets[server] = player.ConnectionID(len(p.sockets) + 1)
		p.driver.Connect(p.sockets[server], server)
	}
	return p.sockets[server]
}

func (p *connectionPool) Connect(id player.ConnectionID, server string) {
	p.groups[id] = &requestGroup{socket: p.openSocket(server)}
	p.scheduler.RunAt(p.scheduler.Now(), func() {
		p.player.HandleConnected(p.scheduler.Now(), id)
		(*Viewer)(p.driver).scheduleWake()
	})
}

func (p *connectionPool) Close(id player.ConnectionID) {
	for _, request := range p.groups[id].requests {
		p.Cancel(request)
	}
	delete(p.groups, id)
}

func (p *connectionPool) Send(request player.Request) {
	group := p.groups[request.Connection]
	group.requests, request.Connection = append(group.requests, request.ID), group.socket
	p.waitingRequests = append(p.waitingRequests, request)
	p.sendWaitingRequests()
}

func (p *connectionPool) Cancel(id player.RequestID) {
	p.waitingRequests = slices.DeleteFunc(p.waitingRequests, func(request player.Request) bool { return request.ID == id })
	p.driver.Cancel(id)
}

func (p *connectionPool) sendWaitingRequests() {
	p.waitingRequests = slices.DeleteFunc(p.waitingRequests, func(request player.Request) bool {
		isConnected := (*Viewer)(p.driver).findConnection(request.Connection).state == stateConnected
		if isConnected {
			p.driver.Send(request)
		}
		return isConnected
	})
}
