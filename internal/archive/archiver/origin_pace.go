package archiver

import (
	"time"

	"vaselka/internal/media"
)

const (
	// catchUpSpeed and busyCatchUpSpeed are the rates at which archivers may collect an origin's spool, with and without spare CPU time at
	// the origin. They are multiples of the rate at which its channels fill it, so they suit any size of origin.
	catchUpSpeed, busyCatchUpSpeed = 4, 1
	// minPacedChannelCount is the number of channels whose rate an origin with fewer allows.
	minPacedChannelCount = 25
)

// ObserveQueueDelay takes partlog.Node.GetQueueDelay.
func (s *OriginSpool) ObserveQueueDelay(delay time.Duration) { s.isBusy.Store(delay > 0) }

// paceFetch accounts for one collected chunk, and returns the time that its archiver must wait before the next. All archivers
// share the rate. A draining origin has no live channels to protect, and little time. See journal/archive-catch-up.md.
func (s *OriginSpool) paceFetch() (delay time.Duration) {
	if s.IsDraining() {
		return 0
	}
	speed, now := catchUpSpeed, time.Now()
	if s.isBusy.Load() {
		speed = busyCatchUpSpeed
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	channelCount := max(len(s.channels), len(s.queues), minPacedChannelCount)
	delay = max(s.nextFetchAt.Sub(now), 0) + media.TicksToDuration(chunkTicks)/time.Duration(speed*channelCount)
	s.nextFetchAt = now.Add(delay)
	return delay
}
