package viewer

import (
	"net/http"
	"slices"
	"time"

	"vaselka/internal/lab/network/ring"
	"vaselka/internal/lab/network/shaper"
	"vaselka/player"
)

// HTTP/2 framing. The edge encodes headers without the dynamic table of HPACK.
const (
	frameHeaderSize = 9
	maxFrameSize    = 16384
	headerBlockSize = 90
	// serverTimingSize is the Server-Timing field of a playlist.
	serverTimingSize = 26
)

// uplinkMessage is a request, or the cancel of the request with that ID.
type uplinkMessage struct {
	request  player.Request
	isCancel bool
}

// transportState is the state of the transport's side of a connection.
type transportState uint8

const (
	stateUndialed transportState = iota
	stateDialing
	stateConnected
	// stateDisconnected may not be known to the player yet.
	stateDisconnected
)

// connection passes messages between the player and the transport, through the network model if there is one.
type connection struct {
	viewer *Viewer
	id     player.ConnectionID
	server string
	state  transportState
	// model is nil without a network model.
	model *shaper.Connection
	// Both queues are bounded by the responses to player.MaxRequestCount requests, and those that were cancelled.
	uplinkMessages ring.Queue[uplinkMessage]
	deliveries     []delivery
}

func (v *Viewer) findConnection(id player.ConnectionID) *connection {
	for _, c := range v.connections {
		if c.id == id {
			return c
		}
	}
	return nil
}

// HandleConnected reports that a connection of the transport is ready for requests.
func (v *Viewer) HandleConnected(id player.ConnectionID) {
	if c := v.findConnection(id); c != nil {
		if c.state = stateConnected; v.pool != nil {
			v.pool.sendWaitingRequests()
			return
		}
		v.player.HandleConnected(v.scheduler.Now(), id)
		v.scheduleWake()
	}
}

// HandleDisconnected reports that a connection of the transport failed or ended, and its requests with it.
func (v *Viewer) HandleDisconnected(id player.ConnectionID) {
	c := v.findConnection(id)
	if c == nil || c.state == stateDisconnected {
		return
	}
	wasConnected := c.state == stateConnected
	if c.state = stateDisconnected; wasConnected && c.model != nil {
		c.write(delivery{endsConnection: true}) // The FIN follows the data that the server has written.
	} else {
		c.reportDisconnected()
	}
}

func (c *connection) reportDisconnected() {
	if v := c.viewer; v.findConnection(c.id) != nil {
		c.remove()
		v.player.HandleDisconnected(v.scheduler.Now(), c.id)
		v.scheduleWake()
	}
}

func (c *connection) remove() {
	if c.model != nil {
		c.model.Close()
	}
	v := c.viewer
	v.connections = slices.DeleteFunc(v.connections, func(other *connection) bool { return other == c })
	v.responses = slices.DeleteFunc(v.responses, func(r response) bool { return r.connection == c })
}

func (c *connection) send(message uplinkMessage) {
	if c.model == nil {
		c.forward(message)
		return
	}
	c.uplinkMessages.Push(message)
	c.model.SendRequest()
}

// forward hands a message to the transport.
func (c *connection) forward(message uplinkMessage) {
	v := c.viewer
	switch id := message.request.ID; {
	case c.state == stateDisconnected:
	case message.isCancel:
		if c.model != nil {
			c.model.Cancel(uint32(id))
			c.deliveries = slices.DeleteFunc(c.deliveries, func(piece delivery) bool { return piece.request == id })
		}
		if v.findResponse(id) != nil {
			v.removeResponse(id)
			v.transport.Cancel(id)
		}
	default:
		v.transport.Send(message.request)
	}
}

// findDelivery returns the index of a request's oldest piece on the network, or -1.
func (c *connection) findDelivery(id player.RequestID) int {
	for index := range c.deliveries {
		if c.deliveries[index].request == id {
			return index
		}
	}
	return -1
}

// write sends a piece of a response towards the player.
func (c *connection) write(piece delivery) {
	if c.model == nil {
		c.viewer.deliver(&piece, piece.endCount, true)
		return
	}
	c.deliveries = append(c.deliveries, piece)
	c.model.Write(uint32(piece.request), piece.framingSize()+piece.endCount-piece.startCount,
		piece.kind == player.RequestPlaylist)
}

func (d *delivery) framingSize() int {
	size := frameHeaderSize * (1 + (d.endCount-d.startCount)/maxFrameSize)
	if d.status != 0 {
		size += frameHeaderSize + headerBlockSize
	}
	if d.document.Playlist != nil {
		size += serverTimingSize
	}
	return size
}

// HandleEstablished implements shaper.Handler.
func (c *connection) HandleEstablished() {
	c.state = stateDialing
	c.viewer.transport.Connect(c.id, c.server)
}

// HandleRequest implements shaper.Handler.
func (c *connection) HandleRequest() { c.forward(c.uplinkMessages.Pop()) }

// HandleDelivery implements shaper.Handler.
func (c *connection) HandleDelivery(stream uint32, byteCount int, isComplete bool) {
	index := c.findDelivery(player.RequestID(stream))
	if index < 0 {
		return // The request was cancelled.
	}
	if piece := &c.deliveries[index]; !isComplete {
		c.viewer.deliver(piece, min(piece.endCount, piece.startCount+max(0, byteCount-headerBlockSize)), false)
		return
	}
	piece := c.deliveries[index]
	piece.document.SendTime += c.model.WriteTime()
	if c.deliveries = slices.Delete(c.deliveries, index, index+1); piece.endsConnection {
		c.reportDisconnected()
	} else {
		c.viewer.deliver(&piece, piece.endCount, true)
	}
}

// deliver tells the player that byteCount body bytes of the piece's response have arrived.
func (v *Viewer) deliver(piece *delivery, byteCount int, isComplete bool) {
	now := v.scheduler.Now()
	if status := piece.status; status != 0 {
		piece.status = 0
		if status != http.StatusOK {
			v.player.HandleRefusal(now, piece.request, status, piece.reason)
			v.scheduleWake()
			return
		}
		v.player.HandleHeaders(now, piece.request, status)
	} else if !isComplete {
		v.player.HandleProgress(now, piece.request, byteCount)
		return
	}
	v.player.HandleProgress(now, piece.request, byteCount)
	if isComplete {
		v.complete(now, piece)
	}
	v.scheduleWake()
}

func (v *Viewer) complete(now time.Duration, piece *delivery) {
	if piece.endsPart {
		v.recordPart(piece.part)
	}
	switch {
	case piece.hasFailed:
		v.player.HandleFailure(now, piece.request)
	case !piece.isLast && piece.endsPart:
		v.player.HandleChunk(now, piece.request, piece.endCount)
	case !piece.isLast:
	case piece.kind == player.RequestMultivariant:
		v.player.HandleMultivariant(now, piece.request, piece.document.Multivariant)
	case piece.kind == player.RequestPlaylist:
		v.player.HandleSendTime(piece.request, piece.document.SendTime)
		v.player.HandleUpstreamDelay(piece.request, piece.document.UpstreamDelay)
		v.player.HandleBitrateCeiling(piece.request, piece.document.BitrateCeiling)
		v.player.HandleCDNAdvice(piece.request, piece.document.CDNAdvice)
		v.player.HandlePlaylist(now, piece.request, piece.document.Playlist)
	default:
		v.player.HandleComplete(now, piece.request, piece.endCount)
	}
}
