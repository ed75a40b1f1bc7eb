package srt

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALastingOrphanOfANewListenerIsShutDown(t *testing.T) {
	countShutdowns := func(packetCount int, interval, listenerAge time.Duration) (count int) {
		var tracker orphanTracker
		for index := range packetCount {
			// The timestamps wrap.
			if tracker.recordPacket(connID{socketID: 7}, uint32((time.Duration(index)*interval).Microseconds()-1000), listenerAge) {
				count++
			}
		}
		return count
	}
	require.Equal(t, 1, countShutdowns(60, 10*time.Millisecond, time.Second))
	require.Zero(t, countShutdowns(300, time.Millisecond, time.Second), "a detour of 0.3 s")
	require.Zero(t, countShutdowns(5, time.Second, time.Second), "stray packets")
	require.Zero(t, countShutdowns(600, 10*time.Millisecond, time.Minute), "an old listener")
}

func TestCallerWithANewAddressIsNotShutDown(t *testing.T) {
	listener, err := Listen("127.0.0.1:0", DefaultLatency)
	require.NoError(t, err)
	defer listener.Close()
	listener.startTime = time.Now().Add(time.Hour)
	socket, err := net.Dial("udp", listener.socket.LocalAddr().String())
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	const movedID, orphanID = 100, 200
	listener.conns.Store(connID{socketID: movedID}, new(Conn))
	for _, localID := range []uint32{movedID, orphanID} {
		for index := range uint32(minOrphanPacketCount) {
			listener.handleDatagram(encodeWords(index, 0, index*100_000, localID), peer{socket: listener.socket, address: socket.LocalAddr().(*net.UDPAddr).AddrPort()})
		}
	}
	datagram := make([]byte, maxDatagramSize)
	_, err = socket.Read(datagram)
	require.NoError(t, err)
	require.EqualValues(t, orphanID-1, binary.BigEndian.Uint32(datagram[12:]))
}
