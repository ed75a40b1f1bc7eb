package fanout

import (
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/wire"
)

// startBundle returns a bundle, its connections, and what the bundle at their other ends has delivered.
// A connection is read only after startReading.
func startBundle(t *testing.T) (sender *bundle, conns []*wire.Conn, startReading func(index int), delivered *[]string) {
	var peers []*wire.Conn
	for range connectionCount {
		socket, peerSocket := net.Pipe()
		conns, peers = append(conns, wire.NewConn(socket, wire.Options{})), append(peers, wire.NewConn(peerSocket, wire.Options{}))
	}
	receiver, delivered := newBundle(peers[0]), new([]string)
	t.Cleanup(func() {
		for index := range conns {
			conns[index].Close()
			peers[index].Close()
		}
		receiver.stopReceiving()
	})
	return newBundle(conns[0]), conns, func(index int) {
		go func() {
			_ = receiver.receiveFromParent(peers[index], func(received wire.Message) error {
				*delivered = append(*delivered, string(received.Body))
				return nil
			})
		}()
		synctest.Wait()
	}, delivered
}

func sendText(sender *bundle, lane int, text string) {
	var unflushed flushList
	sender.send(lane, encodedMessage{messageType: typeRecord, body: [][]byte{[]byte(text)}}, &unflushed)
	unflushed.flush()
	synctest.Wait()
}

func TestControlMessagesArriveOnceAndInOrderThroughEitherCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, conns, startReading, delivered := startBundle(t)
		sender.join(1, 0, conns[0])
		sender.join(1, 1, conns[1])
		sendText(sender, controlLane, "a")
		startReading(1)
		sendText(sender, controlLane, "b")
		require.Equal(t, []string{"a", "b"}, *delivered, "while the first copy is stalled")
		startReading(0)
		sendText(sender, controlLane, "c")
		require.Equal(t, []string{"a", "b", "c"}, *delivered)
	})
}

func TestLaterCopyWaitsForTheMessagesThatPrecededIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, conns, startReading, delivered := startBundle(t)
		sendText(sender, controlLane, "a")
		sender.join(1, 0, conns[0])
		sender.join(1, 1, conns[1])
		sendText(sender, controlLane, "b")
		startReading(1)
		require.Empty(t, *delivered)
		startReading(0)
		require.Equal(t, []string{"a", "b"}, *delivered)
	})
}

func TestPayloadsWaitOnlyForTheirOwnLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, conns, startReading, delivered := startBundle(t)
		sender.join(1, 0, conns[0])
		startReading(0)
		sendText(sender, 2, "upper")
		sendText(sender, 1, "lowest")
		sendText(sender, controlLane, "header")
		require.Equal(t, []string{"header"}, *delivered)
		sender.join(1, controlCopyCount+1, conns[controlCopyCount+1])
		sender.join(1, controlCopyCount, conns[controlCopyCount])
		startReading(controlCopyCount)
		require.Equal(t, []string{"header", "lowest"}, *delivered)
	})
}

func FuzzDecodeJoinRequest(f *testing.F) {
	f.Add([]byte{8, 1, 16, 2, 24, 3})
	f.Fuzz(func(t *testing.T, body []byte) {
		request, _ := decodeJoinRequest(wire.Message{Type: typeJoin, Body: body})
		require.Less(t, request.connectionIndex, connectionCount)
		require.GreaterOrEqual(t, request.connectionIndex, 0)
	})
}
