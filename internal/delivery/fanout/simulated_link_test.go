package fanout

import (
	"bytes"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/transport/wire"
)

// barrierStream orders the barriers of a simulatedConnection. The other streams are its lanes.
const barrierStream = laneCount

func (n *simulatedNode) connect(target *parent) link {
	s := n.simulator
	c := &simulatedConnection{child: n, parent: s.nodes[target.node.Name], entry: target}
	c.roundTrip = (c.child.roundTrip - c.parent.roundTrip).Abs()
	if roundTrip, isSet := s.regionRoundTrips[c.getRegionPair()]; isSet {
		c.roundTrip = roundTrip
	}
	c.establishedAt = s.now + s.handshakeDuration + 2*c.roundTrip
	s.connectionCount++
	n.connections = append(n.connections, c)
	c.parent.connections = append(c.parent.connections, c)
	if c.parent.isDead {
		c.close()
		return c
	}
	if !c.dropIfLinkHasFailed() {
		n.schedule(max(c.establishedAt, c.parent.pausedUntil), func() { n.tree.handleParentConnected(s.now, target, c.roundTrip) })
	}
	return c
}

func (c *simulatedConnection) getRegionPair() [2]string {
	first, second := c.child.tree.self.Region, c.parent.tree.self.Region
	return [2]string{min(first, second), max(first, second)}
}

// dropIfLinkHasFailed makes the connection lose all messages until its silence timeout.
func (c *simulatedConnection) dropIfLinkHasFailed() (isDropped bool) {
	if s := c.child.simulator; s.failedLinks[c.getRegionPair()] && !c.isDropped {
		c.isDropped = true
		s.schedule(s.now+linkOptions.SilenceTimeout+farSilenceRoundTrips*c.roundTrip, c.close)
	}
	return c.isDropped
}

// simulatedConnection is a link to a parent: ordered streams in each direction.
type simulatedConnection struct {
	child, parent                        *simulatedNode
	entry                                *parent
	roundTrip                            time.Duration
	lastArrivalAt, lastIsolatedArrivalAt [2][laneCount + 1]time.Duration
	establishedAt                        time.Duration
	// isolatedAt is the end of the handshake of the barriers' own connection, or 0 if they have none.
	isolatedAt          time.Duration
	isClosed, isDropped bool
}

type childEnd struct {
	*simulatedConnection
	isIsolated bool
}

func (c *simulatedConnection) send(sent message) {
	s, toChild := c.child.simulator, childEnd{c, sent.isIsolated}
	if sent.isIsolated && c.isolatedAt == 0 {
		c.isolatedAt = s.now + s.handshakeDuration
		s.isolationCount++
	} else if !sent.isIsolated && sent.messageType == typeBarrierRequest {
		c.isolatedAt = 0
	}
	c.transmit(0, c.child, c.parent, sent, func(received message) {
		if received.messageType != typeBarrierRequest || !c.parent.tree.isRoot() {
			tree := &c.parent.tree
			tree.handleChildMessage(s.now, toChild, received)
			// The root's stores supply the payloads that it has dropped.
			if missing := tree.findMissingRecord(received.channel, received.payload); tree.isRoot() && missing != nil && !tree.channels[received.channel].lastPlayed.IsBefore(missing.Position) {
				tree.addRecords(tree.channels[received.channel], []*media.Record{s.log.Records[missing.Index]}, false)
			}
			return
		}
		c.parent.receivedBarrierCount++
		c.parent.tree.recordDemands(s.now, toChild, received)
		answer := newBarrierAnswer(toChild, received)
		for _, query := range received.queries {
			c.parent.tree.addRootResult(s.now, answer, barrierResult{channel: query.channel, Confirmation: s.confirm(c.parent)})
		}
	})
}

func (c childEnd) send(sent message) {
	sent.isIsolated = c.isIsolated
	c.transmit(1, c.parent, c.child, sent, func(received message) {
		if sent.messageType == typeRecord || sent.messageType == typePayload {
			c.child.countRecord(sent.records[0])
		}
		c.child.tree.handleParentMessage(c.child.simulator.now, c.entry, received)
	})
}

func (c *simulatedConnection) transmit(direction int, sender, receiver *simulatedNode, sent message, deliver func(message)) {
	s := sender.simulator
	received, err := decodeMessage(wire.Message{Type: sent.messageType, Body: bytes.Join(sent.encode(), nil)})
	require.NoError(s.t, err)
	sender.linkIdleAt = max(sender.linkIdleAt, s.now)
	if sent.messageType == typeRecord || sent.messageType == typePayload {
		sender.linkIdleAt += s.recordSendDuration
	}
	sender.longestQueueDelay = max(sender.longestQueueDelay, sender.linkIdleAt-s.now)
	departureAt := max(sender.linkIdleAt, c.establishedAt) + c.roundTrip/2 + time.Millisecond + s.drawDuration(2*time.Millisecond)
	lastArrivals, stream, arrivalAt := &c.lastArrivalAt[direction], controlLane, departureAt+sender.mediaDelay
	switch {
	case sent.isIsolated:
		stream, arrivalAt = barrierStream, max(departureAt, c.isolatedAt)+sender.barrierDelay
	case sent.messageType == typeBarrierRequest || sent.messageType == typeBarrierResult:
		stream, arrivalAt = barrierStream, max(arrivalAt, lastArrivals[controlLane], departureAt+sender.barrierDelay)
	case direction == 1:
		if stream = sent.lane; sent.messageType == typePayload {
			arrivalAt = max(arrivalAt, lastArrivals[stream]) + receiver.laneSendDurations[stream]
		}
	}
	if sent.isIsolated {
		lastArrivals = &c.lastIsolatedArrivalAt[direction]
	}
	lastArrivals[stream] = max(lastArrivals[stream], arrivalAt, receiver.pausedUntil+time.Microsecond)
	receiver.schedule(lastArrivals[stream], func() {
		if !c.isClosed && !c.dropIfLinkHasFailed() {
			deliver(received)
		}
	})
}

func (c *simulatedConnection) close() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	s := c.child.simulator
	c.child.schedule(s.now+time.Millisecond, func() { c.child.tree.handleParentFailure(s.now, c.entry) })
	c.parent.schedule(s.now+time.Millisecond, func() { c.parent.tree.handleChildFailure(childEnd{c, false}) })
}
