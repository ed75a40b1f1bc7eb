package wire_test

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/transport/wire"
)

// The peer reads nothing during the first half of the messages, which exceeds the kernel's buffers.
func TestFlushNeverBlocksAndKeepsTheOrderOfEachSender(t *testing.T) {
	const senderCount, messageCount = 3, 400
	config := pkitest.NewNodeConfig(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, accepted := wire.NewServer(config, slog.Default()), make(chan *wire.Conn)
	server.Handle("sink", wire.Options{}, func(conn *wire.Conn) {
		accepted <- conn
		<-conn.Done()
	})
	var tasks sync.WaitGroup
	tasks.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(tasks.Wait)
	conn, err := wire.Dialer{TLSConfig: config}.Dial(t.Context(), listener.Addr().String(), "sink", wire.Options{})
	require.NoError(t, err)
	defer conn.Close()
	receiver := <-accepted

	buildBody := func(index int) []byte {
		return bytes.Repeat([]byte{byte(index)}, rand.New(rand.NewPCG(1, uint64(index))).IntN(1<<(index%20)))
	}
	sendRange := func(start, end int) {
		var senders sync.WaitGroup
		for sender := range wire.MessageType(senderCount) {
			senders.Go(func() {
				for index := start; index < end; index++ {
					_ = conn.Queue(1+sender, buildBody(index)) // Receive reports a failure.
					conn.Flush()
				}
			})
		}
		senders.Wait()
	}
	sendRange(0, messageCount/2)
	tasks.Go(func() { sendRange(messageCount/2, messageCount) })
	var counts [senderCount]int
	for range senderCount * messageCount {
		message, err := receiver.Receive()
		require.NoError(t, err)
		require.True(t, bytes.Equal(buildBody(counts[message.Type-1]), message.Body), "message %d of type %d", counts[message.Type-1], message.Type)
		counts[message.Type-1]++
	}
}
