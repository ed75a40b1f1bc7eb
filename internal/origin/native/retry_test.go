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

// Up to 450 ms, a takeover from a paused writer keeps the interval between parts under 800 ms.
func TestIsolatedStallsKeepFailoverFast(t *testing.T) {
	retry := newRetryPolicy()
	for range 3 {
		recordSilenceAndHeartbeats(&retry, minSilenceTimeout, time.Second)
		require.Less(t, retry.timeout, 450*time.Millisecond)
		recordSilenceAndHeartbeats(&retry, 0, 6*time.Second)
		require.Equal(t, minSilenceTimeout, retry.timeout)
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

func TestAttemptTimeoutsDoubleUntilTheNextSample(t *testing.T) {
	retry := newRetryPolicy()
	retry.recordConnection(time.Minute)
	for _, factor := range []time.Duration{1, 2, 4, 8, 8} {
		retry.recordFailure()
		retry.recordAttemptTimeout()
		require.Equal(t, factor*minSilenceTimeout, retry.timeout)
	}
	recordSilenceAndHeartbeats(&retry, 0, time.Second)
	require.Equal(t, minSilenceTimeout, retry.timeout)
}

func TestOnlyRepeatedFailuresBackOff(t *testing.T) {
	retry := newRetryPolicy()
	for range 20 {
		retry.recordConnection(time.Second)
		retry.recordFailure()
	}
	require.True(t, retry.isOverloaded())
	require.GreaterOrEqual(t, retry.recordFailure(), minSilenceTimeout/2)
	retry.recordConnection(time.Minute)
	for range immediateAttemptCount {
		require.Zero(t, retry.recordFailure())
	}
	require.Positive(t, retry.recordFailure())
}
