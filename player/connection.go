package player

import (
	"slices"
	"time"
)

const (
	// routerIndex stands for the multivariant playlist's server where an edge index is expected.
	routerIndex = -1
	// handshakeRoundTripCount is for TCP and TLS 1.3.
	handshakeRoundTripCount = 2
	// refusalDelay is the least time between a request that a server refused and its repetition.
	refusalDelay = 200 * time.Millisecond
)

// connection is one slot of the player's connections. The active one carries media, and the others are attempts to
// replace it.
type connection struct {
	id          ConnectionID
	edgeIndex   int
	isConnected bool
	// isReached reports that the server has completed a handshake or sent a response.
	isReached bool
	openTime  time.Duration
	// retryTime delays the next playlist request after a refusal.
	retryTime time.Duration
}

// connectionList holds a session's connections in the order in which they were opened, without an allocation. A
// connection keeps its address until it is removed.
type connectionList struct {
	slots [MaxConnectionCount]connection
	// order holds the indexes of the count slots that are in use.
	order [MaxConnectionCount]uint8
	count int
}

// all yields the connections, oldest first. The caller may remove the one that it was given.
func (l *connectionList) all(yield func(*connection) bool) {
	order := l.order
	for _, index := range order[:l.count] {
		if !yield(&l.slots[index]) {
			return
		}
	}
}

func (l *connectionList) add(added connection) *connection {
	index := slices.Index(l.slots[:], connection{})
	l.slots[index], l.order[l.count] = added, uint8(index)
	l.count++
	return &l.slots[index]
}

func (l *connectionList) remove(slot *connection) {
	l.count = len(slices.DeleteFunc(l.order[:l.count], func(index uint8) bool { return &l.slots[index] == slot }))
	*slot = connection{}
}

func (s *session) findConnection(id ConnectionID) *connection {
	for slot := range s.connections.all {
		if slot.id == id {
			return slot
		}
	}
	return nil
}

func (s *session) findActive() *connection { return s.findConnection(s.failover.active) }

func (s *session) activate(now time.Duration, slot *connection) {
	s.closeOthers(slot.id)
	s.failover.active = slot.id
	// A slow handshake may mean a long round trip, which the first response needs too.
	grace := min(now-slot.openTime, maxHandshakeGrace)
	if !slot.isReached {
		grace = handshakeRoundTripCount * s.roundTrip.minimum
	}
	s.failover.receiveTime, s.failover.progressTime = now+grace, now+grace
	s.fetchResumeTime, s.pathway.latePartCount, s.arrivals.lastPartWait = 0, 0, 0
	s.scheduleFailback(now, slot)
}

func (s *session) closeOthers(kept ConnectionID) {
	for slot := range s.connections.all {
		if slot.id != kept {
			s.closeConnection(slot)
		}
	}
}

func (s *session) closeConnection(slot *connection) {
	s.driver.Close(slot.id)
	s.releaseConnection(slot)
}

func (s *session) cancelRequests(slot *connection) {
	if slot.id == s.failover.active {
		s.truncateQueue(s.findFirstOutstanding())
	}
	for _, outstanding := range s.reloads {
		if outstanding.connection == slot.id {
			s.driver.Cancel(outstanding.request)
		}
	}
}

// releaseConnection forgets a connection that has ended, and the requests on it.
func (s *session) releaseConnection(slot *connection) {
	if slot.id == s.failover.active {
		s.failover.active = 0
		for index := range s.queue {
			if !s.queue[index].isReceived {
				s.queue[index].request = 0
			}
		}
		s.truncateQueue(s.findFirstOutstanding())
	}
	s.reloads = slices.DeleteFunc(s.reloads, func(r reload) bool { return r.connection == slot.id })
	s.connections.remove(slot)
}

func (s *session) send(slot *connection, request Request) RequestID {
	s.lastRequestID++
	request.ID, request.Connection, request.Source = s.lastRequestID, slot.id, s.activeSource(slot.edgeIndex, request.Rung)
	if request.Kind == RequestMultivariant && slot.edgeIndex != routerIndex {
		request.Source = new(*request.Source)
		request.Source.Name = s.source.Name
	}
	var hasReport bool
	if request.Parameters, hasReport = s.selectParameters(slot, &request); request.Kind == RequestPlaylist && slot.id == s.failover.active {
		request.Telemetry = s.takeTelemetry(&request, hasReport)
	}
	s.driver.Send(request)
	return request.ID
}

func (s *session) activeSource(edgeIndex, rung int) *Source {
	if edgeIndex == routerIndex {
		return s.source
	}
	return &s.multivariant.Rungs[rung].Sources[edgeIndex]
}
