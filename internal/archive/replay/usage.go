package replay

import (
	"math/rand/v2"
	"sync"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/status"
	"vaselka/internal/media"
)

// counterRetention is how long reports repeat a counter that has stopped growing. It outlasts the replacement of an archiver.
const counterRetention = time.Minute

// usageMeter counts the media that a node serves. It is safe for concurrent use.
type usageMeter struct {
	mutex    sync.Mutex
	counters map[counterKey]status.ReplayCounter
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
	for key, counter := range s.usage.counters {
		if report.ReplayCounters = append(report.ReplayCounters, counter); time.Since(counter.EndDate) > counterRetention {
			delete(s.usage.counters, key)
		}
	}
}
