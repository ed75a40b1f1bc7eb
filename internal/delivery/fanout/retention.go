package fanout

import (
	"time"

	"vaselka/internal/media"
)

var retentionTicks = media.DurationToTicks(media.Retention)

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

// arrivalHistory starts with the newest arrival that is media.Retention old, or with the subscription's first.
type arrivalHistory []arrival

func (h *arrivalHistory) record(now time.Duration, position media.Position) {
	*h = append(*h, arrival{now, position})
	for len(*h) > 1 && now-(*h)[1].at >= media.Retention {
		*h = (*h)[1:]
	}
}

// lastExpired returns the newest position that elapsed time does not require the window to keep.
func (h *arrivalHistory) lastExpired() media.Position {
	if len(*h) == 0 {
		return media.Position{}
	}
	return (*h)[0].position
}
