package fanout

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/wire"
)

// joinTimeout is how long a further connection of a far child waits for the first one to announce their bundle.
const joinTimeout = 5 * time.Second

// childLink is a parent's end of a link, or of a connection with isolated barriers. The parent does not need to pair those.
type childLink struct {
	connections *bundle
	node        *Node
	// nearConn is the link's connection once the child has announced a heartbeat interval.
	nearConn atomic.Pointer[wire.Conn]
}

func (l *childLink) send(sent message) {
	if conn := l.nearConn.Load(); conn != nil && sent.messageType == typeBarrierResult {
		sent.heartbeatInterval = selectHeartbeatInterval(sent.results)
		conn.SetHeartbeatInterval(sent.heartbeatInterval)
	}
	encoded := encodedMessage{messageType: sent.messageType, body: sent.encode()}
	if len(encoded.body) > 1 {
		encoded.bufferSize = len(sent.records[0].Payload)
	}
	l.connections.send(sent.lane, encoded, &l.node.unflushed)
	l.node.tree.metrics.sentBytes.Add(float64(encoded.getSize()))
	if sent.messageType == typeRecord {
		l.node.tree.metrics.sentRecordCount.Inc()
	}
}

func (l *childLink) close() { l.connections.close() }

// farChild is the entry of Node.farChildren that lets further connections find a link. isAnnounced is closed once link is set.
type farChild struct {
	link         *childLink
	isAnnounced  chan struct{}
	announcement sync.Once
}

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
	child := &childLink{connections: newBundle(conn), node: n}
	handle := func(received wire.Message) error {
		decoded, err := decodeMessage(received)
		if err != nil {
			return err
		}
		if decoded.heartbeatInterval > 0 {
			child.nearConn.Store(conn)
			applyPeerHeartbeatInterval(conn, decoded.heartbeatInterval)
		}
		n.handleChildMessage(child, decoded)
		return nil
	}
	receive := child.connections.newReceiver(joinRequest{}, handle)
	var joined *joinRequest
	err := conn.ReceiveAll(func(received wire.Message) error {
		if received.Type != typeJoin {
			return receive(received)
		}
		request, err := decodeJoinRequest(received)
		if err != nil || joined != nil {
			return cmp.Or(err, errors.New("a connection has joined a bundle twice"))
		}
		joined = &request
		if child, err = n.joinBundle(child, request, conn); err == nil {
			receive = child.connections.newReceiver(request, handle)
		}
		return err
	})
	child.connections.stopReceiving()
	if joined != nil {
		n.farChildren.Delete(joined.bundleID)
	}
	if errors.Is(err, wire.ErrQueueOverflow) {
		n.tree.metrics.droppedChildCount.Inc()
		n.config.Logger.Warn("dropped a slow child", "error", err)
	}
	n.update(func(tree *tree, _ time.Duration) { tree.handleChildFailure(child) })
}

// joinBundle returns the link to which conn belongs from now on. That is own for the first connection, and after an error.
func (n *Node) joinBundle(own *childLink, request joinRequest, conn *wire.Conn) (*childLink, error) {
	stored, _ := n.farChildren.LoadOrStore(request.bundleID, &farChild{isAnnounced: make(chan struct{})})
	entry := stored.(*farChild)
	if request.connectionIndex == 0 {
		entry.announcement.Do(func() {
			entry.link = own
			close(entry.isAnnounced)
		})
	}
	select {
	case <-entry.isAnnounced:
	case <-conn.Done():
		return own, conn.Err()
	case <-time.After(joinTimeout):
		return own, fmt.Errorf("connection %d has waited %v for the first of its bundle", request.connectionIndex, joinTimeout)
	}
	n.configureFarConnection(conn)
	entry.link.connections.join(request.bundleID, request.connectionIndex, conn)
	return entry.link, nil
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
	answer := newBarrierAnswer(child, received)
	reply := func(channel string, confirmation partlog.Confirmation) {
		unflushed := n.runStep(func(tree *tree, now time.Duration) {
			tree.addRootResult(now, answer, barrierResult{channel: channel, Confirmation: confirmation})
		})
		if !isOverloaded(confirmation) {
			unflushed.flush()
		} else if len(unflushed) > 0 {
			go unflushed.flush() // The log's backlog does not wait for the system call, and the child's further results share it.
		}
	}
	n.update(func(tree *tree, now time.Duration) { tree.recordDemands(now, child, received) })
	channels, viewerCounts := make([]string, len(received.queries)), make([]int, len(received.queries))
	for index, query := range received.queries {
		channels[index], viewerCounts[index] = query.channel, query.viewerCount
	}
	n.config.Source.ObserveViewerCounts(channels, viewerCounts)
	n.config.Source.Confirm(channels, reply)
	for _, query := range received.queries {
		if n.config.OnWatchedRungs != nil && query.watchedRungs != 0 {
			n.config.OnWatchedRungs(query.channel, query.watchedRungs, query.viewerCount)
		}
	}
}
