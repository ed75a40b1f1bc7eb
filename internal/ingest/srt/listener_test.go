package srt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testPassphrase = "correct horse"

func TestStreamIDForms(t *testing.T) {
	for _, streamID := range []string{
		"shop/key", " shop/key\n", "publish:shop/key", "publish:shop/key:user:password", "#!::m=publish,r=shop/key", "#!::u=shop/key",
		"#!::h=shop/key,m=publish", "#!::h=example.com,u=seller,r=shop/key", "%23!::r=shop%2Fkey",
	} {
		require.Equal(t, "shop/key", ListPaths(streamID)[0], streamID)
	}
	require.Contains(t, ListPaths("#!::r=shop,u=key"), "key")
}

// connect returns both ends of a connection from gosrt's caller, whose keys change every 40 packets.
func connect(t *testing.T, passphrase string, answer func(*Conn)) (gosrt.Conn, *Conn, error) {
	return connectWithFilter(t, passphrase, "", answer)
}

func connectWithFilter(t *testing.T, passphrase, packetFilter string, answer func(*Conn)) (gosrt.Conn, *Conn, error) {
	listener, err := Listen(":0", DefaultLatency)
	require.NoError(t, err)
	t.Cleanup(listener.Close)
	answered := make(chan *Conn, 1)
	go listener.Serve(func(conn *Conn) {
		answer(conn)
		answered <- conn
	})
	config := gosrt.DefaultConfig()
	config.StreamId, config.Passphrase, config.PeerLatency, config.KMRefreshRate, config.KMPreAnnounce = "key", passphrase, 3*time.Second, 40, 19
	config.PacketFilter = packetFilter
	caller, err := gosrt.Dial("srt", fmt.Sprint("127.0.0.1:", listener.socket.LocalAddr().(*net.UDPAddr).Port), config)
	return caller, <-answered, err
}

func chargeNothing(int) error { return nil }

func TestConnDecryptsAcrossKeyChanges(t *testing.T) {
	t.Parallel()
	caller, conn, err := connect(t, testPassphrase, func(conn *Conn) { assert.NoError(t, conn.Accept(testPassphrase, chargeNothing)) })
	require.NoError(t, err)
	require.Equal(t, "key", conn.StreamID())
	require.Equal(t, 3*time.Second, conn.Latency())
	for index := range 100 {
		_, err := fmt.Fprint(caller, "payload ", index)
		require.NoError(t, err)
		payload, followsLoss, err := conn.ReadPayload()
		require.NoError(t, err)
		require.False(t, followsLoss)
		require.Equal(t, fmt.Sprint("payload ", index), string(payload))
	}
	require.NoError(t, caller.Close())
	_, _, err = conn.ReadPayload()
	require.ErrorIs(t, err, io.EOF)
}

func TestAcceptedCallerDoesNotDependOnTheListenersQueue(t *testing.T) {
	caller, conn, err := connect(t, "", func(conn *Conn) {
		conn.listener.Interrupt()
		assert.NoError(t, conn.Accept("", chargeNothing))
	})
	require.NoError(t, err)
	defer conn.Close()
	fmt.Fprint(caller, "payload")
	payload, _, err := conn.ReadPayload()
	require.NoError(t, err)
	require.Equal(t, "payload", string(payload))

	_, err = Listen(conn.listener.socket.LocalAddr().String(), DefaultLatency)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
}

func TestSendTimeExcludesQueueingAndRetransmission(t *testing.T) {
	conn := &Conn{listener: &Listener{minLatency: DefaultLatency}, request: packet.CIFHandshake{SRTHS: &packet.CIFHandshakeExtension{}}}
	// The encoder sends a packet each 10 ms, and one arrives each 100 ms.
	for arrivalIndex, sequence := range []int64{0, 1, 3, 4, 2} {
		header := &packet.PacketHeader{PacketSequenceNumber: wrapSequence(sequence), Timestamp: uint32((sequence - 2) * 10_000)}
		conn.handleData(header, nil, time.UnixMilli(int64(100*arrivalIndex)))
	}
	for sequence := range int64(5) {
		_, _, err := conn.ReadPayload()
		require.NoError(t, err)
		require.WithinDuration(t, time.UnixMilli(10*sequence), conn.SendTime(), time.Millisecond)
	}
}

func TestConnEndsAtItsByteLimit(t *testing.T) {
	errLimit := errors.New("limit")
	caller, conn, err := connect(t, "", func(conn *Conn) { assert.NoError(t, conn.Accept("", func(int) error { return errLimit })) })
	require.NoError(t, err)
	defer caller.Close()
	fmt.Fprint(caller, "payload")
	for err == nil {
		_, _, err = conn.ReadPayload()
	}
	require.ErrorIs(t, err, errLimit)
}

func TestRefusalsNameTheirReason(t *testing.T) {
	for _, example := range []struct {
		callerPassphrase, nodePassphrase, expectedError string
		expectedReason                                  gosrt.RejectionReason
	}{
		{"another passphrase", testPassphrase, "is wrong", gosrt.REJ_BADSECRET},
		{"", testPassphrase, "the node requires one", gosrt.REJ_UNSECURE},
		{testPassphrase, "", "the node has none", gosrt.REJ_UNSECURE},
	} {
		_, _, err := connect(t, example.callerPassphrase, func(conn *Conn) {
			assert.ErrorContains(t, conn.Accept(example.nodePassphrase, chargeNothing), example.expectedError)
		})
		require.ErrorContains(t, err, packet.HandshakeType(example.expectedReason).String())
	}
}

func TestWildcardListenerRepliesFromTheAddressThatWasCalled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has more than one loopback address")
	}
	listener, err := Listen(":0", DefaultLatency)
	require.NoError(t, err)
	defer listener.Close()
	go listener.Serve(nil)
	socket, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: listener.socket.LocalAddr().(*net.UDPAddr).Port})
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	_, err = socket.Write(encodeWords(1<<31, 0, 0, 0, 4, 2, 1, 1500, 8192, uint32(packet.HSTYPE_INDUCTION), 1, 0, 0, 0, 0, 0))
	require.NoError(t, err)
	_, err = socket.Read(make([]byte, maxDatagramSize))
	require.NoError(t, err)
}

func TestInductionResponseIsNotAnswered(t *testing.T) {
	listener, err := Listen("127.0.0.1:0", DefaultLatency)
	require.NoError(t, err)
	defer listener.Close()
	go listener.Serve(nil)
	socket, err := net.Dial("udp", listener.socket.LocalAddr().String())
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	for _, socketID := range []uint32{1, 2} {
		_, err = socket.Write(encodeWords(1<<31, 0, 0, 0, 4, 2, 1, 1500, 8192, uint32(packet.HSTYPE_INDUCTION), socketID, 0, 0, 0, 0, 0))
		require.NoError(t, err)
		response := make([]byte, maxDatagramSize)
		size, err := socket.Read(response)
		require.NoError(t, err)
		require.Equal(t, socketID, binary.BigEndian.Uint32(response[headerSize-4:]), "destination socket ID")
		_, err = socket.Write(response[:size])
		require.NoError(t, err)
	}
}

func encodeWords(words ...uint32) (data []byte) {
	for _, word := range words {
		data = binary.BigEndian.AppendUint32(data, word)
	}
	return data
}

// FuzzListener gives each handshake a valid cookie, and sends the second datagram to the connection that results.
func FuzzListener(f *testing.F) {
	const cookieOffset = 44
	listener, err := Listen("127.0.0.1:0", DefaultLatency)
	require.NoError(f, err)
	defer listener.Close()
	sender := peer{socket: listener.socket, address: listener.socket.LocalAddr().(*net.UDPAddr).AddrPort()}
	conclusion := encodeWords(1<<31, 0, 0, 0, 5, 1, 1, 1500, 8192, 1<<32-1, 1, 0, 0, 0, 0, 0, 1<<16|3, 0x10500, 0x3f, 120)
	f.Add(conclusion, encodeWords(3, 3<<30|1, 0, 2, 42))
	f.Add(conclusion, encodeWords(1<<31|7<<16, 0, 0, 2, 1, 5))
	f.Fuzz(func(t *testing.T, handshake, datagram []byte) {
		copy(handshake[min(cookieOffset, len(handshake)):], encodeWords(listener.cookies.Get(sender.address.String())))
		var conn *Conn
		listener.handleCaller = func(caller *Conn) { conn = caller }
		if listener.handleDatagram(handshake, sender); conn == nil {
			return
		}
		defer conn.Close()
		require.NotEmpty(t, ListPaths(conn.StreamID()))
		if received, err := packet.NewPacketFromData(nil, datagram); err == nil && conn.Accept("", chargeNothing) == nil {
			_ = conn.handlePacket(received, time.Now())
			require.NoError(t, conn.handleTick(time.Now()))
		}
	})
}

func TestKnownIssueEncryptedCallerSendsItsStreamKeyInCleartext(t *testing.T) {
	t.Parallel()
	caller, conn, err := connect(t, testPassphrase, func(conn *Conn) {
		// The listener has the whole handshake, and no passphrase yet.
		assert.Equal(t, "key", conn.StreamID(), "if reading the key needs the passphrase, make this test assert that")
		assert.NoError(t, conn.Accept(testPassphrase, chargeNothing))
	})
	require.NoError(t, err)
	require.NoError(t, caller.Close())
	_, _, err = conn.ReadPayload()
	require.ErrorIs(t, err, io.EOF)
	t.Skip("expected failure of SECURITY-608: the stream ID is readable without the passphrase")
}
