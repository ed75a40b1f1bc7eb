package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateInterface offers unlimited writes to an interface with a first-in, first-out queue, as a loop does. It returns
// the longest wait of a write in that queue, and the share of the time for which the interface was sending.
func simulateInterface(window *interfaceWindow, now *time.Time, bitrate float64, duration time.Duration) (maxDelay time.Duration, utilization float64) {
	const writeSize, writeCost = 16 << 10, 4 * time.Microsecond
	sendDuration := time.Duration(8 * writeSize / bitrate * float64(time.Second))
	for end, busyUntil := now.Add(duration), *now; now.Before(end); {
		if window.needsUpdate(*now) {
			window.update(*now, 1, func(write queuedWrite) bool { return write.offset < now.UnixNano() })
		}
		if window.isFull {
			*now = now.Add(interfacePollInterval * 11 / 10)
			continue
		}
		if *now = now.Add(writeCost); busyUntil.Before(*now) {
			busyUntil = *now
		}
		maxDelay, busyUntil = max(maxDelay, busyUntil.Sub(*now)), busyUntil.Add(sendDuration)
		utilization += sendDuration.Seconds() / duration.Seconds()
		window.addWrite(queuedWrite{offset: busyUntil.UnixNano(), size: writeSize, time: *now})
	}
	return maxDelay, utilization
}

func TestInterfaceWindowKeepsTheQueueShortAndTheLinkFull(t *testing.T) {
	for _, bitrate := range []float64{40e6, 200e6, 1e9, 25e9} {
		window, now := &interfaceWindow{isEnabled: true}, time.Unix(0, 0)
		maxDelay, utilization := simulateInterface(window, &now, bitrate, time.Second)
		require.Less(t, maxDelay, 15*time.Millisecond, "%g bit/s", bitrate)
		require.InDelta(t, 1, utilization, 0.03, "%g bit/s", bitrate)
		require.InDelta(t, 1, window.waitDuration.Seconds(), 0.04, "%g bit/s", bitrate)
	}
}

func TestWriteThatNeverLeavesHoldsBackOthersOnlyBriefly(t *testing.T) {
	window, start := &interfaceWindow{isEnabled: true}, time.Now()
	window.addWrite(queuedWrite{size: minInterfaceWindowSize, time: start})
	window.update(start, 1, func(queuedWrite) bool { return false })
	require.True(t, window.isFull)
	window.update(start.Add(maxInterfaceWait+1), 1, func(queuedWrite) bool { return false })
	require.False(t, window.isFull)
}
