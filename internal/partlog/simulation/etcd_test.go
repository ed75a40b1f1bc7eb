package simulation

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/partlog"
)

const (
	swapTimeout        = 2 * time.Second
	registrationLease  = 3 * time.Second
	swapRequestOutcome = "request to etcd"
)

var errEtcdTimeout = errors.New("etcd did not answer")

// etcd is a linearizable store with late watches, and with writes that fail although they take effect.
type etcd struct {
	revision int64
	// unreachableUntil is the end of each host's partition from etcd. An outage is a partition of all of them.
	unreachableUntil [maxRegionalHostCount]time.Duration
	registrations    [maxRegionalHostCount]registration
	// watchDelay is added to each notification.
	watchDelay time.Duration
	// requestCost and swapCost limit the rate of writes. A request keeps its position in the queue after its timeout.
	requestCost, swapCost time.Duration
	busyUntil             time.Duration
}

type registration struct {
	node      topology.Node
	renewedAt time.Duration
}

func (h *host) canReachEtcd() bool { return h.world.now >= h.world.etcd.unreachableUntil[h.index] }

func (p *process) SwapStates(swaps []partlog.StateSwap, done func([]partlog.SwapResult)) {
	w, requests := p.world, slices.Clone(p.requests)
	p.charge(time.Duration(len(swaps)) * swapCost)
	if w.outcomes[swapRequestOutcome]++; len(swaps) > 1 {
		w.outcomes["batch of swaps"]++
	}
	apply := func() (results []partlog.SwapResult) {
		for _, swap := range swaps {
			results = append(results, p.applySwap(swap, requests))
		}
		return results
	}
	failAfter := func(delay time.Duration) {
		p.executeAfter(delay, func() { done(slices.Repeat([]partlog.SwapResult{{Err: errEtcdTimeout}}, len(swaps))) })
	}
	if !p.canReachEtcd() {
		failAfter(w.drawDuration(10*time.Millisecond, swapTimeout))
		if w.drawEvent(0.3) {
			w.schedule(w.etcd.unreachableUntil[p.index]-w.now+w.drawLatency(), func() {
				revision := w.etcd.revision
				if apply(); w.etcd.revision != revision {
					w.outcomes["swap applied after its timeout"]++
				}
			})
		}
		return
	}
	w.etcd.busyUntil = max(w.etcd.busyUntil, w.now) + w.etcd.requestCost + time.Duration(len(swaps))*w.etcd.swapCost
	queueDelay := w.etcd.busyUntil - w.now
	if queueDelay > swapTimeout {
		failAfter(swapTimeout)
	}
	w.schedule(queueDelay+2*w.drawLatency()+p.findEtcdCommitDelay(), func() {
		switch results := apply(); {
		case queueDelay > swapTimeout:
		case p.canReachEtcd():
			p.executeAfter(w.drawLatency()+p.findEtcdReplyDelay(), func() { done(results) })
		default:
			failAfter(w.drawDuration(10*time.Millisecond, swapTimeout))
		}
	})
}

// applySwap takes the requests that were waiting when the swap was sent.
func (p *process) applySwap(swap partlog.StateSwap, requests []*partlog.AcquireRequest) partlog.SwapResult {
	w, c := p.world, p.world.findChannel(swap.Channel)
	if swap.ChannelRevision != 0 && swap.ChannelRevision != c.keyRevision {
		w.outcomes["swap for a revoked key"]++
		return partlog.SwapResult{Err: partlog.ErrStaleChannel}
	}
	if c.revision == swap.Revision {
		c.checkAuthorization(swap.Next, requests)
		w.require(reflect.DeepEqual(swap.Previous, c.state), "a swap named another previous state than its revision has")
		c.addEvents(swap.Next, swap.Events)
		w.writeState(c, swap.Next)
		c.checkReportedCues()
		w.injectFaultAfterSwap(p.host)
	}
	return partlog.SwapResult{Current: c.state, Revision: c.revision}
}

func (w *world) writeState(c *channel, state partlog.State) {
	w.printEvent("%s: generation %d, timeline %v, first index %d, stores %v, closing %v, region lease %v",
		c.name, state.Generation, state.Timeline, state.FirstIndex, state.ListStoreNames(), state.IsClosing, state.RegionLease)
	c.checkTransition(state)
	w.etcd.revision++
	c.previousState, c.previousRevision, c.writtenAt = c.state, c.revision, w.now
	c.state, c.revision = state, w.etcd.revision
	c.checkCompleteStores()
	revision := c.revision
	w.notifyWatchers(func(p *process) {
		p.observeBroadcast(c, state, revision)
		if p.isWatching[c.name] {
			p.node.ObserveState(c.name, state, revision)
		}
	})
}

// observeBroadcast keeps the order of a channel's writes, as the real watch does.
func (p *process) observeBroadcast(c *channel, state partlog.State, revision int64) {
	if revision > p.broadcastRevisions[c.name] {
		p.broadcastRevisions[c.name] = revision
		p.node.ObserveBroadcast(c.name, state.HasWriter())
	}
}

func (p *process) WatchState(name string) {
	w, c := p.world, p.world.findChannel(name)
	w.require(!p.isWatching[name], "a channel was watched twice")
	p.isWatching[name] = true
	p.readNearestMember(c)
	w.schedule(w.drawLatency()+p.findEtcdCommitDelay(), func() {
		if state, revision := c.state, c.revision; p.canReachEtcd() {
			p.executeAfter(w.drawLatency()+p.findEtcdReplyDelay(), func() { p.node.ObserveState(name, state, revision) })
		}
	})
}

func (p *process) UnwatchState(name string) {
	p.world.require(p.isWatching[name], "a watch was ended twice")
	p.world.outcomes["ended watch"]++
	delete(p.isWatching, name)
}

func (p *process) RequestStateConfirmation() { p.RequestBroadcastConfirmation() }

func (p *process) RequestBroadcastConfirmation() {
	if !p.isPollRequested {
		p.isPollRequested = true
		p.executeAfter(p.world.drawDuration(time.Millisecond, 100*time.Millisecond), func() {
			p.isPollRequested = false
			p.pollEtcd()
		})
	}
}

func (w *world) notifyWatchers(notify func(*process)) {
	for _, h := range w.hosts {
		if p := h.process; p != nil && h.canReachEtcd() {
			p.executeAfter(w.drawLatency()+w.etcd.watchDelay+p.findEtcdReplyDelay(), func() { notify(p) })
		}
	}
}

// pollEtcd renews the process's registration, and brings its caches up to date as the real watch does each second.
func (p *process) pollEtcd() {
	w := p.world
	if !p.canReachEtcd() {
		return
	}
	own := &w.etcd.registrations[p.index]
	isNew := own.node.BootID != p.bootID && !p.isUnregistered
	if !p.isUnregistered {
		*own = registration{node: p.identity, renewedAt: w.now}
	}
	var origins []topology.Node
	for _, other := range w.etcd.registrations {
		if other.node.Name != "" && w.now-other.renewedAt < registrationLease {
			origins = append(origins, other.node)
		}
	}
	if isNew {
		w.notifyWatchers(func(watcher *process) { watcher.node.SetOrigins(origins) })
	}
	states, revisions, startedAt := make([]partlog.State, len(w.channels)), make([]int64, len(w.channels)), p.Uptime()
	for index, c := range w.channels {
		states[index], revisions[index] = c.state, c.revision
	}
	wasWatching := maps.Clone(p.isWatching)
	p.executeAfter(2*w.latency+w.etcd.watchDelay+p.findEtcdCommitDelay()+p.findEtcdReplyDelay(), func() {
		p.node.SetOrigins(origins)
		for index, c := range w.channels {
			p.observeBroadcast(c, states[index], revisions[index])
			p.keyRevisions[c.name] = c.keyRevision
			if wasWatching[c.name] {
				p.node.ObserveState(c.name, states[index], revisions[index])
			}
		}
		p.node.ConfirmBroadcasts(startedAt)
		p.node.ConfirmStates(startedAt)
	})
}
