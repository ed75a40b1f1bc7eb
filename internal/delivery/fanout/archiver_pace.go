package fanout

import (
	"time"

	"vaselka/internal/cluster/topology"
)

const (
	// subscriptionPeriod is the time over which an archiver spreads its subscriptions at one origin. Each costs the origin a window's
	// headers and its newest payloads, so their load is a fixed share of the origin's live work, whatever the number of channels and archivers.
	subscriptionPeriod = 5 * time.Second
	// maxSubscriptionInterval applies to an origin from which the archiver has few channels.
	maxSubscriptionInterval = barrierInterval / 2
	// busyIntervalFactor lengthens the interval while the origin lacks spare CPU time.
	busyIntervalFactor = 3
	// maxUnpacedAge is the age of a confirmation up to which a subscription needs only a few records, as after a change of the writer.
	maxUnpacedAge = 3 * time.Second
)

// admitSubscription reports whether the channel may subscribe at its parent now. Otherwise its next barrier asks again. Only an
// archiver waits, because the origin keeps the records that none has. See journal/archive-catch-up.md.
func (t *tree) admitSubscription(now time.Duration, state *channel) bool {
	source := state.route.parent
	if t.self.Role != topology.RoleArchiver || state.confirmedAt > 0 && now-state.confirmedAt < maxUnpacedAge {
		return true
	} else if now < source.nextSubscriptionAt {
		return false
	}
	channelCount := 0
	for _, other := range t.channelList {
		if other.route.parent == source {
			channelCount++
		}
	}
	interval := min(subscriptionPeriod/time.Duration(channelCount), maxSubscriptionInterval)
	if now < state.route.excusedUntil {
		interval *= busyIntervalFactor
	}
	source.nextSubscriptionAt = max(source.nextSubscriptionAt, now-barrierInterval) + interval
	return true
}
