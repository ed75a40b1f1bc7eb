package replication

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/partlog"
)

func TestQueuedBarriersAreMergedByChannelAndOrderedByAudience(t *testing.T) {
	queue, repliedIndexes, droppedCount := newBarrierQueue(), []int{}, 0
	channels := []string{"small", "large", "medium"}
	for index := range maxQueuedReplyCount + 2 {
		droppedCount += queue.add(channels, nil, func(string, partlog.Confirmation) { repliedIndexes = append(repliedIndexes, index) }, 0)
	}
	queue.add(channels, []int{1, 100, 10}, nil, 0)
	<-queue.timer.C
	taken := queue.takeAll()
	require.Len(t, taken, len(channels))
	require.Equal(t, []string{"large", "medium", "small"}, []string{taken[0].channel, taken[1].channel, taken[2].channel})
	require.Equal(t, 2*len(channels), droppedCount)
	for _, reply := range taken[0].replies {
		reply("large", partlog.Confirmation{})
	}
	require.Len(t, repliedIndexes, maxQueuedReplyCount)
	require.Equal(t, 2, repliedIndexes[0], "the oldest requests are dropped")
	require.Empty(t, queue.takeAll())
}

func TestBarrierQueueBoundsItsChannels(t *testing.T) {
	queue, channels := newBarrierQueue(), make([]string, maxQueuedChannelCount+3)
	for index := range channels {
		channels[index] = fmt.Sprint(index)
	}
	require.Equal(t, 3, queue.add(channels, nil, func(string, partlog.Confirmation) {}, 0))
	require.Len(t, queue.takeAll(), maxQueuedChannelCount)
}
