package native_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
)

// countingConn counts its reads, and discards what it reads while isCut is set.
type countingConn struct {
	net.Conn
	readCount atomic.Int64
	isCut     atomic.Bool
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.isCut.Load() {
			c.readCount.Add(1)
			return size, err
		}
	}
}

func TestAcknowledgementsReplaceHeartbeats(t *testing.T) {
	for _, test := range []struct {
		isUrgent        bool
		messagesPerPart int
		timeout         time.Duration
	}{{false, 1, 430 * time.Millisecond}, {true, 2, 370 * time.Millisecond}} {
		memnet.RunTest(t, func(t *testing.T) {
			const partCount = 10
			origin, sockets := startOrigin(t), make(chan *countingConn, 2)
			startPublisher(t, native.PublisherConfig{Addresses: []string{origin.address}, Dial: func(ctx context.Context, address string) (net.Conn, error) {
				socket, err := memnet.Dial(ctx, address)
				counting := &countingConn{Conn: socket}
				sockets <- counting
				return counting, err
			}})
			conn, socket := origin.accept(native.Acceptance{}), <-sockets
			time.Sleep(time.Millisecond)
			socket.readCount.Store(0)
			for range partCount {
				conn.Acknowledge(native.Acknowledgement{IsUrgent: test.isUrgent})
				time.Sleep(media.PartTarget)
			}
			require.EqualValues(t, partCount*test.messagesPerPart, socket.readCount.Load())

			conn.Acknowledge(native.Acknowledgement{IsUrgent: test.isUrgent})
			startTime := time.Now()
			time.Sleep(time.Millisecond)
			socket.isCut.Store(true)
			receive(t, sockets)
			require.WithinDuration(t, startTime.Add(test.timeout), time.Now(), time.Millisecond)
		})
	}
}
