package fanout

import "time"

// A node that lacks CPU time, or whose host stops it, sees all of its results late. Probes would add to its load, and their referrals would
// tell healthy writers that they are unreachable. It therefore allows its parents the lateness of its own timer.

const (
	// minOwnDelay is the lateness up to which staleAfter has room.
	minOwnDelay = barrierInterval / 4
	// ownDelayDuration is how long a lateness is expected to recur.
	ownDelayDuration = 2 * time.Second
)

// ownDelay is the last lateness of the periodic timer.
type ownDelay struct {
	delay, observedAt time.Duration
	// isRecurring reports that it has not been the only one.
	isRecurring bool
}

// observeOwnDelay runs before the periodic barrier that was due at schedule.nextPeriodicAt.
func (t *tree) observeOwnDelay(now time.Duration) {
	dueAt := t.schedule.nextPeriodicAt
	if now-t.ownDelay.observedAt > ownDelayDuration {
		t.ownDelay = ownDelay{}
	}
	if dueAt == 0 || now-dueAt < minOwnDelay {
		return
	}
	t.ownDelay = ownDelay{delay: min(now-dueAt, barrierTimeout), observedAt: now, isRecurring: t.ownDelay.observedAt != 0}
	for _, state := range t.channelList {
		if route := &state.route; route.healthyAt+staleAfter > dueAt { // Its parent has had no chance to pass another barrier.
			route.delayedUntil = max(route.delayedUntil, now+barrierInterval/2)
		}
	}
}

// allowOwnDelay follows each result of a channel's parent.
func (t *tree) allowOwnDelay(now time.Duration, answered *route) {
	if t.ownDelay.isRecurring {
		answered.delayedUntil = max(answered.delayedUntil, now+barrierInterval+2*t.ownDelay.delay)
	}
}
