package viewer

import (
	"slices"

	"vaselka/internal/lab/network/shaper"
	"vaselka/player"
)

// driver is the side of a Viewer that its player calls.
type driver Viewer

// Connect makes the transport's connection after the modelled handshake, so attempts during an outage use no socket.
func (d *driver) Connect(id player.ConnectionID, server string) {
	c := &connection{viewer: (*Viewer)(d), id: id, server: server}
	d.connections = append(d.connections, c)
	if d.path == nil {
		c.HandleEstablished()
	} else {
		c.model = shaper.Connect(d.scheduler, d.path, d.config.TCP, c)
	}
}

func (d *driver) Close(id player.ConnectionID) {
	if c := (*Viewer)(d).findConnection(id); c != nil {
		c.remove()
		if c.state == stateDialing || c.state == stateConnected {
			d.transport.Close(id)
		}
	}
}

func (d *driver) Send(request player.Request) {
	c := (*Viewer)(d).findConnection(request.Connection)
	if c == nil {
		return
	}
	d.responses = append(d.responses, response{connection: c, delivery: delivery{
		request: request.ID, kind: request.Kind, part: receivedPart{position: request.Position, rung: request.Rung, sessionIndex: d.sessionIndex},
	}})
	if part := &d.responses[len(d.responses)-1].part; request.IsPrefetch {
		part.sessionIndex++
	}
	if request.Kind == player.RequestSegment {
		d.responses[len(d.responses)-1].part.position.Part = 0
	}
	c.send(uplinkMessage{request: request})
}

func (d *driver) Cancel(id player.RequestID) {
	// The server may have written the whole response, which is then still on its way.
	for _, c := range d.connections {
		if c.findDelivery(id) >= 0 || slices.ContainsFunc(d.responses, func(r response) bool {
			return r.request == id && r.connection == c
		}) {
			c.send(uplinkMessage{request: player.Request{ID: id}, isCancel: true})
			return
		}
	}
}

func (d *driver) ReportInterval(interval player.Interval) {
	if d.config.isBrowser {
		(*Viewer)(d).renderInBrowser(new(interval))
	} else {
		(*Viewer)(d).recordInterval(&interval)
	}
}

func (d *driver) ReportCue(player.Cue) {}
