package native

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

// recordSilenceAndHeartbeats records one silence, and then undisturbed acknowledgements for duration.
func recordSilenceAndHeartbeats(retry *retryPolicy, silence, duration time.Duration) {
	retry.recordSilence(silence)
	for range duration / media.PartTarget {
		retry.recordAcknowledgement(writerHeartbeatInterval)
	}
}

func TestOneStallLeavesTheSilenceTimeoutUnchanged(t *testing.T) {
	retry := newRetryPolicy()
	for range 3 {
		retry.recordSilence(time.Second)
		for range 6 {
			recordSilenceAndHeartbeats(&retry, 0, time.Second)
			require.Equal(t, minSilenceTimeout, retry.timeout)
		}
	}
}

func TestTimeoutFollowsRecurringSilences(t *testing.T) {
	for _, silence := range []time.Duration{350 * time.Millisecond, time.Second} {
		retry, falseTimeoutCount := newRetryPolicy(), 0
		for range 30 {
			if silence >= retry.timeout {
				falseTimeoutCount++
			}
			recordSilenceAndHeartbeats(&retry, min(silence, retry.timeout), 2*time.Second)
		}
		require.LessOrEqual(t, falseTimeoutCount, int(silence/(125*time.Millisecond)), "silences of %v", silence)
		recordSilenceAndHeartbeats(&retry, 0, 30*time.Second)
		require.Equal(t, minSilenceTimeout, retry.timeout)
	}
}

func TestMostlyLongSilencesRaiseTheTimeoutToItsMaximum(t *testing.T) {
	for interval, isMaximum := range map[time.Duration]bool{time.Second: true, 3 * time.Second: false} {
		retry := newRetryPolicy()
		for range 3 {
			recordSilenceAndHeartbeats(&retry, 250*time.Millisecond, interval)
		}
		require.Equal(t, isMaximum, retry.timeout == maxSilenceTimeout, "a silence every %v", interval)
	}
}

func TestSlowProbesDoubleTheTimeoutUntilTheNextSample(t *testing.T) {
	retry := newRetryPolicy()
	retry.recordProbeDuration(writerHeartbeatInterval)
	for _, factor := range []time.Duration{1, 2, 4, 8, 8} {
		require.Equal(t, factor*minSilenceTimeout, retry.timeout)
		retry.recordProbeDuration(maxSilenceTimeout)
	}
	recordSilenceAndHeartbeats(&retry, 0, time.Second)
	require.Equal(t, minSilenceTimeout, retry.timeout)
}

func TestOnlyRepeatedFailuresBackOff(t *testing.T) {
	retry := newRetryPolicy()
	for range 20 {
		retry.recordDisconnection(false)
		retry.recordFailure()
	}
	require.True(t, retry.isOverloaded())
	require.GreaterOrEqual(t, retry.recordFailure(), minSilenceTimeout/2)
	// Origins that restart one after another end connections after a single commit.
	for range 20 {
		retry.recordAcknowledgement(writerHeartbeatInterval)
		retry.recordDisconnection(false)
		require.False(t, retry.isOverloaded())
		for range immediateAttemptCount {
			require.Zero(t, retry.recordFailure())
		}
		require.InDelta(t, minSilenceTimeout/16, retry.recordFailure(), float64(minSilenceTimeout/32+1))
	}
}

func TestShortConnectionsThatTimeOutAreAnOverload(t *testing.T) {
	for duration, isOverloaded := range map[time.Duration]bool{time.Second: true, 6 * time.Second: false} {
		retry := newRetryPolicy()
		for range immediateAttemptCount {
			recordSilenceAndHeartbeats(&retry, 0, duration)
			retry.recordDisconnection(true)
		}
		require.Equal(t, isOverloaded, retry.isOverloaded(), "connections of %v", duration)
	}
}

// An origin that announces a timeout sends fewer heartbeats, so the intervals between acknowledgements become silences.
func TestAnnouncedTimeoutDoesNotOutlastItsNotice(t *testing.T) {
	for announcedTimeout := 2 * minSilenceTimeout; announcedTimeout <= maxSilenceTimeout; announcedTimeout *= 2 {
		retry := newRetryPolicy()
		retry.announcedTimeout = announcedTimeout
		for range 4 * time.Second / media.PartTarget {
			retry.recordAcknowledgement(min(calculateHeartbeatInterval(announcedTimeout), media.PartTarget) + 10*time.Millisecond)
		}
		retry.announcedTimeout = minSilenceTimeout
		require.Equal(t, minSilenceTimeout, retry.getTimeout(), "after a notice of %v", announcedTimeout)
	}
}
