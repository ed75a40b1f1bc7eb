package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func isAlwaysSent(queuedWrite) bool { return true }

// simulateInterface offers unlimited writes to an interface with a first-in, first-out queue, as a loop does. It returns
// the longest wait of a write in that queue, and the share of the time for which the interface was sending.
func simulateInterface(window *interfaceWindow, now *time.Time, bitrate float64, duration time.Duration) (maxDelay time.Duration, utilization float64) {
	const writeSize, writeCost = 16 << 10, 4 * time.Microsecond
	sendDuration := time.Duration(8 * writeSize / bitrate * float64(time.Second))
	for end, busyUntil := now.Add(duration), *now; now.Before(end); {
		if window.needsUpdate(*now) {
			window.update(*now, 1, func(write queuedWrite) bool { return write.offset < now.UnixNano() }, isAlwaysSent)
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
		window, now := &interfaceWindow{standingQueue: new(standingQueue)}, epoch
		maxDelay, utilization := simulateInterface(window, &now, bitrate, time.Second)
		require.Less(t, maxDelay, 15*time.Millisecond, "%g bit/s", bitrate)
		require.InDelta(t, 1, utilization, 0.03, "%g bit/s", bitrate)
		require.InDelta(t, 1, window.waitDuration.Seconds(), 0.04, "%g bit/s", bitrate)
	}
}

// simulateSharedInterface runs loops with unlimited writes beside another program that keeps otherDelay of output queued.
// It returns the loops' share of the last five of eight seconds, and their longest wait in that time.
func simulateSharedInterface(loopCount int, otherDelay time.Duration) (share float64, maxDelay time.Duration) {
	const writeSize, sendDuration, warmUp, duration = 16 << 10, 655 * time.Microsecond, 3 * time.Second, 5 * time.Second
	windows, shared, busyUntil := make([]interfaceWindow, loopCount), new(standingQueue), epoch
	otherEndTimes := make([]time.Time, otherDelay/sendDuration)
	for now := epoch; now.Sub(epoch) < warmUp+duration; now = now.Add(interfacePollInterval) {
		enqueue := func() (startTime time.Time) {
			startTime = now.Add(max(busyUntil.Sub(now), 0))
			busyUntil = startTime.Add(sendDuration)
			return startTime
		}
		for index, endTime := range otherEndTimes {
			if !endTime.After(now) {
				otherEndTimes[index] = enqueue().Add(sendDuration)
			}
		}
		for index := range windows {
			window := &windows[index]
			for window.standingQueue = shared; ; {
				if window.needsUpdate(now) {
					window.update(now, 1, func(write queuedWrite) bool { return write.offset <= now.UnixNano() }, isAlwaysSent)
				}
				if window.isFull || busyUntil.Sub(now) > time.Second {
					break
				}
				startTime := enqueue()
				if window.addWrite(queuedWrite{offset: startTime.UnixNano(), size: writeSize, time: now}); now.Sub(epoch) > warmUp {
					share, maxDelay = share+sendDuration.Seconds()/duration.Seconds(), max(maxDelay, startTime.Sub(now))
				}
			}
		}
	}
	return share, maxDelay
}

func TestInterfaceWindowCompetesWithOtherPrograms(t *testing.T) {
	for _, loopCount := range []int{1, 4} {
		for _, otherDelay := range []time.Duration{2, 8, 20, 40, 80} {
			share, _ := simulateSharedInterface(loopCount, otherDelay*time.Millisecond)
			assert.Greater(t, share, 0.6, "%d loops beside %d ms", loopCount, otherDelay)
		}
	}
}

func TestWindowReturnsAfterOtherProgramsHaveStopped(t *testing.T) {
	shared, now := new(standingQueue), epoch
	addSamples := func(wait, duration time.Duration) {
		for end := now.Add(duration); now.Before(end); now = now.Add(50 * time.Millisecond) {
			if shared.needsSample(now, wait) {
				shared.addSample(now, wait)
			}
		}
	}
	addSamples(30*time.Millisecond, 900*time.Millisecond)
	require.False(t, shared.isShared(now))
	addSamples(30*time.Millisecond, 300*time.Millisecond)
	require.True(t, shared.isShared(now))
	for index := range time.Duration(30) {
		addSamples(0, 50*time.Millisecond) // A write is dropped.
		addSamples(30*time.Millisecond, 2*time.Second+index*50*time.Millisecond)
		require.True(t, shared.isShared(now), "after drop %d", index)
	}
	addSamples(0, 4*time.Second)
	require.False(t, shared.isShared(now))
}

func TestLoopsDoNotCompeteWithEachOther(t *testing.T) {
	for loopCount, expectedDelay := range map[int]time.Duration{1: 10, 4: 15, 16: 50} {
		share, maxDelay := simulateSharedInterface(loopCount, 0)
		assert.InDelta(t, 1, share, 0.02, "%d loops", loopCount)
		assert.Less(t, maxDelay, expectedDelay*time.Millisecond, "%d loops", loopCount)
	}
}

func TestWriteThatNeverLeavesHoldsBackOthersOnlyBriefly(t *testing.T) {
	window, start := &interfaceWindow{standingQueue: new(standingQueue)}, time.Now()
	window.addWrite(queuedWrite{size: minInterfaceWindowSize, time: start})
	window.update(start, 1, func(queuedWrite) bool { return false }, isAlwaysSent)
	require.True(t, window.isFull)
	window.update(start.Add(maxInterfaceWait+1), 1, func(queuedWrite) bool { return false }, isAlwaysSent)
	require.False(t, window.isFull)
}
