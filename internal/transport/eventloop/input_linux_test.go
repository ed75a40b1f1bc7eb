//go:build !portable

package eventloop

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// inputHandler passes each read to onData.
type inputHandler struct {
	*recordingHandler
	onData func(data []byte)
}

func (h *inputHandler) HandleData(data []byte) int {
	h.onData(data)
	return len(data)
}

func connectInputHandler(t *testing.T, loop *Loop, handler *inputHandler) net.Conn {
	listener := listen(t)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	adoptNext(t, loop, listener, nil, handler)
	return client
}

func TestDiscardSkipsExactlyTheGivenBytes(t *testing.T) {
	const skippedSize = 500_000
	handler := &inputHandler{recordingHandler: newRecordingHandler()}
	handler.onOpen = func(conn *Conn) { conn.SetReadLimit(1); conn.EnableDiscard() }
	remainingSize := skippedSize
	handler.onData = func(data []byte) {
		if data[0] == '-' {
			remainingSize--
		} else {
			handler.received = append(handler.received, data...)
		}
		if remainingSize > 0 {
			remainingSize -= handler.conn.Discard(remainingSize)
		}
	}
	client := connectInputHandler(t, startLoop(t), handler)
	_, err := client.Write(append(append([]byte("a"), bytes.Repeat([]byte("-"), skippedSize)...), "bcdefghijklmnop"...))
	require.NoError(t, err)
	require.NoError(t, client.Close())
	<-handler.closed
	require.Zero(t, remainingSize)
	require.Equal(t, "abcdefghijklmnop", string(handler.received))
}

func TestLatestArrivalExcludesTheTimeThatTheLoopWasBusy(t *testing.T) {
	loop, arrivals, opened := startLoop(t), make(chan time.Time, 1), make(chan struct{})
	handler := &inputHandler{recordingHandler: newRecordingHandler(), onData: func([]byte) { arrivals <- loop.LatestArrival() }}
	handler.onOpen = func(conn *Conn) { conn.EnableArrivalTimes(); close(opened) }
	client := connectInputHandler(t, loop, handler)
	<-opened
	// The kernel starts to stamp packets some time after the first socket asks for it.
	for range 100 {
		var sendTime, resumeTime time.Time
		runOnLoop(t, loop, func() error {
			sendTime = time.Now()
			_, err := client.Write([]byte{0})
			time.Sleep(50 * time.Millisecond)
			resumeTime = time.Now()
			return err
		})
		if arrival := <-arrivals; !arrival.IsZero() && arrival.Before(resumeTime) {
			require.True(t, arrival.After(sendTime.Add(-time.Millisecond)))
			return
		}
	}
	t.Fatal("no read had an arrival time before the loop resumed")
}
