package loadgen

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/player"
)

// sink receives the results of a transport. The exported methods are those of viewer.Viewer.
type sink interface {
	// catchUp precedes the other calls of each socket event. It may call the transport.
	catchUp()
	// startRead replaces catchUp before the calls for one read.
	startRead()
	// finishEvent follows the calls for one read. It may call the transport.
	finishEvent()
	HandleConnected(player.ConnectionID)
	HandleDisconnected(player.ConnectionID)
	HandleHeaders(id player.RequestID, status int)
	HandleRefusal(id player.RequestID, status int, reason string)
	HandleBody(id player.RequestID, byteCount int)
	HandleEnd(player.RequestID, viewer.Document)
	HandleFailure(player.RequestID)
	// isSwiping reports that the viewer has swiped, and waits for the picture.
	isSwiping() bool
	// send and cancel write a request or its cancel, now or later.
	send(conn httpclient.Conn, d *download)
	cancel(conn httpclient.Conn, d *download)
	// observePlaylist precedes HandleEnd.
	observePlaylist(*channel, *player.Playlist)
	// handlePart reports the end of a part, which is nil if the transport does not verify media.
	handlePart(d *download, part *history.Media)
}

// transport performs one player's requests on real sockets. It implements viewer.Transport.
type transport struct {
	network *network
	sink    sink
	// aliases are servers that stand for each other, like the addresses of one DNS name. Each connection to any of
	// them goes to the next in turn, and a failed attempt moves on at once.
	aliases        []string
	aliasDialCount int
	// region, unless it is nil, makes the turns start again after each answer, with the routers of that region.
	region *Region
	// channel is the viewed one. channels also has the next one and the previous ones, newest first.
	channel       *channel
	channels      []*channel
	verifiesMedia bool
	// discardedShare is the share of the repeated parts of which only the size and the first bytes are checked.
	discardedShare float64
	// isObserver marks a probe or a recorded viewer, whose times must be the server's.
	isObserver    bool
	sourceAddress netip.Addr
	// recording is nil unless the session is in the history.
	recording *recording
	// attachment is nil unless the packet-level shaper carries the connections.
	attachment *tun.Attachment

	connections []*connection
	downloads   []*download
}

type connection struct {
	transport *transport
	id        player.ConnectionID
	server    string
	// fallbackCount is the number of aliases that remain to be tried.
	fallbackCount int
	target        *httpclient.Target
	// conn is nil if the server's name could not be resolved, or the attempt is postponed.
	conn   httpclient.Conn
	isOpen bool
	// isUsed reports that the connection has carried a request.
	isUsed bool
}

func (t *transport) Connect(id player.ConnectionID, server string) {
	c := &connection{transport: t, id: id, server: server}
	t.connections = append(t.connections, c)
	if index := slices.Index(t.aliases, server); index >= 0 {
		c.server, c.fallbackCount = t.aliases[(index+t.aliasDialCount)%len(t.aliases)], len(t.aliases)-1
		t.aliasDialCount++
	}
	if t.mustPostponeDial() {
		t.network.traffic.PostponedConnectionCount++
	}
	c.dialOrPostpone()
}

// mustPostponeDial reports that an attempt would race an open connection while the loop is overloaded. The silence that
// the player reacts to is then probably the loop's own, and thousands of handshakes would prolong it without end.
func (t *transport) mustPostponeDial() bool {
	return t.network.loop.Now().Before(t.network.overloadEnd) &&
		slices.ContainsFunc(t.connections, func(c *connection) bool { return c.isOpen })
}

func (c *connection) dialOrPostpone() {
	switch t := c.transport; {
	case t.findConnection(c.id) < 0:
	case t.mustPostponeDial():
		t.network.loop.NewTimer(c.dialOrPostpone).Reset(t.network.overloadEnd)
	default:
		c.dial()
	}
}

// handleQueuedInput makes the sink's calls that are waiting for their turn in the loop.
func (t *transport) handleQueuedInput() {
	// The sink may remove connections, and any that this skips is handled in its turn.
	for index := 0; index < len(t.connections); index++ {
		if conn := t.connections[index].conn; conn != nil {
			conn.HandleQueuedInput()
		}
	}
}

// findQueuedInput returns the time since which the input of one of the connections has been waiting for its turn.
func (t *transport) findQueuedInput() (start time.Time, isQueued bool) {
	for _, c := range t.connections {
		if c.conn != nil && !isQueued {
			start, isQueued = c.conn.FindQueuedInput()
		}
	}
	return start, isQueued
}

func (c *connection) dial() {
	t := c.transport
	t.network.traffic.ConnectionCount++
	var err error
	if c.target, err = t.findTarget(c.server); err != nil {
		t.network.loop.NewTimer(func() { c.HandleDisconnected(err) }).Reset(time.Time{})
		return
	}
	c.conn = httpclient.Dial(t.network.loop, c.target, c)
}

func (t *transport) findTarget(server string) (*httpclient.Target, error) {
	target, err := t.network.findTarget(server)
	if err != nil {
		return nil, err
	}
	own := *target
	own.SourceAddress = t.sourceAddress
	own.DiscardsBodies, own.ReadsPacketTimes = t.discardedShare > 0 && target.TLSConfig == nil, t.isObserver
	if t.attachment != nil {
		own.Address, err = t.attachment.Translate(target.Address)
	}
	return &own, err
}

func (c *connection) HandleReadable() { c.transport.sink.startRead() }

func (c *connection) HandleReadEnd() { c.transport.sink.finishEvent() }

func (c *connection) HandleConnected() {
	c.fallbackCount, c.isOpen = 0, true
	c.transport.sink.catchUp()
	c.transport.sink.HandleConnected(c.id)
}

func (c *connection) HandleDisconnected(err error) {
	t := c.transport
	t.sink.catchUp()
	t.network.traffic.addError("connection: "+err.Error(), err)
	if c.fallbackCount > 0 && t.findConnection(c.id) >= 0 {
		c.server = t.aliases[(slices.Index(t.aliases, c.server)+1)%len(t.aliases)]
		c.fallbackCount--
		c.dial()
		return
	}
	t.Close(c.id)
	t.sink.HandleDisconnected(c.id)
}

func (t *transport) findConnection(id player.ConnectionID) int {
	return slices.IndexFunc(t.connections, func(c *connection) bool { return c.id == id })
}

func (t *transport) Close(id player.ConnectionID) {
	index := t.findConnection(id)
	if index < 0 {
		return
	}
	if conn := t.connections[index].conn; conn != nil {
		conn.Close()
	}
	t.connections = slices.Delete(t.connections, index, index+1)
	for _, d := range slices.Backward(t.downloads) {
		if d.request.Connection == id {
			d.abandon()
		}
	}
}

func (t *transport) Send(request player.Request) {
	index := t.findConnection(request.Connection)
	if index < 0 {
		return
	}
	d := t.network.takeDownload()
	d.transport, d.connection, d.request = t, t.connections[index], request
	d.channel = t.findChannel(request.Source.Directory)
	d.name = d.request.AppendPath(d.name)
	if request.Kind == player.RequestSegment {
		d.request.Position.Part = 0
	}
	d.pathSize, d.isSampled = len(d.name), rand.Float64() >= t.discardedShare
	t.downloads = append(t.downloads, d)
	t.network.traffic.RequestCount++
	if request.IsPrefetch || t.sink.isSwiping() {
		t.network.traffic.Swipes.addRequest(d)
	}
	d.connection.isUsed = true
	if t.recording != nil && d.channel == t.channel && !request.IsPrefetch {
		d.record = t.recording.startResponse(d.connection.target.Authority, d.name)
		d.record.response.Connection = 1 + int(d.connection.id)
		d.record.response.HasLinkDelay = d.record.response.HasLinkDelay || t.region != nil && !t.region.HasServer(d.connection.target.Authority)
	}
	t.sink.send(d.connection.conn, d)
}

func (t *transport) Cancel(id player.RequestID) {
	if index := slices.IndexFunc(t.downloads, func(d *download) bool { return d.request.ID == id }); index >= 0 {
		d := t.downloads[index]
		t.sink.cancel(d.connection.conn, d)
		d.abandon()
	}
}
