package native

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// maxSilenceTimeout bounds the silence timeout under congestion.
	maxSilenceTimeout = 2400 * time.Millisecond
	// silenceFactor is the ratio of the silence timeout to the round-trip time.
	silenceFactor = 3
	// The round-trip time is the least of delaySampleCount commit delays. They span more than the loss timeout, so the
	// burst after one stall or pause does not raise it.
	delaySampleCount = 10
	// The silence timeout is at least silenceMargin times the second longest of the silences before silenceSampleCount
	// acknowledgements, about 5 s. It thus rises before congestion causes a timeout, and one pause does not raise it.
	// Up to maxAnticipatedTimeout, a takeover from a paused writer still keeps the interval between parts under 800 ms.
	silenceMargin         = 2
	silenceSampleCount    = 25
	maxAnticipatedTimeout = 450 * time.Millisecond
	// A false timeout is a repeated one within falseTimeoutMemory acknowledgements, about 5 s, of the previous one.
	falseTimeoutMemory = 25
	// raisedTimeoutDecay is applied with each acknowledgement, so that a raised timeout is halved in about 7 s.
	raisedTimeoutDecay = 0.98

	// A short dial timeout ends an uplink stall sooner than the kernel's retransmission of a SYN would. Every
	// longDialInterval-th attempt has the long one, in case the round-trip time has grown.
	minDialTimeout   = 400 * time.Millisecond
	maxDialTimeout   = 1600 * time.Millisecond
	longDialInterval = 8

	// immediateAttemptCount failures in a row are retried without delay, because a takeover must be fast.
	immediateAttemptCount = 3
	minRetryDelay         = 10 * time.Millisecond
	maxRetryDelay         = 320 * time.Millisecond

	// maxPendingCount is how many consecutive attempts wait for one origin's takeover.
	maxPendingCount = 4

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
	// recentDelays holds the times from sending a part's last frame to its acknowledgement, newest last.
	recentDelays []time.Duration
	// recentSilences holds the longest silence before each acknowledgement, newest last.
	recentSilences []time.Duration
	// raisedTimeout is the silence timeout that repeated false timeouts have set.
	raisedTimeout time.Duration
	// falseTimeoutCountdown is above 0 while the last false timeout is recent.
	falseTimeoutCountdown int
	// failureCount counts the attempts since the last accepted connection.
	failureCount int
	// pendingCount counts those that ended with ReasonPending.
	pendingCount int
	// unstableCount counts the consecutive accepted connections that ended within minStableDuration.
	unstableCount int
}

// recordCommitDelay records the time from sending a part's last frame to its acknowledgement.
func (r *retryPolicy) recordCommitDelay(delay time.Duration) {
	r.recentDelays = appendSample(r.recentDelays, delay, delaySampleCount)
	r.raisedTimeout = time.Duration(float64(r.raisedTimeout) * raisedTimeoutDecay)
	r.falseTimeoutCountdown = max(r.falseTimeoutCountdown-1, 0)
}

// recordSilence records the longest time without a byte from the writer since its previous acknowledgement.
func (r *retryPolicy) recordSilence(silence time.Duration) {
	r.recentSilences = appendSample(r.recentSilences, silence, silenceSampleCount)
}

// appendSample appends sample, and drops the oldest samples beyond maxCount.
func appendSample(samples []time.Duration, sample time.Duration, maxCount int) []time.Duration {
	return append(samples[max(len(samples)+1-maxCount, 0):], sample)
}

// recordPendingTakeover reports whether the next attempt goes to the same origin.
func (r *retryPolicy) recordPendingTakeover() (isSameOrigin bool) {
	r.pendingCount++
	return r.pendingCount%maxPendingCount != 0
}

// recordFalseTimeout records that a silent writer has turned out to be alive. Only a repetition doubles the silence
// timeout, because congestion recurs and a pause of the writer's process does not.
func (r *retryPolicy) recordFalseTimeout() {
	if r.falseTimeoutCountdown > 0 || r.raisedTimeout > minSilenceTimeout {
		r.raisedTimeout = min(2*max(r.raisedTimeout, minSilenceTimeout), maxSilenceTimeout)
	}
	r.falseTimeoutCountdown = falseTimeoutMemory
}

// recordConnection records the end of an accepted connection.
func (r *retryPolicy) recordConnection(duration time.Duration) {
	r.failureCount, r.pendingCount = 0, 0
	if r.unstableCount++; duration >= minStableDuration {
		r.unstableCount = 0
	}
}

func (r *retryPolicy) isOverloaded() bool { return r.unstableCount >= immediateAttemptCount }

func (r *retryPolicy) silenceTimeout() time.Duration {
	var longest, secondLongest time.Duration
	for _, silence := range r.recentSilences {
		longest, secondLongest = max(longest, silence), max(secondLongest, min(longest, silence))
	}
	timeout := max(minSilenceTimeout, r.raisedTimeout, min(silenceMargin*secondLongest, maxAnticipatedTimeout))
	if len(r.recentDelays) == delaySampleCount {
		timeout = max(timeout, silenceFactor*slices.Min(r.recentDelays))
	}
	return min(timeout, maxSilenceTimeout)
}

func (r *retryPolicy) dialTimeout() time.Duration {
	if (r.failureCount+1)%longDialInterval == 0 {
		return maxDialTimeout
	}
	return min(max(minDialTimeout, r.silenceTimeout()), maxDialTimeout)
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
