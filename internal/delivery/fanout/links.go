package fanout

import (
	"errors"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/wire"
)

// linkOptions applies to both ends of both connections. Barriers detect a failed parent, so heartbeats only have to
// remove dead connections. The queue holds one record of each of 1,000 channels; its payloads are shared with windows.
var linkOptions = wire.Options{
	HeartbeatInterval: 500 * time.Millisecond,
	SilenceTimeout:    2 * time.Second,
	MaxQueuedBytes:    256 << 20,
}

// parentLink is a child's two connections to a parent. The failure of either closes both.
type parentLink struct {
	mediaConn, barrierConn *wire.Conn
}

func (l *parentLink) send(sent message) {
	conn := l.mediaConn
	if sent.messageType == typeBarrierRequest {
		conn = l.barrierConn
	}
	_ = conn.Send(sent.messageType, sent.encode()...) // The receiving goroutine reports the error.
}

func (l *parentLink) close() {
	l.mediaConn.Close()
	l.barrierConn.Close()
}

func (n *Node) connect(target *parent) link {
	node := target.node
	connectService := func(service string) *wire.Conn {
		conn := n.config.Dialer.Connect(node.PeerAddress, service, linkOptions)
		go func() {
			err := n.receiveFromParent(conn, target)
			n.config.Logger.Debug("parent connection closed", "parent", node.Name, "service", service, "error", err)
			n.update(func(tree *tree, now time.Duration) { tree.handleParentFailure(now, target) })
		}()
		return conn
	}
	return &parentLink{mediaConn: connectService(mediaService), barrierConn: connectService(barrierService)}
}

func (n *Node) receiveFromParent(conn *wire.Conn, sender *parent) error {
	metrics := n.tree.metrics
	return conn.ReceiveAll(func(received wire.Message) error {
		decoded, err := decodeMessage(received)
		if err != nil {
			n.config.Logger.Error("invalid message from a parent", "error", err)
			return err
		}
		metrics.receivedBytes.Add(float64(len(received.Body)))
		if decoded.isRecord() {
			metrics.receivedRecordCount.Inc()
		}
		n.update(func(tree *tree, now time.Duration) { tree.handleParentMessage(now, sender, decoded) })
		return nil
	})
}

// childLink is one of a child's two connections. The parent does not need to pair them.
type childLink struct {
	conn    *wire.Conn
	metrics *metrics
}

func (l *childLink) send(sent message) {
	body, bufferSize := sent.encode(), 0
	if sent.isRecord() {
		bufferSize = len(sent.records[0].Payload)
	}
	if l.conn.SendShared(bufferSize, sent.messageType, body...) != nil {
		return // serveChild reports the error.
	}
	for _, slice := range body {
		l.metrics.sentBytes.Add(float64(len(slice)))
	}
	if sent.isRecord() {
		l.metrics.sentRecordCount.Inc()
	}
}

func (l *childLink) close() { l.conn.Close() }

// RegisterServices lets children connect to an origin or a relay through server.
func (n *Node) RegisterServices(server *wire.Server) {
	mediaOptions := linkOptions
	if budget := n.config.MemoryBudget; budget > 0 {
		// A slow child's queue keeps payloads alive after their windows have dropped them.
		mediaOptions.MaxQueuedBytes = max(budget/4, 4*minChannelMemory)
	}
	server.Handle(mediaService, mediaOptions, n.serveChild)
	server.Handle(barrierService, linkOptions, n.serveChild)
}

func (n *Node) serveChild(conn *wire.Conn) {
	child := &childLink{conn: conn, metrics: n.tree.metrics}
	err := conn.ReceiveAll(func(received wire.Message) error {
		decoded, err := decodeMessage(received)
		if err == nil {
			n.handleChildMessage(child, decoded)
		}
		return err
	})
	if errors.Is(err, wire.ErrQueueOverflow) {
		child.metrics.droppedChildCount.Inc()
		n.config.Logger.Warn("dropped a slow child", "error", err)
	}
	n.update(func(tree *tree, _ time.Duration) { tree.handleChildFailure(child) })
}

func (n *Node) handleChildMessage(child link, received message) {
	if received.messageType != typeBarrierRequest || n.config.Source == nil {
		var missing *media.Record
		n.update(func(tree *tree, now time.Duration) {
			tree.handleChildMessage(now, child, received)
			missing = tree.findMissingRecord(received.channel, received.payload)
		})
		if missing != nil && n.config.Source != nil {
			n.config.Source.RequestPayload(received.channel, &missing.Header)
		}
		return
	}
	// The source is called without the lock, because it may hold its own while it calls Publish.
	var reply func(string, partlog.Confirmation)
	n.update(func(tree *tree, now time.Duration) {
		reply = tree.startRootBarrier(child, received)
		tree.recordDemands(now, child, received)
	})
	channels, viewerCounts := make([]string, len(received.queries)), make([]int, len(received.queries))
	for index, query := range received.queries {
		channels[index], viewerCounts[index] = query.channel, query.viewerCount
	}
	n.config.Source.Confirm(channels, reply)
	n.config.Source.ObserveViewerCounts(channels, viewerCounts)
	for _, query := range received.queries {
		if n.config.OnWatchedRungs != nil && query.watchedRungs != 0 {
			n.config.OnWatchedRungs(query.channel, query.watchedRungs, query.viewerCount)
		}
	}
}
