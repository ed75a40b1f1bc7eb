package origin

import "time"

// PauseBroadcast blocks a broadcast's loop for duration, so that its encoder's frames wait in the socket.
func (s *Service) PauseBroadcast(channel string, duration time.Duration) error {
	return s.findBroadcast(channel).call(func() error {
		time.Sleep(duration)
		return nil
	})
}
