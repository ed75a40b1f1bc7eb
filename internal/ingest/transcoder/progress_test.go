package transcoder

import (
	"cmp"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeoutCountsFromTheLastProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const progressDelay = 100 * time.Millisecond
		var progressTime *time.Time
		startTime := time.Now()
		err := retryAfterProgress(progressTimeout, func() *time.Time { return progressTime }, func(timeout time.Duration) error {
			time.Sleep(timeout)
			progressTime = cmp.Or(progressTime, new(startTime.Add(progressDelay)))
			return os.ErrDeadlineExceeded
		})
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, progressDelay+progressTimeout, time.Since(startTime))
	})
}

func TestOnlyAProcessThatIsIdleOrSpinsHangs(t *testing.T) {
	for name, test := range map[string]struct {
		isRunnable bool
		// cpuShare is the process's share of a core. Its output is ready after outputDelay.
		cpuShare                     float64
		outputDelay, expectedElapsed time.Duration
	}{
		"starved":              {true, 0.1, 9 * time.Second, 9 * time.Second},
		"spinning":             {true, 1, time.Hour, 2*progressTimeout + recheckInterval},
		"stopped":              {false, 0, time.Hour, progressTimeout + recheckInterval},
		"done at the deadline": {false, 0, progressTimeout + time.Millisecond, progressTimeout + time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			err := retryUntilHung(progressTimeout, func() processState {
				return processState{test.isRunnable, time.Duration(test.cpuShare * float64(time.Since(startTime)))}
			}, func(deadline time.Time) error {
				if time.Sleep(min(time.Until(deadline), test.outputDelay-time.Since(startTime))); time.Since(startTime) < test.outputDelay {
					return os.ErrDeadlineExceeded
				}
				return nil
			})
			require.Equal(t, test.expectedElapsed, time.Since(startTime), name)
			require.Equal(t, test.expectedElapsed == test.outputDelay, err == nil, name)
		})
	}
}
