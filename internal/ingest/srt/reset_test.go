package srt

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"
)

func TestCallerOfAnUnknownConnectionGetsAShutdown(t *testing.T) {
	const data, handshake, keepalive, shutdown = 0, 1 << 31, 1<<31 | 1<<16, 1<<31 | 5<<16
	listener, err := Listen("127.0.0.1:0", DefaultLatency)
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("udp", listener.socket.LocalAddr().String())
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	caller := peer{socket: listener.socket, address: socket.LocalAddr().(*net.UDPAddr).AddrPort()}
	sendWords := func(words ...uint32) { listener.handleDatagram(encodeWords(words...), caller) }
	var conn *Conn
	listener.handleCaller = func(created *Conn) { conn = created }

	// A surplus answer would be read in the next iteration, and have the wrong socket ID.
	for _, socketID := range []uint32{1, 1<<29 + 7, 1<<30 - 2} {
		cookie := listener.cookies.Get(caller.address.String())
		sendWords(handshake, 0, 0, 0, 5, 1, 1, 1500, 8192, uint32(packet.HSTYPE_CONCLUSION), socketID, cookie, 0, 0, 0, 0, 1<<16|3, 0x10500, 0x3f, 120)
		localID := conn.id.socketID
		sendWords(data, 0, 0, localID, 0) // The connection exists, although it is not accepted.
		conn.Close()
		sendWords(shutdown, 0, 0, localID, 0)
		sendWords(data, 0, 0, localID) // The answer would be larger.

		for _, packetType := range []uint32{data, keepalive} {
			sendWords(packetType, 0, 0, localID, 0)
			response := make([]byte, maxDatagramSize)
			size, err := socket.Read(response)
			require.NoError(t, err)
			require.Equal(t, headerSize+4, size)
			require.Equal(t, uint32(shutdown), binary.BigEndian.Uint32(response))
			require.Equal(t, socketID, binary.BigEndian.Uint32(response[headerSize-4:]), "destination socket ID")
		}
	}
}
