package eventloop

import (
	"container/heap"
	"time"
)

// Timer calls a function on its loop. It fires up to 1 ms late on an idle loop, and never early.
type Timer struct {
	loop     *Loop
	callback func()
	deadline time.Time
	// heapIndex is -1 while the timer is stopped.
	heapIndex int
}

// NewTimer returns a stopped timer.
func (l *Loop) NewTimer(callback func()) *Timer {
	return &Timer{loop: l, callback: callback, heapIndex: -1}
}

// Reset makes the timer fire once at deadline, in place of any earlier setting. It does not allocate.
func (t *Timer) Reset(deadline time.Time) {
	t.deadline = deadline
	if t.heapIndex < 0 {
		heap.Push(&t.loop.timers, t)
	} else {
		heap.Fix(&t.loop.timers, t.heapIndex)
	}
}

// Stop cancels the timer if it is set.
func (t *Timer) Stop() {
	if t.heapIndex >= 0 {
		heap.Remove(&t.loop.timers, t.heapIndex)
	}
}

func (l *Loop) runTimers() {
	// The count keeps a timer that resets itself to the past from starving the connections.
	for count := len(l.timers); count > 0 && len(l.timers) > 0 && !l.timers[0].deadline.After(l.now); count-- {
		heap.Pop(&l.timers).(*Timer).callback()
	}
}

type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(a, b int) bool { return h[a].deadline.Before(h[b].deadline) }

func (h timerHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *timerHeap) Push(item any) {
	timer := item.(*Timer)
	timer.heapIndex = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	timer.heapIndex = -1
	return timer
}
