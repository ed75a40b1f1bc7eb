// Package srt receives MPEG transport streams over Secure Reliable Transport (draft-sharabayko-srt), which retransmits
// lost UDP packets for a limited time.
//
// gosrt provides the packet formats, the cookies and the encryption. Its connections are not used, because they hold
// every packet for the whole latency, on an estimate of the sender's clock that congestion distorts. A Conn returns
// each packet as soon as it is in order. See journal/srt-receiver.md.
package srt

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	srtnet "github.com/datarhei/gosrt/net"
	"github.com/datarhei/gosrt/packet"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

const (
	// DefaultLatency allows four retransmissions at a round trip of 100 ms. An encoder may ask for more.
	DefaultLatency = 500 * time.Millisecond

	headerSize       = 16
	maxDatagramSize  = 1500
	socketBufferSize = 16 << 20
	callerBufferSize = 2 << 20
)

// Listener is the UDP socket that receives handshakes, and sends for all connections.
type Listener struct {
	socket     *net.UDPConn
	minLatency time.Duration
	cookies    *srtnet.SYNCookie
	// conns has a *Conn for each connID.
	conns        sync.Map
	handleCaller func(*Conn)

	// startTime is when Serve was called.
	startTime time.Time
	orphans   orphanTracker

	floodingAddresses, floodingPorts floodSockets
	// floodMutex limits the readers of those sockets to about one core together.
	floodMutex sync.Mutex
}

type connID struct {
	address  netip.AddrPort
	socketID uint32
}

// Listen opens a listener whose connections wait at least minLatency for a lost packet.
func Listen(address string, minLatency time.Duration) (*Listener, error) {
	cookies, err := srtnet.NewSYNCookie(address, nil)
	if err != nil {
		return nil, err
	}
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	l := &Listener{socket: socket.(*net.UDPConn), minLatency: minLatency, cookies: cookies}
	// The kernel may cap the buffer, and only the option of the socket's own address family applies.
	_ = l.socket.SetReadBuffer(socketBufferSize)
	if ipv6.NewPacketConn(socket).SetControlMessage(ipv6.FlagDst, true) != nil {
		_ = ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true)
	}
	// Sharing the port only after it is bound keeps a second node from binding it.
	rawSocket, _ := l.socket.SyscallConn() // It fails only for a nil socket.
	if err := sharePort("", "", rawSocket); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return l, nil
}

// Interrupt makes Serve return. Connections can still tell their callers that they close.
func (l *Listener) Interrupt() { _ = l.socket.SetReadDeadline(time.Now()) }

// Close closes the socket.
func (l *Listener) Close() {
	l.floodingAddresses.closeAll()
	l.floodingPorts.closeAll()
	_ = l.socket.Close()
}

// Serve receives packets until the listener is interrupted or closed. It calls handleCaller, concurrently, for each caller,
// which must be accepted or rejected, and closed. handleCaller must not block.
func (l *Listener) Serve(handleCaller func(*Conn)) {
	l.handleCaller, l.startTime = handleCaller, time.Now()
	datagram, controlMessage := make([]byte, maxDatagramSize), ipv6.NewControlMessage(ipv6.FlagDst)
	for sampler := new(floodSampler); ; {
		size, controlSize, _, address, err := l.socket.ReadMsgUDPAddrPort(datagram, controlMessage)
		if err != nil {
			return
		}
		sender := peer{socket: l.socket, address: address, controlMessage: controlMessage[:controlSize]}
		if !l.handleDatagram(datagram[:size], sender) && sampler.sampleDatagram() {
			l.isolateSender(sender, false)
		}
	}
}

func (l *Listener) handleDatagram(datagram []byte, sender peer) (isConnected bool) {
	if len(datagram) < headerSize {
		return false
	}
	received, _ := packet.NewPacketFromData(nil, datagram) // Only a short header fails.
	if header := received.Header(); header.IsControlPacket && header.ControlType == packet.CTRLTYPE_HANDSHAKE {
		l.handleHandshake(received, sender)
	} else if conn, isKnown := l.conns.Load(connID{sender.address, header.DestinationSocketId}); isKnown && conn.(*Conn).response.Load() != nil {
		select {
		case conn.(*Conn).received <- received:
		default: // The connection requests it again.
		}
		return true
	} else if !isKnown {
		l.shutDownOrphan(header, sender)
	}
	return false
}

// peer is the destination of control packets.
type peer struct {
	socket  *net.UDPConn
	address netip.AddrPort
	// controlMessage holds the local address at which the peer's packets arrive, which replies must have as their source.
	controlMessage []byte
	socketID       uint32
	startTime      time.Time
}

// sendControl ignores a failure, which the protocol treats as a lost packet.
func (p *peer) sendControl(header packet.PacketHeader, body packet.CIF) {
	outgoing := packet.NewPacket(nil)
	defer outgoing.Decommission()
	header.IsControlPacket, header.DestinationSocketId, header.Timestamp = true, p.socketID, uint32(time.Since(p.startTime).Microseconds())
	*outgoing.Header() = header
	var datagram bytes.Buffer
	if outgoing.MarshalCIF(body) == nil && outgoing.Marshal(&datagram) == nil {
		_, _, _ = p.socket.WriteMsgUDPAddrPort(datagram.Bytes(), p.controlMessage, p.address)
	}
}
