package player

import (
	"slices"
	"time"
)

const (
	// routerIndex stands for the multivariant playlist's server where an edge index is expected.
	routerIndex = -1
	// refusalDelay is the least time between a request that a server refused and its repetition.
	refusalDelay = 200 * time.Millisecond
)

// connection is one slot of the player's connections. The active one carries media, and the others are attempts to
// replace it.
type connection struct {
	id          ConnectionID
	edgeIndex   int
	isConnected bool
	openTime    time.Duration
	// retryTime delays the next playlist request after a refusal.
	retryTime time.Duration
}

func (p *Player) findConnection(id ConnectionID) *connection {
	for index := range p.connections {
		if p.connections[index].id == id && id != 0 {
			return &p.connections[index]
		}
	}
	return nil
}

func (p *Player) findActive() *connection { return p.findConnection(p.failover.active) }

func (p *Player) activate(now time.Duration, slot *connection) {
	p.closeOthers(slot.id)
	p.failover.active = slot.id
	// A slow handshake may mean a long round trip, which the first response needs too.
	grace := min(now-slot.openTime, maxHandshakeGrace)
	p.failover.receiveTime, p.failover.progressTime = now+grace, now+grace
	p.fetchResumeTime = 0
	p.scheduleFailback(now, slot)
}

func (p *Player) closeOthers(kept ConnectionID) {
	for index := range p.connections {
		if slot := &p.connections[index]; slot.id != 0 && slot.id != kept {
			p.closeConnection(slot)
		}
	}
}

func (p *Player) closeConnection(slot *connection) {
	p.driver.Close(slot.id)
	p.releaseConnection(slot)
}

// releaseConnection forgets a connection that has ended, and the requests on it.
func (p *Player) releaseConnection(slot *connection) {
	if slot.id == p.failover.active {
		p.failover.active = 0
		for index := range p.queue {
			if !p.queue[index].isReceived {
				p.queue[index].request = 0
			}
		}
		p.truncateQueue(p.findFirstOutstanding())
	}
	p.reloads = slices.DeleteFunc(p.reloads, func(r reload) bool { return r.connection == slot.id })
	*slot = connection{}
}

func (p *Player) send(slot *connection, request Request) RequestID {
	p.lastRequestID++
	request.ID, request.Connection, request.Source = p.lastRequestID, slot.id, p.activeSource(slot.edgeIndex, request.Rung)
	p.driver.Send(request)
	return request.ID
}

func (p *Player) activeSource(edgeIndex, rung int) *Source {
	if edgeIndex == routerIndex {
		return &p.source
	}
	return &p.multivariant.Rungs[rung].Sources[edgeIndex]
}

func (c *connection) isEdge() bool { return c.isConnected && c.edgeIndex != routerIndex }
