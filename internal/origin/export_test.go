package origin

import "time"

// PauseBroadcast blocks a broadcast's loop for duration, so that its encoder's frames wait in the socket.
func (s *Service) PauseBroadcast(channel string, duration time.Duration) error {
	return s.findBroadcast(channel).call(func() error {
		time.Sleep(duration)
		return nil
	})
}

// MarkBroadcastSuspended makes a broadcast's loop treat its writer as suspended. Its encoder stays connected.
func (s *Service) MarkBroadcastSuspended(channel string) error {
	b := s.findBroadcast(channel)
	return b.call(func() error {
		b.isSuspended = true
		return nil
	})
}

// LimitDialsToFitRegion exposes limitDialsToFitRegion.
var LimitDialsToFitRegion = (*Service).limitDialsToFitRegion
