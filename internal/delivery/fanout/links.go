package fanout

import (
	"cmp"
	"math/rand/v2"
	"time"

	"vaselka/internal/transport/wire"
)

// linkOptions applies to both ends of all connections. Barriers detect a failed parent, so heartbeats only have to
// remove dead connections, and a connection that carries barriers sends none. The queue holds one record of each of 1,000
// channels; its payloads are shared with windows.
var linkOptions = wire.Options{
	HeartbeatInterval: 500 * time.Millisecond,
	SilenceTimeout:    2 * time.Second,
	MaxQueuedBytes:    256 << 20,
}

// farSilenceRoundTrips extends the silence timeout of a far link by three consecutive retransmissions of one packet.
const farSilenceRoundTrips = 14

// parentLink is a child's end of a link. Its methods are called with the node's lock held.
type parentLink struct {
	node   *Node
	target *parent
	// peerName and peerAddress are copies from target.node, which the node's lock guards.
	peerName, peerAddress string
	connections           *bundle
	// barrierConn exists only while barriers are isolated. They use the other connection unless isBarrierConnOpen, because a parent
	// that lacks CPU time is slow to complete a handshake.
	barrierConn       *wire.Conn
	isBarrierConnOpen bool
	isInOtherRegion   bool
	// nearConn is the connection of a link that is known to be near, and heartbeatInterval what the parent has last announced on it, or 0.
	nearConn          *wire.Conn
	heartbeatInterval time.Duration
}

func (n *Node) connect(target *parent) link {
	l := &parentLink{node: n, target: target, peerName: target.node.Name, peerAddress: target.node.PeerAddress}
	l.isInOtherRegion = n.tree.isInOtherRegion(target.node)
	conn := n.config.Dialer.Connect(l.peerAddress, mediaService, linkOptions)
	l.connections = newBundle(conn)
	go func() {
		path, err := conn.MeasurePath()
		if err != nil {
			l.reportFailure(err)
			return
		}
		if path.MinRoundTrip >= minFarRoundTrip {
			l.addFarConnections(conn)
		}
		n.update(func(tree *tree, now time.Duration) {
			if path.MinRoundTrip < minFarRoundTrip {
				l.nearConn = conn
			}
			tree.handleParentConnected(now, target, path.MinRoundTrip)
		})
		l.receiveAll(conn)
	}()
	return l
}

func (l *parentLink) addFarConnections(first *wire.Conn) {
	bundleID := rand.Uint64()
	l.node.configureFarConnection(first)
	l.connections.join(bundleID, 0, first)
	for index := 1; index < connectionCount; index++ {
		conn := l.node.config.Dialer.Connect(l.peerAddress, mediaService, linkOptions)
		l.connections.join(bundleID, index, conn)
		go func() {
			l.node.configureFarConnection(conn)
			l.receiveAll(conn)
		}()
	}
}

// configureFarConnection must be called by the goroutine that receives from conn, which also reports its failure.
func (n *Node) configureFarConnection(conn *wire.Conn) {
	path, err := conn.MeasurePath()
	if err != nil {
		return
	}
	conn.SetSilenceTimeout(linkOptions.SilenceTimeout + farSilenceRoundTrips*path.MinRoundTrip)
	if err := conn.SelectBBR(); err != nil && conn.Err() == nil {
		n.bbrWarning.Do(func() {
			n.config.Logger.Warn("a link to a distant node cannot use BBR, so packet loss will limit its bitrate; run modprobe tcp_bbr",
				"round_trip", path.MinRoundTrip, "error", err)
		})
	}
}

func (l *parentLink) receiveAll(conn *wire.Conn) {
	l.reportFailure(l.connections.receiveFromParent(conn, l.newHandler(conn)))
}

func (l *parentLink) reportFailure(err error) {
	l.node.config.Logger.Debug("parent connection closed", "parent", l.peerName, "error", err)
	l.node.update(func(tree *tree, now time.Duration) { tree.handleParentFailure(now, l.target) })
}

// receiveBarrierResults runs a barrier connection. Its end leaves the link's subscriptions alone.
func (l *parentLink) receiveBarrierResults(conn *wire.Conn) {
	setOpen := func(isOpen bool) {
		l.node.update(func(*tree, time.Duration) {
			if conn == l.barrierConn {
				l.isBarrierConnOpen = isOpen
			}
		})
	}
	if _, err := conn.MeasurePath(); err == nil {
		setOpen(true)
	}
	l.node.config.Logger.Debug("barrier connection closed", "parent", l.peerName, "error", conn.ReceiveAll(l.newHandler(conn)))
	setOpen(false)
}

func (l *parentLink) newHandler(conn *wire.Conn) func(wire.Message) error {
	return func(received wire.Message) error { return l.handleMessage(conn, received) }
}

func (l *parentLink) handleMessage(conn *wire.Conn, received wire.Message) error {
	n := l.node
	decoded, err := decodeMessage(received)
	if err != nil {
		n.config.Logger.Error("invalid message from a parent", "error", err)
		return err
	}
	n.tree.metrics.receivedBytes.Add(float64(len(received.Body)))
	if l.isInOtherRegion {
		n.tree.metrics.crossRegionBytes.Add(float64(len(received.Body)))
	}
	if decoded.messageType == typeRecord {
		n.tree.metrics.receivedRecordCount.Inc()
	}
	applyPeerHeartbeatInterval(conn, decoded.heartbeatInterval)
	n.update(func(tree *tree, now time.Duration) {
		if decoded.heartbeatInterval > 0 {
			l.heartbeatInterval = min(decoded.heartbeatInterval, slowHeartbeatInterval)
		}
		tree.handleParentMessage(now, l.target, decoded)
	})
	return nil
}

func (l *parentLink) send(sent message) {
	if !sent.isIsolated && sent.messageType == typeBarrierRequest {
		l.closeBarrierConn()
	}
	switch {
	case sent.isIsolated && l.barrierConn == nil:
		l.barrierConn = l.node.config.Dialer.Connect(l.peerAddress, barrierService, linkOptions)
		go l.receiveBarrierResults(l.barrierConn)
		fallthrough
	case sent.isIsolated && l.isBarrierConnOpen:
		l.node.unflushed.queue(l.barrierConn, encodedMessage{messageType: sent.messageType, body: sent.encode()})
	default:
		if sent.messageType == typeBarrierRequest && l.nearConn != nil {
			sent.heartbeatInterval = cmp.Or(l.heartbeatInterval, linkOptions.HeartbeatInterval)
			l.nearConn.SetHeartbeatInterval(sent.heartbeatInterval)
		}
		l.connections.send(controlLane, encodedMessage{messageType: sent.messageType, body: sent.encode()}, &l.node.unflushed)
	}
}

func (l *parentLink) closeBarrierConn() {
	if l.barrierConn != nil {
		l.barrierConn.Close()
		l.barrierConn, l.isBarrierConnOpen = nil, false
	}
}

func (l *parentLink) close() {
	l.connections.close()
	l.closeBarrierConn()
}
