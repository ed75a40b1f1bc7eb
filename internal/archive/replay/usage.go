package replay

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/status"
	"vaselka/internal/media"
	"vaselka/internal/transport/wait"
)

const (
	// counterCheckInterval is the time without growth after which a node looks for a counter in the store, and that between two looks.
	// Its reports repeat the counter until the store has it.
	counterCheckInterval = time.Minute
	// collectionDelay exceeds the period of reports plus that at which an archive.ReplayCollector reads them.
	collectionDelay = 3 * time.Second
	// maxCounterCount bounds the reports while no archiver runs. Beyond it, a counter that has stopped growing is dropped.
	maxCounterCount = 1 << 14
)

// usageMeter counts the media that a node serves. It is safe for concurrent use.
type usageMeter struct {
	mutex    sync.Mutex
	counters map[counterKey]status.ReplayCounter
	// checkedAt is the start of the last removeStoredCounters.
	checkedAt time.Time
}

type counterKey struct {
	channelID uint64
	hour      int64
}

// addSegment counts sentSize of a segment's totalSize bytes.
func (m *usageMeter) addSegment(channelID uint64, segment *archive.Segment, sentSize, totalSize int, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now = now.UTC().Truncate(time.Second)
	key := counterKey{channelID, now.Truncate(time.Hour).Unix()}
	counter, isKnown := m.counters[key]
	if !isKnown {
		counter = status.ReplayCounter{ID: rand.Uint64(), ChannelID: channelID, StartDate: now}
	}
	counter.EndDate = now.Add(time.Second)
	counter.Seconds += media.TicksToDuration(segment.Duration).Seconds() * float64(sentSize) / float64(max(totalSize, 1))
	if m.counters == nil {
		m.counters = map[counterKey]status.ReplayCounter{}
	}
	m.counters[key] = counter
}

// FillReport implements status.Source.
func (s *Service) FillReport(report *status.Report) {
	s.usage.mutex.Lock()
	defer s.usage.mutex.Unlock()
	idle := map[counterKey]status.ReplayCounter{}
	isCheckDue := time.Since(s.usage.checkedAt) >= counterCheckInterval
	for key, counter := range s.usage.counters {
		if report.ReplayCounters = append(report.ReplayCounters, counter); time.Since(counter.EndDate) <= counterCheckInterval {
			continue
		} else if len(s.usage.counters) > maxCounterCount {
			delete(s.usage.counters, key)
		} else if isCheckDue {
			idle[key] = counter
		}
	}
	if len(idle) > 0 {
		s.usage.checkedAt = time.Now()
		go s.removeStoredCounters(idle)
	}
}

// WaitForUsageCollection returns once the control nodes and archivers have had time to collect the counters that the store may lack, or
// ctx ends. It follows the last response. An old counter needs that time too, because control nodes collect only from draining edges.
func (s *Service) WaitForUsageCollection(ctx context.Context) {
	s.usage.mutex.Lock()
	hasCounters := len(s.usage.counters) > 0
	s.usage.mutex.Unlock()
	if hasCounters {
		wait.Sleep(ctx, collectionDelay)
	}
}

// removeStoredCounters forgets those of counters that the store has, unless they have grown meanwhile.
func (s *Service) removeStoredCounters(counters map[counterKey]status.ReplayCounter) {
	ctx, cancel := context.WithTimeout(context.Background(), counterCheckInterval)
	defer cancel()
	for key, counter := range counters {
		if isStored, _ := s.archive.HasReplayCounter(ctx, counter); isStored { // After an error, the next check reads it again.
			s.usage.mutex.Lock()
			if s.usage.counters[key] == counter {
				delete(s.usage.counters, key)
			}
			s.usage.mutex.Unlock()
		} else if ctx.Err() != nil {
			return
		}
	}
}
