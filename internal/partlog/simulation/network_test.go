package simulation

import (
	"slices"
	"time"

	"vaselka/internal/partlog"
)

// maxHostCount is that of a world without regions.
const maxHostCount, maxRegionalHostCount = 6, 12

// network delivers in order, as TCP does, unless a fault makes it lose, repeat or delay messages.
type network struct {
	links [maxRegionalHostCount][maxRegionalHostCount]link
	// disorderRate is the probability of each of those three, per message.
	disorderRate float64
	// hasSlowStart makes long lists of headers take several round trips between regions.
	hasSlowStart bool
}

type link struct {
	// blockedUntil is the end of a partition. Messages sent during it are lost, or arrive after it if isBuffering.
	blockedUntil time.Duration
	isBuffering  bool
	lastArrivals [partlog.LaneCount]time.Duration
}

func (p *process) Send(nodeName string, message *partlog.Message) {
	w, target := p.world, p.world.findHost(nodeName)
	if message.Type == partlog.TypeList {
		w.listRequestCount++
	}
	if target == p.host {
		w.schedule(0, func() { p.executeFirst(func() { p.node.Receive(message) }) })
		return
	}
	p.charge(sendCost)
	lane := message.Type.SelectLane(p.regionIndex != target.regionIndex)
	link, arrival := &w.network.links[p.index][target.index], w.now+w.drawLatency()+w.findRegionDelay(p.host, target, lane)
	if w.now < link.blockedUntil {
		if !link.isBuffering {
			return
		}
		arrival += link.blockedUntil - w.now
	}
	if target.process == nil && target.refusesConnections || w.now < target.refusedUntil {
		p.executeAfter(arrival-w.now, func() { p.node.ObserveDisconnection(nodeName) })
		return
	}
	if w.random.IntN(32) == 0 {
		message = w.passThroughCodec(message)
	}
	deliver := func() {
		if receiver := target.process; receiver != nil {
			receiver.execute(func() { receiver.node.Receive(message) })
		}
	}
	if rate := w.network.disorderRate; rate > 0 {
		if w.drawEvent(2 * rate) {
			w.schedule(w.drawDuration(time.Millisecond, 2*time.Second), deliver)
		}
		if w.drawEvent(2 * rate) {
			return
		}
	}
	link.lastArrivals[lane] = max(link.lastArrivals[lane], arrival) + w.findSlowStartDelay(p.host, target, message)
	w.schedule(link.lastArrivals[lane]-w.now, deliver)
}

func (w *world) passThroughCodec(message *partlog.Message) *partlog.Message {
	fields, payload := message.Marshal()
	decoded, err := partlog.UnmarshalMessage(message.Type, slices.Concat(fields, payload))
	w.require(err == nil, "a message does not decode: %v", err)
	return decoded
}
