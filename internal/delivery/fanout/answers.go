package fanout

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/partlog"
)

// answerDelay is how long a result waits for those of the barrier's other channels, so that they share a message.
const answerDelay = 2 * time.Millisecond

// barrierAnswer collects the results for one barrier of a child.
type barrierAnswer struct {
	child      link
	childStart time.Duration
	// pendingCount is the number of channels without a result.
	pendingCount int
	unsent       []barrierResult
}

func newBarrierAnswer(child link, request message) *barrierAnswer {
	return &barrierAnswer{child: child, childStart: request.barrierStart, pendingCount: len(request.queries)}
}

func (a *barrierAnswer) flush() {
	a.child.send(message{messageType: typeBarrierResult, barrierStart: a.childStart, results: a.unsent})
	a.unsent = nil
}

func (t *tree) addResult(now time.Duration, answer *barrierAnswer, result barrierResult) {
	if answer.unsent == nil {
		answer.unsent = make([]barrierResult, 0, max(answer.pendingCount, 1))
	}
	answer.unsent = append(answer.unsent, result)
	answer.pendingCount--
	switch {
	case answer.pendingCount <= 0 || result.Status == partlog.BarrierMoved:
		if len(answer.unsent) > 1 {
			t.unsentAnswers = slices.DeleteFunc(t.unsentAnswers, func(other *barrierAnswer) bool { return other == answer })
		}
		answer.flush()
	case len(answer.unsent) == 1:
		if len(t.unsentAnswers) == 0 {
			t.schedule.nextFlushAt = now + answerDelay
		}
		t.unsentAnswers = append(t.unsentAnswers, answer)
	}
}

func (t *tree) flushAnswers(now time.Duration) {
	if now >= t.schedule.nextFlushAt {
		for _, answer := range t.unsentAnswers {
			answer.flush()
		}
		t.unsentAnswers = nil
	}
}

// addRootResult passes a Source's result to the child that asked for the barrier.
func (t *tree) addRootResult(now time.Duration, answer *barrierAnswer, result barrierResult) {
	if result.Status != partlog.BarrierMoved {
		if state := t.channels[result.channel]; state != nil {
			state.isSuspended = result.IsSuspended
		}
		result.Writer = ""
		// A direct subscription costs the writer a handshake and a window.
		if !isOverloaded(result.Confirmation) && t.canAcceptEdge(result.channel, subscriptionRequest{}) {
			result.Writer = t.self.Name
		}
	}
	t.addResult(now, answer, result)
}

// barrierWaiter is a child's barrier at a relay. Only a barrier that the relay starts after arrivedAt can answer it.
type barrierWaiter struct {
	answer    *barrierAnswer
	arrivedAt time.Duration
	isDetour  bool
}

func (t *tree) addBarrierWaiters(now time.Duration, child link, request message) {
	answer := newBarrierAnswer(child, request)
	for _, query := range request.queries {
		state := t.useChannel(now, query.channel)
		if state.isSuspended && now < state.route.excusedUntil && !query.isDetour { // That result confirms nothing, so its age does not matter.
			t.addResult(now, answer, barrierResult{channel: state.name, Confirmation: *state.suspension})
			continue
		}
		state.barrierWaiters = append(state.barrierWaiters, barrierWaiter{answer, now, query.isDetour})
		if query.isDetour { // The other relay has already waited for its forwardingInterval.
			t.setTimer(state, now)
		} else {
			state.lastEdgeBarrierAt = now
			t.setTimer(state, t.schedule.findForwardingTime(now))
		}
	}
}

// expireBarrierWaiters tells the children of the waiters that timed out that this relay works, and whether the writer lacks CPU time.
func (t *tree) expireBarrierWaiters(now time.Duration, state *channel) {
	result := barrierResult{channel: state.name}
	if source := cmp.Or(state.route.parent, t.parents[state.search.writerHint]); source != nil && source.link != nil && now < source.busyUntil {
		result.QueueDelay = source.queueDelay
	}
	state.barrierWaiters = slices.DeleteFunc(state.barrierWaiters, func(waiter barrierWaiter) bool {
		isExpired := now-waiter.arrivedAt > barrierTimeout
		if isExpired && !waiter.isDetour {
			t.addResult(now, waiter.answer, result)
		}
		return isExpired
	})
}

// hasNewWaiters reports whether a waiter arrived after the last barrier.
func (c *channel) hasNewWaiters() bool {
	return len(c.barrierWaiters) > 0 && c.barrierWaiters[len(c.barrierWaiters)-1].arrivedAt >= c.lastBarrierAt
}

func (t *tree) answerBarrierWaiters(now time.Duration, state *channel, sender *parent, start time.Duration, result barrierResult) {
	if len(state.subscriptions) > maxOfferedEdgeCount {
		result.Writer = ""
	}
	source := state.route.subscribedTo
	result.isCrossing = source != nil && t.isRemote(source)
	state.barrierWaiters = slices.DeleteFunc(state.barrierWaiters, func(waiter barrierWaiter) bool {
		if waiter.arrivedAt >= start || waiter.isDetour && (sender.isRelay() || source != nil && source.isRelay()) {
			return false
		}
		t.addResult(now, waiter.answer, result)
		return true
	})
}
