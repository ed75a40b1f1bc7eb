package shaper

import (
	"time"

	"vaselka/internal/lab/network/ring"
)

// A client repeats its SYN once a second at first (tcp_syn_linear_timeouts), and then backs off.
const (
	synTimeout         = time.Second
	linearSYNSendCount = 5
)

type uplinkPacket struct{ sendTime, arrivalTime time.Duration }

// uplink is the client's half of a connection. Its packets are never lost, but their acknowledgements cross the
// downlink. When none arrives within the client's retransmission timeout, its window shrinks to one packet, so
// during an outage new requests and cancels do not reach the server either.
type uplink struct {
	path    *Path
	packets ring.Queue[uplinkPacket]
	// heldCount is the number of requests that wait for an acknowledgement.
	heldCount int

	isEstablished bool
	synSendCount  int
	// establishTime is the arrival of the first SYN-ACK that is not lost.
	establishTime time.Duration
	handshakeRTT  time.Duration

	// timeoutTime is when the client times out on a packet whose acknowledgements have all been lost so far.
	timeoutTime time.Duration
	// retransmitTime is when the client next repeats that packet or its SYN, after waiting for backoff.
	retransmitTime, backoff time.Duration
	// In [blockStart, blockEnd) the client has timed out, and an acknowledgement is on its way.
	blockStart, blockEnd time.Duration
}

func (u *uplink) start(now time.Duration, path *Path) {
	*u = uplink{path: path, establishTime: Never, timeoutTime: Never, retransmitTime: now, backoff: synTimeout}
}

func (u *uplink) nextTime() time.Duration {
	next := min(u.retransmitTime, u.establishTime)
	if u.packets.Len() > 0 {
		next = min(next, u.packets.At(0).arrivalTime)
	}
	if u.heldCount > 0 && u.timeoutTime == Never {
		next = min(next, u.blockEnd)
	}
	return next
}

func (u *uplink) isBlocked(now time.Duration) bool {
	return now >= u.timeoutTime || (u.blockStart <= now && now < u.blockEnd)
}

func (u *uplink) send(now time.Duration) {
	if u.heldCount > 0 || u.isBlocked(now) {
		u.heldCount++
		return
	}
	u.packets.Push(uplinkPacket{now, u.path.SendUplink(now)})
}

// runTimers reports whether the TCP handshake has just finished.
func (u *uplink) runTimers(now time.Duration) bool {
	if !u.isEstablished {
		return u.runHandshake(now)
	}
	if u.retransmitTime <= now {
		u.backoff = min(2*u.backoff, maxRetransmissionTimeout)
		u.retransmitTime = now + u.backoff
		u.sendAcknowledgement(now)
	}
	if u.heldCount > 0 && !u.isBlocked(now) {
		for ; u.heldCount > 0; u.heldCount-- {
			u.packets.Push(uplinkPacket{now, u.path.SendUplink(now)})
		}
	}
	return false
}

func (u *uplink) runHandshake(now time.Duration) bool {
	if u.retransmitTime <= now {
		u.packets.Push(uplinkPacket{now, u.path.SendUplink(now)})
		if u.synSendCount++; u.synSendCount > linearSYNSendCount {
			u.backoff = min(2*u.backoff, maxRetransmissionTimeout)
		}
		u.retransmitTime = now + u.backoff
	}
	for u.packets.Len() > 0 && u.packets.At(0).arrivalTime <= now {
		syn := u.packets.Pop()
		if arrivalTime := u.path.SendDownlink(now, packetHeaderSize); arrivalTime < u.establishTime {
			u.establishTime, u.handshakeRTT = arrivalTime, arrivalTime-syn.sendTime
		}
	}
	if u.establishTime > now {
		return false
	}
	u.isEstablished, u.establishTime, u.retransmitTime = true, Never, Never
	u.packets = ring.Queue[uplinkPacket]{}
	return true
}

// receiveRequest reports whether one more request has reached the server, which acknowledges it.
func (u *uplink) receiveRequest(now time.Duration) bool {
	if !u.isEstablished || u.packets.Len() == 0 || u.packets.At(0).arrivalTime > now {
		return false
	}
	packet := u.packets.Pop()
	if u.timeoutTime == Never {
		// The client first sends a loss probe after two round trips and the minimum timeout, and then waits again.
		rtt := 2 * (packet.arrivalTime - packet.sendTime)
		u.backoff = rtt + minRetransmissionTimeout
		u.timeoutTime = packet.sendTime + rtt + 2*u.backoff
		u.retransmitTime = now + rtt + u.backoff
	}
	if u.packets.Len() == 0 || u.packets.At(0).arrivalTime > now {
		u.sendAcknowledgement(now)
	}
	return true
}

func (u *uplink) sendAcknowledgement(now time.Duration) {
	u.observeDownlink(now, u.path.SendDownlink(now, packetHeaderSize))
}

// observeDownlink records a packet from the server, which acknowledges every request that has arrived.
func (u *uplink) observeDownlink(now, arrivalTime time.Duration) {
	if arrivalTime == Never || u.timeoutTime == Never {
		return
	}
	if arrivalTime > u.timeoutTime {
		if u.blockEnd <= now {
			u.blockStart = u.timeoutTime
		}
		u.blockEnd = arrivalTime
	}
	u.timeoutTime, u.retransmitTime = Never, Never
}
