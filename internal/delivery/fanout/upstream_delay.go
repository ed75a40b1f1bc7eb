package fanout

import "time"

// roundTripWindow is the period after which upstreamDelay discards its older samples.
const roundTripWindow = 5 * time.Second

// upstreamDelay estimates the time that a channel's records need from the writer to this node. A barrier travels the same
// path in both directions, so that is half of its least round trip in the current and the previous window. Queues and a
// relay's batching can only make it an overestimate, which makes video look older and never fresher.
type upstreamDelay struct {
	windowEnd time.Duration
	// minRoundTrips holds the previous window's minimum and the current one's.
	minRoundTrips [2]time.Duration
	// pathRoundTrip is the sum over the far links of the current path. It applies at once when that becomes longer.
	pathRoundTrip time.Duration
}

func (u *upstreamDelay) addRoundTrip(now, roundTrip time.Duration) {
	switch {
	case now >= u.windowEnd+roundTripWindow || u.windowEnd == 0:
		u.windowEnd, u.minRoundTrips = now+roundTripWindow, [2]time.Duration{roundTrip, roundTrip}
	case now >= u.windowEnd:
		u.windowEnd, u.minRoundTrips = now+roundTripWindow, [2]time.Duration{u.minRoundTrips[1], roundTrip}
	default:
		u.minRoundTrips[1] = min(u.minRoundTrips[1], roundTrip)
	}
}

func (u *upstreamDelay) getEstimate() time.Duration {
	return max(min(u.minRoundTrips[0], u.minRoundTrips[1]), u.pathRoundTrip) / 2
}
