package archive

import "time"

// A writer lists gaps while its host's uplink stalls, and then publishes the backlog with its true dates. The recording has those
// dates twice. See journal/bugs/media-601-clip-in-a-stall-starts-gray.md.

// GetReachedDate returns the date before which the recording gets no further frame. The host may be late rather than absent, so the
// gaps after the newest frame count only once the broadcast has ended.
func (r *Recording) GetReachedDate() time.Time {
	if r.IsEnded || r.partEndDate.IsZero() {
		return r.EndDate
	}
	return r.partEndDate
}
