package loadgen

import (
	"fmt"

	"vaselka/internal/lab/experiment/report"
)

// Swipes counts what the viewers' feeds have cost: each prefetch, and each swipe until its first picture.
type Swipes struct {
	Count int64 `json:"count"`
	// PrefetchCount is the number of channels that have been next in a feed. It exceeds Count, because every viewer leaves
	// one of them unwatched.
	PrefetchCount int64 `json:"prefetch_count"`
	// HandshakeCount counts a connection at its first request.
	HandshakeCount       int64 `json:"handshake_count"`
	RequestCount         int64 `json:"request_count"`
	PrefetchRequestCount int64 `json:"prefetch_request_count"`
	PrefetchBytes        int64 `json:"prefetch_bytes"`
	// StartupTimes has the seconds from each swipe to its first picture, if the viewer stayed until then.
	StartupTimes report.Histogram `json:"startup_times,omitempty"`
}

func (s *Swipes) addRequest(d *download) {
	if s.RequestCount++; d.request.IsPrefetch {
		s.PrefetchRequestCount++
	}
	if !d.connection.isUsed {
		s.HandshakeCount++
	}
}

// AddSession counts a session that began with a swipe.
func (s *Swipes) AddSession(session report.ViewerResult) {
	if s.Count++; session.NeverStartedCount == 0 {
		s.getStartupTimes().Add(session.StartupTime)
	}
}

func (s *Swipes) merge(other *Swipes) {
	s.Count += other.Count
	s.PrefetchCount += other.PrefetchCount
	s.HandshakeCount += other.HandshakeCount
	s.RequestCount += other.RequestCount
	s.PrefetchRequestCount += other.PrefetchRequestCount
	s.PrefetchBytes += other.PrefetchBytes
	if len(other.StartupTimes) > 0 {
		s.getStartupTimes().Merge(other.StartupTimes, 1)
	}
}

func (s *Swipes) getStartupTimes() report.Histogram {
	if s.StartupTimes == nil {
		s.StartupTimes = report.Histogram{}
	}
	return s.StartupTimes
}

// String requires a Count above 0. It omits the traffic of browsers, which is unknown.
func (s Swipes) String() string {
	count, startupTimes := float64(s.Count), s.StartupTimes.Quantiles(0.5, 0.95)
	text := fmt.Sprintf("%d; picture after p50 %.2f s, p95 %.2f s", s.Count, startupTimes[0], startupTimes[1])
	if s.RequestCount > 0 {
		text += fmt.Sprintf("; %d prefetches; per swipe %.2f handshakes, %.1f requests and %.1f kB of prefetch",
			s.PrefetchCount, float64(s.HandshakeCount)/count, float64(s.RequestCount)/count, float64(s.PrefetchBytes)/1000/count)
	}
	return text
}
