package native

import (
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	// maxSilenceTimeout bounds the silence timeout under congestion.
	maxSilenceTimeout = 8 * minSilenceTimeout
	// A sample is the longest silence before acknowledgementsPerSample acknowledgements, which is about a second.
	acknowledgementsPerSample = 5
	// immediateAttemptCount failures are retried without delay, because a takeover must be fast.
	immediateAttemptCount = 3
	// A silence recurs if two of recentSampleCount samples have it. A connection with that many samples was stable.
	recentSampleCount = 5
)

// retryPolicy decides how long a Publisher waits for an origin, and how soon it tries the next one. It is fast after
// a single fault, and slows down under congestion, which every reconnection makes worse. It has no clock.
// See journal/ingest-failover.md.
type retryPolicy struct {
	// timeout bounds a dial, a handshake and a silence. It is the RTO of RFC 6298, over silences in place of round trips.
	timeout, smoothedSilence, silenceVariation time.Duration
	// announcedTimeout is the least timeout that the last origin has asked for, because it lacks CPU time.
	announcedTimeout time.Duration
	// roundTrip is that to the origin, if it is in another region than the one in which the session started.
	roundTrip time.Duration
	// longestSilence is that of the sample in progress.
	longestSilence time.Duration
	recentSamples  [recentSampleCount]time.Duration
	// remainingOverloadSampleCount is the number of samples for which timeout stays at its maximum, if it is positive.
	remainingOverloadSampleCount int
	// These count the acknowledgements of the session, and of the current connection.
	acknowledgementCount, connectionAcknowledgementCount int

	delays backoff.ExponentialBackOff
	// failureCount counts the failures since the last acknowledgement. unstableCount counts the consecutive accepted
	// connections that committed nothing, or timed out soon.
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

func (r *retryPolicy) getTimeout() time.Duration {
	return max(r.timeout, r.announcedTimeout) + r.roundTrip
}

// recordAcknowledgement records the longest time without a byte from the writer since its previous acknowledgement.
func (r *retryPolicy) recordAcknowledgement(silence time.Duration) {
	// The slower heartbeats of an announced timeout are no congestion, and must not raise the timeout after that has ended.
	r.recordSilence(max(silence-calculateHeartbeatInterval(r.announcedTimeout)+writerHeartbeatInterval, min(silence, writerHeartbeatInterval)))
	r.connectionAcknowledgementCount++
	r.resetFailures()
	if r.acknowledgementCount++; r.acknowledgementCount%acknowledgementsPerSample != 0 {
		return
	}
	deviation := r.longestSilence - r.smoothedSilence
	r.silenceVariation += (deviation.Abs() - r.silenceVariation) / 4
	r.smoothedSilence += deviation / 8
	r.recentSamples[r.acknowledgementCount/acknowledgementsPerSample%recentSampleCount], r.longestSilence = r.longestSilence, 0
	// Only a recurring silence raises the timeout, so that a single pause does not slow the next failover.
	sorted := slices.Sorted(slices.Values(r.recentSamples[:]))
	r.timeout = max(min(r.smoothedSilence+4*r.silenceVariation, 2*sorted[recentSampleCount-2], maxSilenceTimeout), minSilenceTimeout)
	// If most samples are long, the next silence may have any length, and another origin would be no better.
	if r.remainingOverloadSampleCount--; sorted[recentSampleCount/2] > minSilenceTimeout*2/3 {
		r.remainingOverloadSampleCount = recentSampleCount
	}
	if r.remainingOverloadSampleCount > 0 {
		r.timeout = maxSilenceTimeout
	}
}

// recordSilence records a silence of a writer that was alive.
func (r *retryPolicy) recordSilence(silence time.Duration) {
	r.longestSilence = max(r.longestSilence, silence)
}

// recordProbeDuration raises the timeout until the next sample, if an origin that seemed silent is only slow. It at most
// doubles, because that origin may have been paused.
func (r *retryPolicy) recordProbeDuration(duration time.Duration) {
	if duration > r.timeout/2 {
		r.timeout = min(2*r.timeout, maxSilenceTimeout)
	}
}

// recordDisconnection records the end of an accepted connection. A writer that committed and then closed the connection,
// as in a restart, is no sign of overload however short the connection was.
func (r *retryPolicy) recordDisconnection(isTimeout bool) {
	count := r.connectionAcknowledgementCount
	if r.unstableCount++; count >= recentSampleCount*acknowledgementsPerSample || count > 0 && !isTimeout {
		r.unstableCount = 0
	}
	r.connectionAcknowledgementCount = 0
}

// isOverloaded reports that accepted connections keep failing. Each of them can cost a takeover and a replay.
func (r *retryPolicy) isOverloaded() bool { return r.unstableCount >= immediateAttemptCount }

// resetFailures is called when an attempt has succeeded.
func (r *retryPolicy) resetFailures() {
	r.failureCount = 0
	r.delays.Reset()
}

// recordFailure returns the delay before the next attempt.
func (r *retryPolicy) recordFailure() time.Duration {
	if r.failureCount++; r.failureCount <= immediateAttemptCount {
		return 0
	}
	return r.delays.NextBackOff()
}
