package fanout

import (
	"container/heap"
	"time"
)

// timerHeap holds the channels that have work before the next periodic barrier, earliest first. An event therefore
// costs the same however many channels a node has.
type timerHeap []*channel

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].timerAt < h[j].timerAt }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timerIndex, h[j].timerIndex = i, j
}

func (h *timerHeap) Push(added any) {
	added.(*channel).timerIndex = len(*h)
	*h = append(*h, added.(*channel))
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex], removed.timerAt = nil, 0
	*h = (*h)[:lastIndex]
	return removed
}

// setTimer makes advance visit the channel at the given time or earlier.
func (t *tree) setTimer(state *channel, at time.Duration) {
	switch {
	case at >= t.schedule.nextPeriodicAt:
	case state.timerAt == 0:
		state.timerAt = at
		heap.Push(&t.timers, state)
	case at < state.timerAt:
		state.timerAt = at
		heap.Fix(&t.timers, state.timerIndex)
	}
}

// nextWake returns the time at which advance must be called.
func (t *tree) nextWake() time.Duration {
	wakeAt := t.schedule.nextPeriodicAt
	if len(t.timers) > 0 {
		wakeAt = t.timers[0].timerAt
	}
	if len(t.unansweredParents) > 0 {
		wakeAt = min(wakeAt, t.schedule.getIsolationTime())
	}
	if len(t.unsentAnswers) > 0 {
		wakeAt = min(wakeAt, t.schedule.nextFlushAt)
	}
	return wakeAt
}

func (t *tree) takeDueChannels(now time.Duration) (due []*channel) {
	for len(t.timers) > 0 && t.timers[0].timerAt <= now {
		due = append(due, heap.Pop(&t.timers).(*channel))
	}
	return due
}
