package replication

import (
	"sync"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

type pendingAppend struct {
	log    *partlog.Writer
	record *media.Record
}

// appendQueue holds the records that Writers have appended, in order. Their backlogs bound it.
type appendQueue struct {
	mutex   sync.Mutex
	pending []pendingAppend
	// spare belongs to the loop.
	spare []pendingAppend
}

// queueAppend lets a record that no viewer waits for wait for the next tick, or for one that is watched. It then shares its
// messages' system calls and its syncs with other records.
func (s *Service) queueAppend(added pendingAppend, isWatched bool) {
	s.appends.mutex.Lock()
	s.appends.pending = append(s.appends.pending, added)
	s.appends.mutex.Unlock()
	if isWatched {
		s.run(s.runAppends)
	}
}

func (s *Service) runAppends() {
	q := &s.appends
	q.mutex.Lock()
	taken := q.pending
	q.pending = q.spare[:0]
	q.mutex.Unlock()
	for _, next := range taken {
		next.log.Append(next.record)
	}
	clear(taken)
	q.spare = taken
}
