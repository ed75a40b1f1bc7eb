package ingest

import (
	"math/rand/v2"
	"time"
)

const (
	// maxSilenceTimeout bounds the silence timeout under congestion.
	maxSilenceTimeout = 2400 * time.Millisecond
	// silenceFactor is the ratio of the silence timeout to the longest recent delay.
	silenceFactor = 3
	// delayDecay is applied with each acknowledgement, so that a long delay is halved in about 7 s.
	delayDecay = 0.98

	// A short dial timeout ends an uplink stall sooner than the kernel's retransmission of a SYN would. Every
	// longDialInterval-th attempt has the long one, in case the round-trip time has grown.
	minDialTimeout   = 400 * time.Millisecond
	maxDialTimeout   = 1600 * time.Millisecond
	longDialInterval = 8

	// immediateAttemptCount failures in a row are retried without delay, because a takeover must be fast.
	immediateAttemptCount = 3
	minRetryDelay         = 10 * time.Millisecond
	maxRetryDelay         = 320 * time.Millisecond

	// Accepted connections that keep failing within minStableDuration mean overload. Each of them can cost a takeover
	// and a replay, so they back off further than failed attempts do.
	minStableDuration = 4 * time.Second
	minOverloadDelay  = 200 * time.Millisecond
	maxOverloadDelay  = 1600 * time.Millisecond
)

// retryPolicy decides how long a Publisher waits for an origin, and how soon it tries the next one. It is fast after
// a single fault, and slows down under congestion, which every reconnection makes worse. It has no clock.
// See journal/ingest-failover.md.
type retryPolicy struct {
	// longestDelay is the decaying maximum of the times from a request to its answer.
	longestDelay time.Duration
	// failureCount counts the attempts since the last accepted connection.
	failureCount int
	// unstableCount counts the consecutive accepted connections that ended within minStableDuration.
	unstableCount int
}

// recordDelay records the duration of a TCP handshake, or the time from sending a part's last frame to its commit.
func (r *retryPolicy) recordDelay(delay time.Duration) {
	decayed := time.Duration(float64(r.longestDelay) * delayDecay)
	r.longestDelay = min(max(decayed, delay), maxSilenceTimeout/silenceFactor)
}

// recordFalseTimeout doubles the silence timeout, after a silent writer has turned out to be alive.
func (r *retryPolicy) recordFalseTimeout() { r.recordDelay(2 * r.getSilenceTimeout() / silenceFactor) }

// recordConnection records the end of an accepted connection.
func (r *retryPolicy) recordConnection(duration time.Duration) {
	r.failureCount = 0
	if r.unstableCount++; duration >= minStableDuration {
		r.unstableCount = 0
	}
}

func (r *retryPolicy) isOverloaded() bool { return r.unstableCount >= immediateAttemptCount }

func (r *retryPolicy) getSilenceTimeout() time.Duration {
	return max(minSilenceTimeout, silenceFactor*r.longestDelay)
}

func (r *retryPolicy) getDialTimeout() time.Duration {
	if (r.failureCount+1)%longDialInterval == 0 {
		return maxDialTimeout
	}
	return min(max(minDialTimeout, 2*r.longestDelay), maxDialTimeout)
}

// recordFailure returns the delay before the next attempt.
func (r *retryPolicy) recordFailure() time.Duration {
	switch r.failureCount++; {
	case r.failureCount == 1 && r.isOverloaded():
		return drawBackoff(minOverloadDelay, maxOverloadDelay, r.unstableCount-immediateAttemptCount)
	case r.failureCount > immediateAttemptCount:
		return drawBackoff(minRetryDelay, maxRetryDelay, r.failureCount-immediateAttemptCount)
	default:
		return 0
	}
}

func drawBackoff(initial, limit time.Duration, doublingCount int) time.Duration {
	delay := min(initial<<min(doublingCount, 10), limit)
	return delay/2 + rand.N(delay/2)
}
