package replication_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

// measureCommitDelays writes channelCount channels on one origin for 8 s, each with its own phase. It returns the longest delay from
// an append to its commit in the first 4 s, and in the last 2 s.
func measureCommitDelays(t *testing.T, channelCount, viewerCount int) (earlyDelay, lateDelay time.Duration) {
	c := startClusterInMemory(t, 3)
	var tasks sync.WaitGroup
	delays := make([][]time.Duration, channelCount)
	for index := range channelCount {
		name := fmt.Sprint("channel-", index)
		writer := c.acquire(0, name)
		tasks.Go(func() {
			position, startTime := getFirstPosition(writer), time.Now()
			for partIndex := range 40 {
				// The further millisecond moves each channel through every phase of a batch.
				time.Sleep(time.Until(startTime.Add(time.Duration(partIndex)*(media.PartTarget+time.Millisecond) + time.Duration(5*index)*time.Millisecond)))
				for _, node := range c.origins {
					node.ObserveViewerCounts([]string{name}, []int{viewerCount})
				}
				appendTime := time.Now()
				position = commitRecords(t, writer, position, 1)[0].NextPosition()
				delays[index] = append(delays[index], time.Since(appendTime))
			}
		})
	}
	tasks.Wait()
	for _, channelDelays := range delays {
		earlyDelay, lateDelay = max(earlyDelay, slices.Max(channelDelays[1:20])), max(lateDelay, slices.Max(channelDelays[30:]))
	}
	return earlyDelay, lateDelay
}

func TestOnlySmallChannelsOfABusyOriginWaitForABatch(t *testing.T) {
	const roundTripLimit = time.Millisecond
	for name, test := range map[string]struct {
		channelCount, viewerCount int
		minDelay, maxDelay        time.Duration
	}{
		"many small channels": {8, 10, partlog.TickInterval + roundTripLimit, partlog.BatchInterval + roundTripLimit},
		"many large channels": {8, 1000, 0, roundTripLimit},
		"few small channels":  {3, 10, 0, roundTripLimit},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				earlyDelay, lateDelay := measureCommitDelays(t, test.channelCount, test.viewerCount)
				require.LessOrEqual(t, earlyDelay, roundTripLimit, "a new writer")
				require.GreaterOrEqual(t, lateDelay, test.minDelay)
				require.LessOrEqual(t, lateDelay, test.maxDelay)
			})
		})
	}
}
