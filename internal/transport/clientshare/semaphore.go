package clientshare

import (
	"context"
	"sync"
)

// Semaphore is a counting semaphore whose waiters are in a bounded Queue. It is safe for concurrent use.
type Semaphore struct {
	mutex                      sync.Mutex
	freeCount, maxWaitingCount int
	// Each waiter receives one value, which says whether it has acquired a unit.
	waiters Queue[chan bool]
}

// NewSemaphore returns a semaphore of unitCount units, for which up to maxWaitingCount calls wait.
func NewSemaphore(unitCount, maxWaitingCount int) *Semaphore {
	return &Semaphore{freeCount: unitCount, maxWaitingCount: maxWaitingCount}
}

// Acquire reports whether it has taken a unit. It fails when ctx ends, or when it is the last in a queue that overflows.
func (s *Semaphore) Acquire(ctx context.Context, client Client) bool {
	result := make(chan bool, 1)
	s.mutex.Lock()
	s.waiters.Push(client, result)
	if s.admitWaiters(); s.waiters.Len() > s.maxWaitingCount {
		s.waiters.PopLast() <- false
	}
	s.mutex.Unlock()
	defer context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.waiters.DeleteFunc(func(waiter chan bool) bool {
			if waiter == result {
				waiter <- false
			}
			return waiter == result
		})
	})()
	return <-result
}

// Release returns a unit.
func (s *Semaphore) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeCount++
	s.admitWaiters()
}

func (s *Semaphore) admitWaiters() {
	for ; s.freeCount > 0 && s.waiters.Len() > 0; s.freeCount-- {
		s.waiters.PopFirst() <- true
	}
}
