package replication

import (
	"sync"
	"time"

	"vaselka/internal/partlog"
)

// writerQueue holds the appends and the other changes of Writers, in order. Their backlogs bound it. A change that took the loop's own
// queue could be overtaken by a later append.
type writerQueue struct {
	mutex   sync.Mutex
	pending []func()
	// The remaining fields belong to the loop.
	spare     []func()
	batchedAt time.Duration
}

func (q *writerQueue) addTask(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending = append(q.pending, task)
}

// runTasks runs in the loop.
func (q *writerQueue) runTasks() {
	q.mutex.Lock()
	taken := q.pending
	q.pending = q.spare[:0]
	q.mutex.Unlock()
	for _, task := range taken {
		task()
	}
	clear(taken)
	q.spare = taken
}

// queueAppend lets a record wait for runDeferredAppends, or for one that cannot wait. It then shares its messages' system calls and
// its syncs with other records.
func (s *Service) queueAppend(appendRecord func(), canDefer bool) {
	if s.writerTasks.addTask(appendRecord); !canDefer {
		s.run(s.writerTasks.runTasks)
	}
}

// runDeferredAppends is called at each tick.
func (s *Service) runDeferredAppends() {
	q, now := &s.writerTasks, s.clock.readUptime()
	s.isBatching.Store(s.node.IsBatching())
	if !s.node.IsBatching() || now-q.batchedAt >= partlog.BatchInterval-partlog.TickInterval/2 {
		q.batchedAt = now
		q.runTasks()
	}
}

// queueWriterChange runs change after the earlier appends, and before the later ones.
func (s *Service) queueWriterChange(change func()) {
	s.writerTasks.addTask(change)
	s.post(s.writerTasks.runTasks)
}
