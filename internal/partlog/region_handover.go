package partlog

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
)

// regionHandoverTimeout is how long one origin of another region is asked to take over.
const regionHandoverTimeout = 2 * ProgressTimeout

// detourDelay exceeds the time for which an arbiter seems to hear a lost region longer than this node: the way through the arbiter's
// region, and the interval between two grants.
const detourDelay = 400 * time.Millisecond

// regionHandover is this node's request that another region takes the channel over. It lasts until the writer changes.
type regionHandover struct {
	successor    topology.Node
	requestedAt  time.Duration
	sentAt       time.Duration
	attemptCount int
}

// HandOverToRegion asks an origin of region to take the channel over, on the same timeline, if that region is fit. The writer continues if
// none has after regionHandoverTimeout, and a later call then asks the next origin.
func (w *Writer) HandOverToRegion(region string) {
	if !w.isStopped() {
		w.channel.selectDistantSuccessor(region)
	}
}

func (c *channel) selectDistantSuccessor(region string) {
	n, h := c.node, &c.regionHandover
	if c.isHandingOverToRegion() || !slices.Contains(n.ListFitRegions(), region) {
		return
	}
	// That region's ingest nodes try its origins in this order.
	origins := topology.RankNodes(c.name, topology.SelectRegionOrigins(n.origins, region))
	if working := slices.DeleteFunc(slices.Clone(origins), n.hasDistantOriginFailed); len(working) > 0 {
		origins = working
	}
	if len(origins) > 0 {
		*h = regionHandover{successor: origins[h.attemptCount%len(origins)], requestedAt: n.readClock(), attemptCount: h.attemptCount + 1}
	}
}

// hasDistantOriginFailed is false for an origin about which this node knows nothing.
func (n *Node) hasDistantOriginFailed(origin topology.Node) bool {
	a := n.regionLeases.arbitersByMember[Member{Name: origin.Name, BootID: origin.BootID}]
	return n.isDisconnected(origin.Name) || a != nil && (n.isSilentArbiter(a) || a.health > HealthDegraded || a.isRegionUnfit)
}

// isHandingOverToRegion reports whether the selected successor is still expected to take over.
func (c *channel) isHandingOverToRegion() bool {
	n, h := c.node, &c.regionHandover
	age := n.readClock() - h.requestedAt
	return age < regionHandoverTimeout && slices.Contains(n.ListFitRegions(), h.successor.Region) && (age < pingInterval || !n.hasDistantOriginFailed(h.successor))
}

// sendRegionHandover repeats the request, because the successor must first load the state.
func (c *channel) sendRegionHandover() {
	n, h := c.node, &c.regionHandover
	if c.isHandingOverToRegion() && n.readClock()-h.sentAt >= probeInterval-TickInterval/2 {
		h.sentAt = n.readClock()
		n.send(h.successor.Name, &Message{Type: TypeHandover, Reason: reasonRegion, Key: c.state.key(c.name), ViewerCount: c.roundViewerCount(), IsRegionUnfit: n.isRegionUnfit()})
	}
}

// evacuate asks the nearest fit region to take over a generation of this one, and returns the error that sends an encoder there.
// It requires isEvacuating.
func (c *channel) evacuate() error {
	c.selectDistantSuccessor(c.node.ListFitRegions()[0])
	if c.state.HasWriter() && !c.isDistant() {
		c.sendRegionHandover()
	}
	return &RemoteWriterError{NodeName: c.regionHandover.successor.Name, IsDetour: true}
}

func (w *Writer) maintainRegionHandover() {
	if w.node.isEvacuating() {
		_ = w.channel.evacuate() // The encoder follows when the writer stalls or stops.
	} else if !w.isFrozen() {
		w.channel.sendRegionHandover()
	}
}

// awaitsDistantSuccessor reports whether the requested successor has sealed the generation, and its write to etcd is not overdue. A
// takeover in this region would be faster, and undo the handover.
func (w *Writer) awaitsDistantSuccessor() bool {
	c := w.channel
	return c.finalReport != nil && c.frozenAt-c.regionHandover.requestedAt < regionHandoverTimeout+distantQueryTimeout && w.node.readClock()-c.frozenAt < failureTimeout
}

// awaitsEvacuation reports whether the first request of an evacuation is in progress. A new generation in this region would invalidate it.
func (w *Writer) awaitsEvacuation() bool {
	return w.node.isEvacuating() && w.channel.isHandingOverToRegion() && w.node.readClock()-w.node.regionFitness.unfitSince < regionHandoverTimeout
}

// delegate takes the place of the remaining steps while this node's region can open no generation.
func (t *takeover) delegate() {
	c := t.channel
	c.failAcquisitions(c.evacuate())
	// An encoder may be between two attempts when the query ends, so the result is kept for its next one.
	t.evacuatedAt = cmp.Or(t.evacuatedAt, t.node.readClock())
	// The next takeover asks the writer again. One that has frozen the local writer must finish if the region recovers.
	if (t.reports == nil || c.writer == nil) && (t.node.readClock()-t.evacuatedAt > failureTimeout || !c.state.HasWriter()) {
		c.takeover = nil
	}
}

// acceptRequest records a TypeHandover from another region. Only the writer's own makes the query unnecessary, because any other sender may
// be cut off from a writer that works.
func (t *takeover) acceptRequest(request *Message) {
	if !request.Sender.isSameProcess(t.channel.state.Members[0]) {
		t.delegatedAt = t.node.readClock()
	} else if t.reports == nil {
		t.cause, t.reason, t.isWriterUnavailable = CauseHandover, request.Reason, true
		if request.IsRegionUnfit { // The writer may be unable to receive a query, but gets the seal on its own connection.
			t.reachedAt = t.node.readClock()
		}
	}
}

// findDetour returns an arbiter in a third region that hears the members after this node has ceased to, or "".
func (t *takeover) findDetour() string {
	n, state := t.node, &t.channel.state
	var answeredAt time.Duration
	for _, a := range n.regionLeases.arbiters {
		if a.region == state.Region {
			answeredAt = max(answeredAt, a.answeredAt)
		}
	}
	if answeredAt == 0 {
		answeredAt = t.startedAt
	}
	for _, arbiter := range state.RegionLease.Arbiters {
		p, heardAt := n.peersByName[arbiter.Name], t.fenceReports[arbiter].heardAt
		if n.isDistant(p) && p.health != HealthDraining && n.measureSilence(answeredAt)-(n.readClock()-heardAt) > detourDelay {
			return arbiter.Name
		}
	}
	return ""
}
