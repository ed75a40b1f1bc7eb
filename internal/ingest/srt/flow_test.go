package srt

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateUplink sends 100 packets a second for a minute through a drop-tail queue of 200, from which one leaves each
// serviceInterval. It returns the greatest age of a packet, and the number of seconds of the stream that lost none.
func simulateUplink(serviceInterval time.Duration) (maxAge time.Duration, completeCount int) {
	const packetInterval, queueSize = 10 * time.Millisecond, 200
	var flow flowControl
	var queue []int
	var countsBySecond [60]int
	sentCount, endSequence := 0, 0
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += time.Millisecond {
		now := time.Unix(0, 0).Add(elapsed)
		for ; sentCount <= int(elapsed/packetInterval) && sentCount < endSequence+flow.calculateCredit(0, now); sentCount++ {
			queue = append(queue, sentCount)[:min(len(queue)+1, queueSize)]
		}
		if len(queue) > 0 && elapsed%serviceInterval == 0 {
			sendTime := time.Duration(queue[0]) * packetInterval
			flow.observePacket(uint32(sendTime.Microseconds()), now)
			if queue[0] > endSequence {
				flow.observeLoss(now)
			}
			if countsBySecond[sendTime/time.Second]++; countsBySecond[sendTime/time.Second] == 100 {
				completeCount++
			}
			maxAge, endSequence, queue = max(maxAge, elapsed-sendTime), queue[0]+1, queue[1:]
		}
	}
	return maxAge, completeCount
}

func TestFlowControlDelaysNothingOnAFastUplink(t *testing.T) {
	maxAge, completeCount := simulateUplink(5 * time.Millisecond)
	require.Zero(t, maxAge)
	require.Equal(t, 60, completeCount)
}

// An unlimited sender completes only the 8 seconds before the queue is full.
func TestFlowControlKeepsMostSecondsCompleteOnASlowUplink(t *testing.T) {
	maxAge, completeCount := simulateUplink(13 * time.Millisecond)
	require.Less(t, maxAge, 6*time.Second)
	require.Greater(t, completeCount, 35)
}
