package fanout

import (
	"fmt"
	"math"
	"sync"

	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wire"
)

const (
	// controlCopyCount is the number of a far link's connections that carry every message of controlLane. A lost packet
	// stops a connection for over a round trip, which is longer than a blocking request can wait.
	controlCopyCount = 3
	// connectionCount is that of a far link: first the copies of controlLane, and then one for each other lane.
	connectionCount = controlCopyCount + laneCount - 1
	// maxUnsentSize bounds the payloads that wait for their connections to join.
	maxUnsentSize = 256 << 20
)

// joinRequest is the body of typeJoin, which adds a connection to a bundle.
type joinRequest struct {
	// bundleID is random.
	bundleID        uint64
	connectionIndex int
	// sequence is the number of the sender's messages in controlLane that this connection does not repeat.
	sequence uint64
}

func (r *joinRequest) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &r.bundleID)
	codec.Bounded(f, 2, &r.connectionIndex, connectionCount-1)
	codec.Bounded(f, 3, &r.sequence, math.MaxInt64)
}

// bundle is one end of the connections between a child and a parent. It delivers each lane's messages once and in order.
// A near link has one connection, which carries all lanes. The failure of any connection closes all.
type bundle struct {
	sendMutex sync.Mutex
	conns     [connectionCount]*wire.Conn
	isFar     bool
	isClosed  bool
	sentCount uint64
	// unsent holds the messages of each connection that has not joined yet.
	unsent     [connectionCount][]encodedMessage
	unsentSize int
	limiter    rateLimiter

	receiveMutex sync.Mutex
	// hasAdvanced is signaled when receivedCount grows or the bundle closes.
	hasAdvanced   sync.Cond
	receivedCount uint64
}

type encodedMessage struct {
	messageType wire.MessageType
	body        [][]byte
	// bufferSize is that of the payload which body keeps alive.
	bufferSize int
}

func (m encodedMessage) getSize() (size int) {
	for _, slice := range m.body {
		size += len(slice)
	}
	return size
}

func (m encodedMessage) sendOn(conn *wire.Conn) {
	_ = conn.SendShared(m.bufferSize, m.messageType, m.body...) // The receiving goroutine reports the error.
}

// maxFlushedSize is the size from which the encryption of a message for all children is worth several cores.
const maxFlushedSize = 32 << 10

// flushList holds the connections with queued messages. A step of the protocol fills it under the node's lock, and its
// goroutine then writes them, which saves the wake-up of another thread.
type flushList []*wire.Conn

func (l *flushList) queue(conn *wire.Conn, sent encodedMessage) {
	if sent.getSize() > maxFlushedSize {
		sent.sendOn(conn)
		return
	}
	_ = conn.QueueShared(sent.bufferSize, sent.messageType, sent.body...) // The receiving goroutine reports the error.
	if len(*l) == 0 || (*l)[len(*l)-1] != conn {
		*l = append(*l, conn)
	}
}

func (l flushList) flush() {
	for _, conn := range l {
		conn.Flush()
	}
}

func newBundle(first *wire.Conn) *bundle {
	created := &bundle{}
	created.conns[0], created.hasAdvanced.L = first, &created.receiveMutex
	return created
}

func (b *bundle) send(lane int, sent encodedMessage, unflushed *flushList) {
	b.sendMutex.Lock()
	defer b.sendMutex.Unlock()
	if index := controlCopyCount + lane - 1; b.isFar && lane != controlLane {
		if b.conns[index] != nil {
			unflushed.queue(b.conns[index], sent)
			b.limiter.activate(lane, b.conns[index])
		} else if !b.isClosed {
			b.unsent[index] = append(b.unsent[index], sent)
			if b.unsentSize += sent.bufferSize; b.unsentSize > maxUnsentSize {
				b.conns[0].Close() // Its receiving goroutine closes the bundle.
			}
		}
		return
	}
	b.sentCount++
	for _, conn := range b.conns[:controlCopyCount] {
		if conn != nil {
			unflushed.queue(conn, sent)
		}
	}
}

// join adds a connection, and announces it to the peer. Connection 0 makes the bundle far.
func (b *bundle) join(bundleID uint64, index int, conn *wire.Conn) {
	b.sendMutex.Lock()
	defer b.sendMutex.Unlock()
	if b.isClosed || b.conns[index] != nil && b.conns[index] != conn {
		conn.Close()
		return
	}
	b.conns[index], b.isFar = conn, true
	request := joinRequest{bundleID, index, b.sentCount}
	encodedMessage{messageType: typeJoin, body: [][]byte{codec.Marshal(nil, request.visitFields)}}.sendOn(conn)
	for _, sent := range b.unsent[index] {
		sent.sendOn(conn)
		b.limiter.activate(index-controlCopyCount+1, conn)
	}
	b.unsent[index] = nil
}

// newReceiver returns the handler of one connection's messages, which start after the given join.
func (b *bundle) newReceiver(joined joinRequest, handle func(wire.Message) error) func(wire.Message) error {
	if joined.connectionIndex >= controlCopyCount {
		return handle
	}
	nextSequence := joined.sequence
	return func(received wire.Message) error {
		sequence := nextSequence
		nextSequence++
		b.receiveMutex.Lock()
		defer b.receiveMutex.Unlock()
		// Only connection 0 has the messages that preceded a later copy.
		for b.receivedCount < sequence {
			b.hasAdvanced.Wait()
		}
		if b.receivedCount > sequence {
			return nil
		}
		b.receivedCount++
		b.hasAdvanced.Broadcast()
		return handle(received)
	}
}

// close may be called from a handler.
func (b *bundle) close() {
	b.sendMutex.Lock()
	defer b.sendMutex.Unlock()
	b.isClosed, b.unsent = true, [connectionCount][]encodedMessage{}
	for _, conn := range b.conns {
		if conn != nil {
			conn.Close()
		}
	}
}

// stopReceiving closes the bundle, and makes the copies of controlLane discard their messages. It returns once none is
// being handled.
func (b *bundle) stopReceiving() {
	b.close()
	b.receiveMutex.Lock()
	defer b.receiveMutex.Unlock()
	b.receivedCount = math.MaxUint64
	b.hasAdvanced.Broadcast()
}

// receiveFromParent passes the messages of one of a child's connections to handle until it fails, and then stops the bundle.
func (b *bundle) receiveFromParent(conn *wire.Conn, handle func(wire.Message) error) error {
	defer b.stopReceiving()
	receive := b.newReceiver(joinRequest{}, handle)
	return conn.ReceiveAll(func(received wire.Message) error {
		if received.Type != typeJoin {
			return receive(received)
		}
		request, err := decodeJoinRequest(received)
		receive = b.newReceiver(request, handle)
		return err
	})
}

func decodeJoinRequest(received wire.Message) (request joinRequest, err error) {
	if _, err = codec.Unmarshal(received.Body, request.visitFields); err != nil {
		return joinRequest{}, fmt.Errorf("fan-out join request: %w", err)
	}
	return request, nil
}
