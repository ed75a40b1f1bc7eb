package fanout

import (
	"time"

	"vaselka/internal/media"
)

// holeTimeout is how long a writer waits for a record that playlists should list. It finds its history in one round trip,
// so the record's holders have then lost it or do not answer, and one that has failed for good never says so.
const holeTimeout = time.Second

// SelectListedRecords is media.SelectListedRecords for playlists that list nothing before start.
func (w Window) SelectListedRecords(start media.Position) (listed []*media.Record, isComplete bool) {
	index, _ := w.Search(start)
	listed, isComplete = media.SelectListedRecords(w[index:])
	return listed, isComplete || len(listed) > 0 && listed[0].Position == start
}

// measureHole runs at the root once per barrierInterval. It counts these calls, so a pause of the root adds nothing.
func (c *channel) measureHole() {
	listed, isComplete := media.SelectListedRecords(c.window)
	if c.holeEnd = (media.Position{}); isComplete {
		c.holeAge = 0
	} else if c.holeAge += barrierInterval; c.holeAge > holeTimeout && len(listed) > 0 {
		c.holeEnd = listed[0].Position
	}
}

// satisfyCheckpoint reports whether the window can render the playlist of the checkpoint's position, or of a later one. It
// moves listingStart past a hole that the writer has too. Being past the position is not enough: after etcd is
// restored, a window from before the restore is past every new position.
func (c *channel) satisfyCheckpoint(passed checkpoint) bool {
	if c.window.FindRecord(passed.position) == nil {
		return false
	}
	_, isComplete := c.window.SelectListedRecords(c.listingStart)
	if !isComplete && c.listingStart.IsBefore(passed.holeEnd) {
		if _, isComplete = c.window.SelectListedRecords(passed.holeEnd); isComplete {
			c.listingStart = passed.holeEnd
		}
	}
	return isComplete
}
