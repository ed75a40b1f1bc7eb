package wire_test

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/transport/wire"
)

const (
	typeEcho wire.MessageType = iota + 1
	typeQuit
)

// startEchoServer serves "echo", which returns each message and closes the connection after a typeQuit.
func startEchoServer(t testing.TB, config *tls.Config) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := wire.NewServer(config, slog.Default())
	server.Handle("echo", wire.Options{}, func(conn *wire.Conn) {
		for {
			message, err := conn.Receive()
			if err != nil || conn.Send(message.Type, message.Body) != nil || message.Type == typeQuit {
				return
			}
		}
	})
	var tasks sync.WaitGroup
	tasks.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(tasks.Wait)
	return listener.Addr().String()
}

func TestMessagesArriveInOrderAndAreFlushedBeforeClose(t *testing.T) {
	config := pkitest.NewNodeConfig(t)
	conn := wire.Dialer{TLSConfig: config}.Connect(startEchoServer(t, config), "echo", wire.Options{})
	sizes := []int{0, 1, 16 << 10, 1 << 20, 3}
	for index, size := range sizes {
		require.NoError(t, conn.Send(typeEcho, []byte{byte(index)}, bytes.Repeat([]byte{byte(index)}, size)))
	}
	require.NoError(t, conn.Send(typeQuit))
	for index, size := range sizes {
		message, err := conn.Receive()
		require.NoError(t, err)
		require.Equal(t, bytes.Repeat([]byte{byte(index)}, size+1), message.Body)
	}
	message, err := conn.Receive()
	require.NoError(t, err)
	assert.Equal(t, typeQuit, message.Type)
	_, err = conn.Receive()
	assert.Error(t, err)
}

func TestServerRefusesUnknownServicesAndForeignCertificates(t *testing.T) {
	config := pkitest.NewNodeConfig(t)
	address := startEchoServer(t, config)
	_, err := wire.Dialer{TLSConfig: config}.Dial(t.Context(), address, "other", wire.Options{})
	assert.ErrorContains(t, err, "no application protocol")

	foreignConfig := pkitest.NewNodeConfig(t)
	foreignConfig.RootCAs = config.RootCAs
	conn := wire.Dialer{TLSConfig: foreignConfig}.Connect(address, "echo", wire.Options{})
	_ = conn.Send(typeEcho)
	_, err = conn.Receive()
	assert.Error(t, err)
}

func TestLinkRedialsAfterAFailure(t *testing.T) {
	config := pkitest.NewNodeConfig(t)
	messages, failures := make(chan wire.Message, 1), make(chan error, 1)
	link := &wire.Link{
		Address: startEchoServer(t, config), Service: "echo", Dialer: wire.Dialer{TLSConfig: config},
		OnMessage: func(message wire.Message) { messages <- message },
		OnFailure: func(err error) { failures <- err },
	}
	defer link.Close()
	link.Send(typeQuit)
	assert.Equal(t, typeQuit, (<-messages).Type)
	assert.Error(t, <-failures)
	link.Send(typeEcho)
	assert.Equal(t, typeEcho, (<-messages).Type)
}

func TestPeerThatDoesNotReadOverflowsTheQueue(t *testing.T) {
	local, remote := net.Pipe()
	defer remote.Close()
	conn := wire.NewConn(local, wire.Options{MaxQueuedBytes: 1000})
	require.NoError(t, conn.Send(typeEcho, make([]byte, 600)))
	assert.ErrorIs(t, conn.Send(typeEcho, make([]byte, 600)), wire.ErrQueueOverflow)
	<-conn.Done()
}

func TestOversizedMessageIsRefusedBeforeItIsRead(t *testing.T) {
	local, remote := net.Pipe()
	sender := wire.NewConn(local, wire.Options{})
	defer sender.Close()
	require.NoError(t, sender.Send(typeEcho, make([]byte, 101)))
	_, err := wire.NewConn(remote, wire.Options{MaxMessageSize: 100}).Receive()
	assert.ErrorIs(t, err, wire.ErrMessageTooLarge)
}

func TestHeartbeatsPreventTheSilenceTimeout(t *testing.T) {
	for heartbeatInterval, expectedError := range map[time.Duration]error{0: os.ErrDeadlineExceeded, time.Second: nil} {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			sender := wire.NewConn(local, wire.Options{HeartbeatInterval: heartbeatInterval})
			defer sender.Close()
			receiver := wire.NewConn(remote, wire.Options{SilenceTimeout: 3 * time.Second})
			defer receiver.Close()
			defer time.AfterFunc(time.Minute, func() { _ = sender.Send(typeEcho) }).Stop()
			_, err := receiver.Receive()
			assert.ErrorIs(t, err, expectedError)
		})
	}
}

// stallingConn delays the result of a timed-out read, as a stall of the reading process does.
type stallingConn struct {
	net.Conn
	stallDuration time.Duration
}

func (c stallingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if err != nil {
		time.Sleep(c.stallDuration)
	}
	return size, err
}

func TestStalledReaderDoesNotTimeOutOnUnreadData(t *testing.T) {
	for stallDuration, expectedError := range map[time.Duration]error{0: os.ErrDeadlineExceeded, 200 * time.Millisecond: nil} {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			sender := wire.NewConn(local, wire.Options{})
			defer sender.Close()
			receiver := wire.NewConn(stallingConn{remote, stallDuration}, wire.Options{SilenceTimeout: 300 * time.Millisecond})
			defer time.Sleep(time.Second) // The sender's timer fires, and its goroutines end.
			defer receiver.Close()
			time.AfterFunc(350*time.Millisecond, func() { _ = sender.Send(typeEcho) })
			_, err := receiver.Receive()
			assert.ErrorIs(t, err, expectedError)
		})
	}
}

func BenchmarkRecordRoundTrip(b *testing.B) {
	config := pkitest.NewNodeConfig(b)
	conn := wire.Dialer{TLSConfig: config}.Connect(startEchoServer(b, config), "echo", wire.Options{})
	defer conn.Close()
	record := make([]byte, 255_000)
	b.SetBytes(2 * int64(len(record)))
	for b.Loop() {
		require.NoError(b, conn.Send(typeEcho, record))
		_, err := conn.Receive()
		require.NoError(b, err)
	}
}

func TestQueueIsChargedForWholeBuffers(t *testing.T) {
	local, remote := net.Pipe()
	defer remote.Close()
	conn := wire.NewConn(local, wire.Options{MaxQueuedBytes: 1000})
	require.NoError(t, conn.SendShared(600, typeEcho, make([]byte, 600)[:10]))
	assert.ErrorIs(t, conn.SendShared(600, typeEcho, make([]byte, 600)[:10]), wire.ErrQueueOverflow)
}
