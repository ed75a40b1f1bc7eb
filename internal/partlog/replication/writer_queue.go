package replication

import "sync"

// writerQueue holds the appends and the other changes of Writers, in order. Their backlogs bound it. A change that took the loop's own
// queue could be overtaken by a later append.
type writerQueue struct {
	mutex   sync.Mutex
	pending []func()
	// spare belongs to the loop.
	spare []func()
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

// queueAppend lets a record that no viewer waits for wait for the next tick, or for one that is watched. It then shares its
// messages' system calls and its syncs with other records.
func (s *Service) queueAppend(appendRecord func(), isWatched bool) {
	if s.writerTasks.addTask(appendRecord); isWatched {
		s.run(s.writerTasks.runTasks)
	}
}

// queueWriterChange runs change after the earlier appends, and before the later ones.
func (s *Service) queueWriterChange(change func()) {
	s.writerTasks.addTask(change)
	s.post(s.writerTasks.runTasks)
}
