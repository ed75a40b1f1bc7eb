package srt

import (
	"bytes"
	"errors"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/packet"
)

const (
	handshakeVersion = 5
	// protocolVersion is 1.4.1, and inductionMagic identifies SRT in the answer to an induction.
	protocolVersion = 0x010401
	inductionMagic  = 0x4a17
	maxSocketID     = 1 << 29
)

// A rejection has rejectionOffset plus its reason as the handshake type.
const (
	rejectionOffset         = 1000
	reasonOldVersion        = 8
	reasonWrongPassphrase   = 10
	reasonEncryptionDiffers = 11
	reasonNotLive           = 13
	// reasonHTTPOffset plus an HTTP status code is the reason of the same meaning.
	reasonHTTPOffset = 1000
)

// handleHandshake creates a connection for the first conclusion of a caller that has proved its address.
func (l *Listener) handleHandshake(received packet.Packet, caller peer) {
	var request packet.CIFHandshake
	if received.UnmarshalCIF(&request) != nil {
		return
	}
	caller.socketID, caller.startTime = request.SRTSocketId, time.Now()
	// The local socket ID follows from the caller's, so that a repeated conclusion finds its connection.
	id := connID{caller.address, request.SRTSocketId%maxSocketID + 1}
	switch existing, isRepeated := l.conns.Load(id); {
	case request.ExtensionField == inductionMagic:
		// This is another listener's response. Two listeners that answered those would exchange datagrams forever.
	case request.HandshakeType == packet.HSTYPE_INDUCTION:
		request.Version, request.EncryptionField, request.ExtensionField = handshakeVersion, 0, inductionMagic
		request.SynCookie = l.cookies.Get(caller.address.String())
		caller.sendHandshake(request)
	case request.HandshakeType != packet.HSTYPE_CONCLUSION || !l.cookies.Verify(request.SynCookie, caller.address.String()):
	case isRepeated:
		if response := existing.(*Conn).response.Load(); response != nil {
			existing.(*Conn).peer.sendHandshake(*response)
		}
	case request.Version != handshakeVersion || !request.HasHS:
		caller.sendRejection(request, reasonOldVersion)
	case request.SRTHS.SRTFlags.STREAM || request.HasCongestionCtl && request.CongestionCtl != "live":
		caller.sendRejection(request, reasonNotLive)
	default:
		caller.controlMessage = bytes.Clone(caller.controlMessage)
		conn := &Conn{listener: l, id: id, peer: caller, request: request, closed: make(chan struct{})}
		if _, isRepeated := l.conns.LoadOrStore(id, conn); !isRepeated {
			l.handleCaller(conn)
		}
	}
}

func (p *peer) sendHandshake(handshake packet.CIFHandshake) {
	handshake.PeerIP.FromNetIP(p.address.Addr().AsSlice())
	p.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_HANDSHAKE}, &handshake)
}

func (p *peer) sendRejection(request packet.CIFHandshake, reason int) {
	request.HandshakeType, request.HasSID = packet.HandshakeType(rejectionOffset+reason), false
	p.sendHandshake(request)
}

// RemoteAddr returns the caller's address.
func (c *Conn) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(c.peer.address) }

// StreamID returns the text that the caller presented.
func (c *Conn) StreamID() string { return c.request.StreamId }

// Latency returns the longest wait for a lost packet.
func (c *Conn) Latency() time.Duration {
	return max(c.listener.minLatency, time.Duration(c.request.SRTHS.SendTSBPDDelay)*time.Millisecond)
}

// Reject refuses the caller with the reason that corresponds to an HTTP status code.
func (c *Conn) Reject(statusCode int) { c.peer.sendRejection(c.request, reasonHTTPOffset+statusCode) }

// Accept completes the handshake, or rejects a caller that does not use passphrase, which may be empty. An error of
// chargeBytes, which is called for each packet, ends the connection.
func (c *Conn) Accept(passphrase string, chargeBytes func(size int) error) error {
	if reason, err := c.unwrapKeys(passphrase); err != nil {
		c.peer.sendRejection(c.request, reason)
		return err
	}
	// Without a socket of its own, as when the process has no more files, the caller's packets arrive at the listener's.
	_ = c.openCallerSocket()
	c.start(chargeBytes)
	response := c.request
	response.SRTSocketId, response.SynCookie, response.HasSID, response.HasFilter = c.id.socketID, 0, false, c.startErrorCorrection()
	response.MaxFlowWindowSize, response.MaxTransmissionUnitSize = windowSize, min(response.MaxTransmissionUnitSize, maxDatagramSize)
	// With this flag, libsrt 1.5 retransmits nothing while it has a backlog. gosrt, which reports 1.4.1, requires the flag.
	mayDrop := c.request.SRTHS.SRTVersion <= protocolVersion
	response.SRTHS = &packet.CIFHandshakeExtension{
		SRTVersion: protocolVersion,
		SRTFlags:   packet.CIFHandshakeExtensionFlags{TSBPDSND: true, TSBPDRCV: true, CRYPT: true, TLPKTDROP: mayDrop, PERIODICNAK: true, REXMITFLG: true},
		// A sender that may drop does so at this age, which would damage every frame of a standing backlog.
		RecvTSBPDDelay: uint16(max(c.Latency(), 2*maxBacklog).Milliseconds()),
		SendTSBPDDelay: c.request.SRTHS.RecvTSBPDDelay,
	}
	response.SRTHS.SRTFlags.PACKET_FILTER = response.HasFilter
	c.response.Store(&response)
	c.peer.sendHandshake(response)
	return nil
}

func (c *Conn) unwrapKeys(passphrase string) (reason int, err error) {
	switch c.passphrase = passphrase; {
	case passphrase == "" && c.request.HasKM:
		return reasonEncryptionDiffers, errors.New("the SRT caller has a passphrase, and the node has none")
	case passphrase == "":
		return 0, nil
	case !c.request.HasKM:
		return reasonEncryptionDiffers, errors.New("the SRT caller has no passphrase, and the node requires one")
	}
	if c.cipher, err = crypto.New(int(c.request.SRTKM.KLen)); err != nil || c.cipher.UnmarshalKM(c.request.SRTKM, passphrase) != nil {
		return reasonWrongPassphrase, errors.New("the SRT passphrase is wrong")
	}
	return 0, nil
}

// ListPaths returns the parts of a stream ID that may end with a stream key, in order of preference. It returns at least
// one. The forms are PATH, publish:PATH[:USER:PASSWORD], and #!::r=PATH,u=PATH,h=PATH of SRT's access control guidelines.
func ListPaths(streamID string) (paths []string) {
	streamID = strings.TrimSpace(streamID)
	if unescaped, err := url.PathUnescape(streamID); err == nil && strings.HasPrefix(streamID, "%23") {
		streamID = unescaped
	}
	if fields, isPublish := strings.CutPrefix(streamID, "publish:"); isPublish {
		return strings.SplitN(fields, ":", 4)
	}
	if pairs, hasPairs := strings.CutPrefix(streamID, "#!::"); hasPairs {
		for _, name := range []string{",r=", ",u=", ",h="} {
			if _, rest, isPresent := strings.Cut(","+pairs, name); isPresent {
				value, _, _ := strings.Cut(rest, ",")
				paths = append(paths, value)
			}
		}
	}
	return append(paths, streamID)
}
