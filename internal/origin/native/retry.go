package native

import (
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	// maxSilenceTimeout bounds the silence timeout under congestion.
	maxSilenceTimeout = 8 * minSilenceTimeout
	// A sample is the longest silence before acknowledgementsPerSample acknowledgements, which is about a second. A silence
	// then counts for a few seconds, so a recurring one raises the timeout, and a single pause does not.
	acknowledgementsPerSample = 5
	// immediateAttemptCount failures are retried without delay, because a takeover must be fast.
	immediateAttemptCount = 3
	// A connection that lasts for minStableDuration ends a series of failures.
	minStableDuration = 4 * time.Second
)

// retryPolicy decides how long a Publisher waits for an origin, and how soon it tries the next one. It is fast after
// a single fault, and slows down under congestion, which every reconnection makes worse. It has no clock.
// See journal/ingest-failover.md.
type retryPolicy struct {
	// timeout bounds a dial, a handshake and a silence. It is the RTO of RFC 6298, over silences in place of round trips.
	timeout, smoothedSilence, silenceVariation time.Duration
	// These describe the sample in progress.
	longestSilence       time.Duration
	acknowledgementCount int

	delays backoff.ExponentialBackOff
	// These count the failures, and the accepted connections, since the last stable one.
	failureCount, unstableCount int
}

func newRetryPolicy() retryPolicy {
	return retryPolicy{
		timeout: minSilenceTimeout, smoothedSilence: writerHeartbeatInterval,
		delays: backoff.ExponentialBackOff{
			InitialInterval: minSilenceTimeout / 16, MaxInterval: minSilenceTimeout, Multiplier: 2, RandomizationFactor: 0.5,
		},
	}
}

// recordAcknowledgement records the longest time without a byte from the writer since its previous acknowledgement.
func (r *retryPolicy) recordAcknowledgement(silence time.Duration) {
	r.recordSilence(silence)
	if r.acknowledgementCount++; r.acknowledgementCount < acknowledgementsPerSample {
		return
	}
	deviation := r.longestSilence - r.smoothedSilence
	r.silenceVariation += (deviation.Abs() - r.silenceVariation) / 4
	r.smoothedSilence += deviation / 8
	r.timeout = min(max(r.smoothedSilence+4*r.silenceVariation, minSilenceTimeout), maxSilenceTimeout)
	r.longestSilence, r.acknowledgementCount = 0, 0
}

// recordSilence records a silence of a writer that was alive.
func (r *retryPolicy) recordSilence(silence time.Duration) {
	r.longestSilence = max(r.longestSilence, silence)
}

// recordAttemptTimeout doubles the timeout until the next sample, because the round trip may have grown. The first attempt
// after a connection is exempt: it may have reached the origin that failed.
func (r *retryPolicy) recordAttemptTimeout() {
	if r.failureCount != 1 {
		r.timeout = min(2*r.timeout, maxSilenceTimeout)
	}
}

// recordConnection records the end of an accepted connection.
func (r *retryPolicy) recordConnection(duration time.Duration) {
	if r.unstableCount++; duration >= minStableDuration {
		r.failureCount, r.unstableCount = 0, 0
		r.delays.Reset()
	}
}

// isOverloaded reports that accepted connections keep failing. Each of them can cost a takeover and a replay.
func (r *retryPolicy) isOverloaded() bool { return r.unstableCount >= immediateAttemptCount }

// recordFailure returns the delay before the next attempt.
func (r *retryPolicy) recordFailure() time.Duration {
	if r.failureCount++; r.failureCount <= immediateAttemptCount {
		return 0
	}
	return r.delays.NextBackOff()
}
