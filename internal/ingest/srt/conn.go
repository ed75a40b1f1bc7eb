package srt

import (
	"cmp"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/fec"
	"github.com/datarhei/gosrt/packet"
)

// silenceTimeout is twice the default of encoders, so that they decide when an uplink has failed.
const silenceTimeout = 10 * time.Second

// Conn is the receiving end of one connection. It acknowledges and requests packets only while ReadPayload runs.
type Conn struct {
	listener *Listener
	id       connID
	peer     peer
	request  packet.CIFHandshake
	// response is nil until Accept has set the fields below closed.
	response  atomic.Pointer[packet.CIFHandshake]
	closeOnce sync.Once
	closed    chan struct{}

	received    chan packet.Packet
	ticks       <-chan time.Time
	chargeBytes func(size int) error
	passphrase  string
	// cipher is nil without a passphrase.
	cipher crypto.Crypto
	// reconstructor is nil without forward error correction.
	reconstructor *fec.Reconstructor
	// keyRequest waits for the next tick, which limits the rate of key derivations.
	keyRequest  packet.Packet
	receiver    receiver
	feedback    feedback
	flow        flowControl
	arrivalTime time.Time
	// err is returned after the queued payloads.
	err error
}

func (c *Conn) start(chargeBytes func(size int) error) {
	c.received, c.ticks, c.chargeBytes, c.arrivalTime = make(chan packet.Packet, windowSize/2), time.Tick(tickInterval), chargeBytes, time.Now()
	c.receiver = receiver{nextSequence: int64(c.request.InitialPacketSequenceNumber.Val())}
	c.feedback = feedback{roundTrip: 10 * tickInterval, roundTripVariation: 5 * tickInterval}
}

// ReadPayload returns the next payload, and whether the ones directly before it were lost. It returns io.EOF when either
// side has closed the connection, or the caller is silent.
func (c *Conn) ReadPayload() (payload []byte, followsLoss bool, _ error) {
	for {
		// Deadlines follow the arrivals, because nothing can be repaired while the link is down or this node is paused.
		if payload, followsLoss, isReady := c.receiver.takePacket(c.arrivalTime); isReady {
			if followsLoss {
				c.flow.observeLoss(c.arrivalTime)
			}
			return payload, followsLoss, nil
		} else if c.err != nil {
			return nil, false, c.err
		}
		select {
		case received := <-c.received:
			c.err = cmp.Or(c.chargeBytes(int(received.Len())), c.handlePacket(received, time.Now()))
		case <-c.ticks:
			c.err = c.handleTick(time.Now())
		case <-c.closed:
			return nil, false, io.EOF
		}
		if c.err != nil {
			c.receiver.droppedSequence = math.MaxInt64
		}
	}
}

// SendTime returns when the payload that ReadPayload returned last would have arrived without queueing or retransmission.
func (c *Conn) SendTime() time.Time {
	return c.flow.sendTime.Add(-time.Duration(max(int32(c.flow.timestamp-c.receiver.takenTimestamp), 0)) * time.Microsecond)
}

func (c *Conn) handlePacket(received packet.Packet, now time.Time) error {
	c.arrivalTime = now
	switch header := received.Header(); {
	case !header.IsControlPacket:
		for _, next := range append([]packet.Packet{received}, c.rebuildPackets(received)...) {
			if c.decryptPayload(next) {
				c.handleData(next.Header(), next.Data(), now)
			}
		}
	case header.ControlType == packet.CTRLTYPE_ACKACK:
		c.feedback.observeConfirmation(header.TypeSpecific, now)
	case header.ControlType == packet.CTRLTYPE_DROPREQ:
		var dropped packet.CIFDropReq
		if received.UnmarshalCIF(&dropped) == nil {
			c.receiver.dropPackets(dropped.LastPacketSequenceNumber)
		}
	case header.ControlType == packet.CTRLTYPE_USER && header.SubType == packet.EXTTYPE_KMREQ && c.cipher != nil:
		c.keyRequest = received
	case header.ControlType == packet.CTRLTYPE_SHUTDOWN:
		return io.EOF
	}
	return nil
}

func (c *Conn) handleData(header *packet.PacketHeader, payload []byte, now time.Time) {
	c.feedback.observePacket(header, len(payload), now)
	if missingCount := c.receiver.unwrapSequence(header.PacketSequenceNumber) - c.receiver.endSequence(); missingCount >= 0 {
		if c.flow.observePacket(header.Timestamp, now) > 2*c.Latency() && missingCount > minCredit || c.flow.isDraining() {
			// Retransmissions ignore the credit, so these would keep the uplink's queue full and the host late.
			c.receiver.dropPackets(header.PacketSequenceNumber.Dec())
		}
	}
	timeout := c.Latency()
	if c.flow.isLimiting(now) {
		timeout += 3 * targetQueueDelay // Each retransmission crosses that queue.
	}
	c.receiver.addPacket(header.PacketSequenceNumber, header.Timestamp, payload, now.Add(timeout))
}

// decryptPayload reports whether the packet holds usable data. Message number 0 marks forward error correction.
func (c *Conn) decryptPayload(received packet.Packet) bool {
	header := received.Header()
	if header.MessageNumber == 0 {
		return false
	} else if c.cipher == nil {
		return header.KeyBaseEncryptionFlag == packet.UnencryptedPacket
	}
	return c.cipher.EncryptOrDecryptPayload(received.Data(), header.KeyBaseEncryptionFlag, header.PacketSequenceNumber.Val()) == nil
}

func (c *Conn) handleTick(now time.Time) error {
	if now.Sub(c.arrivalTime) > silenceTimeout {
		return io.EOF
	}
	if acknowledgement := c.feedback.buildAcknowledgement(c.receiver.nextSequence, now); acknowledgement != nil {
		credit := c.flow.calculateCredit(c.feedback.minRoundTrip, now)
		acknowledgement.AvailableBufferSize = uint32(c.receiver.endSequence()-c.receiver.nextSequence) + uint32(credit)
		c.peer.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_ACK, TypeSpecific: c.feedback.number}, acknowledgement)
	}
	if ranges := c.receiver.listRequests(now, c.feedback.retryInterval()); len(ranges) > 0 {
		c.peer.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_NAK}, &packet.CIFNAK{LostPacketSequenceNumber: ranges})
	}
	var keys packet.CIFKeyMaterialExtension
	if c.keyRequest != nil && c.keyRequest.UnmarshalCIF(&keys) == nil && c.cipher.UnmarshalKM(&keys, c.passphrase) == nil {
		c.peer.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_USER, SubType: packet.EXTTYPE_KMRSP}, &keys)
	}
	c.keyRequest = nil
	return nil
}

// Close releases the connection, and tells an accepted caller. It is safe for concurrent use.
func (c *Conn) Close() {
	c.closeOnce.Do(func() {
		if c.response.Load() != nil {
			c.peer.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_SHUTDOWN}, &packet.CIFShutdown{})
		}
		c.listener.conns.Delete(c.id)
		close(c.closed)
	})
}
