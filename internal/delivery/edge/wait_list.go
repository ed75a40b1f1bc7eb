package edge

import (
	"sync/atomic"
	"time"

	"vaselka/internal/delivery/edge/admission"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
)

// refetchInterval is the period at which a wait list asks for a payload that is still missing.
const refetchInterval = 100 * time.Millisecond

// waitList holds the requests for one channel on one shard, in arrival order. The server's limits on connections
// and streams bound it.
type waitList struct {
	shard   *shard
	channel *channel
	// opener is the connection whose request created the list.
	opener  *session
	waiters []waiter
	access  channelAccess
	// publicPlaylists holds the results of guardPlaylist for requests without a token, since the last evaluateAll.
	publicPlaylists []*grantedPlaylist
	// lastGuard is the last result of guardMedia, and lastGuardCheck the last time at which a response was still being sent.
	lastGuard      *mediaGuard
	lastGuardCheck time.Time
	// earliestDeadline is a lower bound for all waiters, so a tick costs one comparison per channel.
	earliestDeadline time.Time
	lastRequest      time.Time
	// isStalled reports that the channel had recent requests and no new media at the last update of admission.
	isStalled bool
	// lastRungRequests holds the last call of requestRung that took a lease, and lastFetches the last other, by rung index.
	lastRungRequests, lastFetches [media.MaxRungCount]sentRungRequest

	isScheduled atomic.Bool
	// runScheduled is bound once, so that posting it does not allocate.
	runScheduled func()
}

func newWaitList(opener *session) *waitList {
	list := &waitList{shard: opener.shard, opener: opener}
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
	const prefetchDistance = 8
	current := l.channel.snapshot.Load()
	if current.ConfirmedAt.After(l.shard.confirmedAt) {
		l.shard.confirmedAt = current.ConfirmedAt
	}
	l.access.update(l.shard.edge.findChannel(l.channel.name), now)
	l.publicPlaylists = nil
	waiters := l.waiters
	l.waiters = waiters[:0]
	for index := range waiters {
		if l.evaluate(&waiters[index], current, now) {
			l.hold(&waiters[index])
		} else if index+prefetchDistance < len(waiters) {
			waiters[index+prefetchDistance].stream.Prefetch()
		}
	}
	clear(waiters[len(l.waiters):])
}

func (l *waitList) evaluate(request *waiter, current *snapshot, now time.Time) (isHeld bool) {
	result := request.evaluate(current, now, l.shard.stalls.isStarved())
	if result != outcomeHeld {
		l.shard.requestCounts[request.resource.Kind][result]++
		l.shard.responseCount++
	}
	return result == outcomeHeld
}

func (l *waitList) hold(request *waiter) {
	if len(l.waiters) == 0 || request.deadline.Before(l.earliestDeadline) {
		l.earliestDeadline = request.deadline
	}
	l.waiters = append(l.waiters, *request)
}

// requestRung makes the edge receive a rung, and fetch what it lacks of it from start on. While the viewer has asked for
// far more than it takes, the edge fetches only the part at start, because a listed name must be served.
func (l *waitList) requestRung(viewer *admission.Viewer, rungIndex int, start media.Position, now time.Time) {
	last := &l.lastRungRequests[rungIndex]
	if last.isRecent(start, now) || l.lastFetches[rungIndex].isRecent(start, now) || len(l.channel.rungRequests) == cap(l.channel.rungRequests) {
		return
	}
	// After a lease has expired, the edge fetches about as much media as the new lease brings.
	isLeased := viewer.ReserveUpstream(min(now.Sub(last.time), 2*fanout.RungLeaseDuration), now.Sub(l.shard.edge.startTime))
	if !isLeased {
		last = &l.lastFetches[rungIndex]
	}
	select {
	case l.channel.rungRequests <- rungRequest{1 << rungIndex, start, isLeased}:
		*last = sentRungRequest{start, now}
	default:
	}
}

type sentRungRequest struct {
	start media.Position
	time  time.Time
}

func (r *sentRungRequest) isRecent(start media.Position, now time.Time) bool {
	return r.start == start && now.Sub(r.time) < refetchInterval
}

func (l *waitList) renewRungLease(viewer *admission.Viewer, rungIndex int, start media.Position, now time.Time) {
	if now.Sub(l.lastRungRequests[rungIndex].time) >= fanout.RungLeaseDuration/3 {
		l.requestRung(viewer, rungIndex, start, now)
	}
}
