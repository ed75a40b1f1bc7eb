package shaper

import (
	"cmp"
	"time"
)

// Linux's bounds on the retransmission timeout.
const (
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 120 * time.Second
)

// rttEstimator is Linux's variant of RFC 6298. The minimum timeout bounds the variance term and not the sum, and
// that term falls only once per round trip.
type rttEstimator struct {
	smoothed, maxTimeout time.Duration
	// deviation, roundDeviation and variance are scaled by four.
	deviation, roundDeviation, variance time.Duration
}

func newRTTEstimator(sample, maxTimeout time.Duration) rttEstimator {
	variance := max(2*sample, minRetransmissionTimeout)
	return rttEstimator{
		smoothed: sample, deviation: 2 * sample, roundDeviation: variance, variance: variance,
		maxTimeout: cmp.Or(maxTimeout, maxRetransmissionTimeout),
	}
}

// update applies sample once for each of the acknowledgements that one burst stands for.
func (e *rttEstimator) update(sample time.Duration, acknowledgementCount int, startsRound bool) {
	for range acknowledgementCount {
		difference := sample - e.smoothed
		e.smoothed += difference / 8
		change := difference.Abs() - e.deviation/4
		if difference < 0 && change > 0 {
			change /= 8
		}
		e.deviation += change
		e.roundDeviation = max(e.roundDeviation, e.deviation)
	}
	e.variance = max(e.variance, e.roundDeviation)
	if startsRound {
		e.variance -= (e.variance - e.roundDeviation) / 4
		e.roundDeviation = minRetransmissionTimeout
	}
}

func (e *rttEstimator) timeout(backoffCount int) time.Duration {
	const maxBackoffCount = 10
	return min((e.smoothed+e.variance)<<min(backoffCount, maxBackoffCount), e.maxTimeout)
}
