package shaper

import (
	"math"
	"time"
)

// Never is the time of an event that is not scheduled.
const Never = time.Duration(math.MaxInt64)

// Scheduler runs timers in order of time. Its owner supplies the clock, which may be virtual. The zero value is
// ready for use, at time 0.
type Scheduler struct {
	now time.Duration
	// heap is 4-ary and holds each key inline, so that a comparison does not touch a Timer's cache line.
	heap []heapEntry
}

type heapEntry struct {
	time  time.Duration
	timer *Timer
}

const heapArity = 4

// Timer calls a function at the time that was set last. It must not be copied while it is set.
type Timer struct {
	scheduler *Scheduler
	callback  func()
	// position is the index in the heap plus one, or 0 if the timer is not set.
	position int
}

// NewTimer returns a timer that is not set.
func (s *Scheduler) NewTimer(callback func()) Timer { return Timer{scheduler: s, callback: callback} }

// RunAt calls callback once at dueTime.
func (s *Scheduler) RunAt(dueTime time.Duration, callback func()) {
	timer := s.NewTimer(callback)
	timer.Set(dueTime)
}

// Now returns the time of the running callback, or else the argument of the last RunUntil.
func (s *Scheduler) Now() time.Duration { return s.now }

// NextTime returns the time of the earliest timer, or Never.
func (s *Scheduler) NextTime() time.Duration {
	if len(s.heap) == 0 {
		return Never
	}
	return s.heap[0].time
}

// RunUntil runs every timer that is due by now. Each callback sees its own due time, so a late call delays the
// callbacks' external effects but does not change the model.
func (s *Scheduler) RunUntil(now time.Duration) {
	for len(s.heap) > 0 && s.heap[0].time <= now {
		timer := s.heap[0].timer
		s.now = s.heap[0].time
		// Most callbacks set their timer again, so it stays at the root under a key that nothing can precede.
		s.heap[0].time = math.MinInt64
		timer.callback()
		if len(s.heap) > 0 && s.heap[0].time == math.MinInt64 {
			timer.Set(Never)
		}
	}
	s.now = max(s.now, now)
}

// Set schedules the timer for dueTime, or for the present if that has passed. Never cancels it.
func (t *Timer) Set(dueTime time.Duration) {
	s := t.scheduler
	switch {
	case dueTime != Never && t.position == 0:
		s.heap = append(s.heap, heapEntry{})
		s.insertAt(len(s.heap)-1, heapEntry{max(dueTime, s.now), t})
	case dueTime != Never:
		s.insertAt(t.position-1, heapEntry{max(dueTime, s.now), t})
	case t.position != 0:
		index, lastIndex := t.position-1, len(s.heap)-1
		last := s.heap[lastIndex]
		s.heap[lastIndex], t.position = heapEntry{}, 0
		s.heap = s.heap[:lastIndex]
		if index != lastIndex {
			s.insertAt(index, last)
		}
	}
}

// insertAt overwrites the entry at index and restores the heap order.
func (s *Scheduler) insertAt(index int, entry heapEntry) {
	heap := s.heap
	for index > 0 && entry.time < heap[(index-1)/heapArity].time {
		heap[index] = heap[(index-1)/heapArity]
		heap[index].timer.position = index + 1
		index = (index - 1) / heapArity
	}
	for firstChild := index*heapArity + 1; firstChild < len(heap); firstChild = index*heapArity + 1 {
		earliest := firstChild
		for child := firstChild + 1; child < min(firstChild+heapArity, len(heap)); child++ {
			if heap[child].time < heap[earliest].time {
				earliest = child
			}
		}
		if heap[earliest].time >= entry.time {
			break
		}
		heap[index] = heap[earliest]
		heap[index].timer.position = index + 1
		index = earliest
	}
	heap[index] = entry
	entry.timer.position = index + 1
}
