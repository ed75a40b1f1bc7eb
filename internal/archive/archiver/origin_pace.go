package archiver

import (
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

const (
	// These are the rates at which archivers may collect an origin's spool: while it has spare CPU time, while it has none, and while its
	// queues delay live channels. They are multiples of the rate at which its channels fill the spool, so they suit any size of origin.
	catchUpSpeed, busyCatchUpSpeed, saturatedCatchUpSpeed = 4.0, 1.0, 0.25
	// minBytesPerSecond stands for that rate at an origin with few channels, where a chunk counts as at least minPacedSize.
	minBytesPerSecond, minPacedSize = 10_000_000, 1_200_000
)

// ObserveQueueDelay takes partlog.Node.GetQueueDelay.
func (s *OriginSpool) ObserveQueueDelay(delay time.Duration) { s.queueDelay.Store(int64(delay)) }

func selectCatchUpSpeed(queueDelay time.Duration) float64 {
	switch {
	case queueDelay == 0:
		return catchUpSpeed
	case queueDelay < partlog.SaturatedDelay:
		return busyCatchUpSpeed
	}
	return saturatedCatchUpSpeed
}

// paceFetch accounts for a collected chunk of size bytes, and returns the time that its archiver must wait before the next. All archivers
// share the rate. A draining origin has no live channels to protect, and little time. Chunks that depend on one disk or zone
// must not wait either. See journal/archive-catch-up.md.
func (s *OriginSpool) paceFetch(size int) (delay time.Duration) {
	if s.IsDraining() || s.lacksRedundancy() {
		return 0
	}
	speed, now := selectCatchUpSpeed(time.Duration(s.queueDelay.Load())), time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	channelCount := max(len(s.channels), len(s.queues), 1)
	interval := min(media.TicksToDuration(chunkTicks)/time.Duration(channelCount), time.Duration(max(size, minPacedSize))*time.Second/minBytesPerSecond)
	delay = max(s.nextFetchAt.Sub(now), 0) + time.Duration(float64(interval)/speed)
	s.nextFetchAt = now.Add(delay)
	return delay
}
