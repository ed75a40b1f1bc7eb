package edge

import (
	"sync/atomic"
	"time"
)

// waitList holds the requests for one channel on one shard, in arrival order. The server's limits on connections
// and streams bound it.
type waitList struct {
	shard   *shard
	channel *channel
	waiters []waiter
	// earliestDeadline is a lower bound for all waiters, so a tick costs one comparison per channel.
	earliestDeadline time.Time
	lastRequest      time.Time

	isScheduled atomic.Bool
	// runScheduled is bound once, so that posting it does not allocate.
	runScheduled func()
}

func newWaitList(owner *shard) *waitList {
	list := &waitList{shard: owner}
	list.runScheduled = func() {
		list.isScheduled.Store(false)
		list.evaluateAll(time.Now())
	}
	return list
}

// add answers request now if it can, and holds it otherwise. An update that this evaluation misses has scheduled
// another one, which runs on the same worker and so after the request has been added.
func (l *waitList) add(request *waiter, now time.Time) {
	l.lastRequest = now
	if l.evaluate(request, l.channel.snapshot.Load(), now) {
		l.hold(request)
	}
}

// scheduleEvaluation may be called from any goroutine.
func (l *waitList) scheduleEvaluation() {
	if !l.isScheduled.Swap(true) {
		l.shard.worker.Post(l.runScheduled)
	}
}

// shortenBlockingHolds applies a reduction of the blocking hold to the requests that are already held.
func (l *waitList) shortenBlockingHolds(reduction time.Duration) {
	for index := range l.waiters {
		if request := &l.waiters[index]; request.variant&variantBlocking != 0 {
			request.deadline = request.deadline.Add(-reduction)
		}
	}
	l.earliestDeadline = l.earliestDeadline.Add(-reduction)
}

func (l *waitList) evaluateAll(now time.Time) {
	current := l.channel.snapshot.Load()
	waiters := l.waiters
	l.waiters = waiters[:0]
	for index := range waiters {
		if l.evaluate(&waiters[index], current, now) {
			l.hold(&waiters[index])
		}
	}
	clear(waiters[len(l.waiters):])
}

func (l *waitList) evaluate(request *waiter, current *snapshot, now time.Time) (isHeld bool) {
	result := request.evaluate(current, now)
	if result != outcomeHeld {
		l.shard.requestCounts[request.resource.Kind][result]++
	}
	return result == outcomeHeld
}

func (l *waitList) hold(request *waiter) {
	if len(l.waiters) == 0 || request.deadline.Before(l.earliestDeadline) {
		l.earliestDeadline = request.deadline
	}
	l.waiters = append(l.waiters, *request)
}
