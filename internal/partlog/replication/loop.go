package replication

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/partlog"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// maxStepTaskCount bounds the queued tasks whose messages share their system calls.
const maxStepTaskCount = 64

// loop serializes the tasks of a Service. Waking a thread costs more than most tasks do, so a goroutine that finds the loop idle runs
// its task itself. Otherwise the task is queued for runLoop. See journal/channel-cost.md.
type loop struct {
	tasks chan func()
	// barriers is separate from tasks, so that no backlog of messages delays or drops a barrier.
	barriers *barrierQueue
	// isBatching is partlog.Node.IsBatching at the last tick.
	isBatching atomic.Bool
	// queuedCount counts the queued tasks until they have run. No task may overtake an earlier one of its goroutine.
	queuedCount atomic.Int64

	// mutex is held during a step, which is one or more tasks. It guards the remaining fields.
	mutex     sync.Mutex
	isRunning bool
	// deferred holds the work that the loop gives itself, which must not wait for space in tasks.
	deferred []func()
	// unflushedLinks have been given messages in this step.
	unflushedLinks []*wire.Link
}

func (s *Service) runLoop(ctx context.Context) {
	tickTimer := time.NewTimer(wait.Align(partlog.TickInterval))
	defer tickTimer.Stop()
	idleTicker := time.NewTicker(partlog.HoldDownPeriod)
	defer idleTicker.Stop()
	s.runStep(func() {
		s.isRunning = true
		s.tick()
	})
	defer s.runStep(func() { s.isRunning = false })
	for {
		select {
		case <-ctx.Done():
			return
		case task := <-s.tasks:
			s.runQueuedTasks(task)
		case <-s.barriers.timer.C:
			s.runStep(s.runQueuedBarriers)
		case <-s.hasChanges:
			s.runStep(s.observeChanges)
		case <-tickTimer.C:
			tickTimer.Reset(wait.Align(partlog.TickInterval - wait.AlignmentInterval + time.Millisecond))
			s.runStep(s.tick)
		case <-idleTicker.C:
			s.runStep(s.closeIdleLinks)
		}
	}
}

func (s *Service) runStep(task func()) {
	s.mutex.Lock()
	s.runTask(task)
	s.endStep()
}

// runQueuedTasks runs first, and the tasks behind it.
func (s *Service) runQueuedTasks(first func()) {
	s.mutex.Lock()
	s.runTask(first)
	count := min(len(s.tasks), maxStepTaskCount-1)
	for range count {
		s.runTask(<-s.tasks)
	}
	s.queuedCount.Add(-int64(1 + count))
	s.endStep()
}

func (s *Service) runTask(task func()) {
	task()
	for index := 0; index < len(s.deferred); index++ {
		s.deferred[index]()
	}
	s.deferred = slices.Delete(s.deferred, 0, len(s.deferred))
}

// endStep releases the mutex, and then writes the step's messages with one system call per link.
func (s *Service) endStep() {
	var buffer [16]*wire.Link
	links := append(buffer[:0], s.unflushedLinks...)
	s.unflushedLinks = slices.Delete(s.unflushedLinks, 0, len(links))
	s.mutex.Unlock()
	for _, link := range links {
		link.Flush()
	}
}

// runIfIdle reports whether it has run task on the caller's goroutine.
func (s *Service) runIfIdle(task func()) bool {
	if s.queuedCount.Load() > 0 || !s.mutex.TryLock() {
		return false
	}
	isRunning := s.isRunning
	if isRunning {
		s.runTask(task)
	}
	s.endStep()
	return isRunning
}

// run is post for a caller that holds no lock which the Sink or a barrier's reply takes.
func (s *Service) run(task func()) {
	if !s.runIfIdle(task) {
		s.post(task)
	}
}

// post queues task for the loop, unless the service has stopped. The loop itself must not call it.
func (s *Service) post(task func()) {
	s.queuedCount.Add(1)
	select {
	case s.tasks <- task:
	case <-s.stopped:
	}
}

// callInLoop runs start in the loop, and waits for the one result that start or a later task delivers.
func callInLoop[T any](ctx context.Context, s *Service, start func(deliver func(T))) (result T, err error) {
	results := make(chan T, 1)
	s.post(func() { start(func(result T) { results <- result }) })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	case <-s.stopped:
		return result, ErrStopped
	}
}
