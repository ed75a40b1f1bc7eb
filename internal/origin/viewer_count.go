package origin

// GetViewerCount returns the number of viewers that the edges last reported for a channel that this origin writes.
func (s *Service) GetViewerCount(channel string) int {
	if b := s.findBroadcast(channel); b != nil {
		return b.audience.getWatched().ViewerCount
	}
	return 0
}
