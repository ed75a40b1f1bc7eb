package fanout

import (
	"time"

	"vaselka/internal/media"
)

var retentionTicks = media.DurationToTicks(media.Retention)

// maxListingDelay covers the time from a record's arrival until a barrier lets an edge list it.
const maxListingDelay = time.Second

// trim drops the whole segments that are older than media.Retention in media time, and that end by lastExpired. So a
// stalled channel keeps its window, and a burst of media does not shorten the life of a listed name.
func (w Window) trim(lastExpired media.Position) Window {
	var duration int64
	for index := len(w) - 1; index > 0; index-- {
		duration += w[index].Duration
		if duration >= retentionTicks && w[index].Part == 0 && !lastExpired.IsBefore(w[index-1].Position) {
			clear(w[:index]) // The backing array would otherwise keep these payloads alive.
			return w[index:]
		}
	}
	return w
}

// arrival is the last position of a window at some time.
type arrival struct {
	at       time.Duration
	position media.Position
}

// arrivalHistory starts with the newest arrival that is media.Retention old, or with the window's first.
type arrivalHistory []arrival

func (t *tree) recordArrival(now time.Duration, state *channel) {
	if len(state.arrivals) == 0 && !t.isRoot() {
		// Only the parent knows the age of the records that a subscription starts with, so they count as new.
		state.arrivals = arrivalHistory{{}}
	}
	state.arrivals = append(state.arrivals, arrival{now, state.window.Last().Position})
	for len(state.arrivals) > 1 && now-state.arrivals[1].at >= media.Retention+maxListingDelay {
		state.arrivals = state.arrivals[1:]
	}
}

// lastExpired returns the newest position that elapsed time does not require the window to keep.
func (h arrivalHistory) lastExpired() media.Position {
	if len(h) == 0 {
		return media.Position{}
	}
	return h[0].position
}
