package fanout

import (
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

// MaxShedRetention is the time after its listing for which a record stays while a far link still carries a shed rung of it.
const MaxShedRetention = 2 * time.Minute

var retentionTicks = media.DurationToTicks(media.Retention)

// calculateRetentionTicks exceeds media.Retention for long segments. HLS requires a segment's duration plus that of the longest
// playlist, which can exceed media.ListedDuration by its oldest segment and by the one in progress.
func (w Window) calculateRetentionTicks() int64 {
	var segmentTicks, maxSegmentTicks int64
	for index, record := range w {
		if index > 0 && record.Sequence != w[index-1].Sequence {
			segmentTicks, maxSegmentTicks = 0, max(maxSegmentTicks, segmentTicks)
		}
		segmentTicks += record.Duration
	}
	return max(retentionTicks, media.DurationToTicks(media.ListedDuration)+3*maxSegmentTicks)
}

// trim drops the whole segments that are older than their retention in media time, and whose successor starts by
// lastExpired: a segment that ends early is first listed with that record. So a stalled channel keeps its window, and a
// burst of media does not shorten the life of a listed name.
func (w Window) trim(lastExpired media.Position) Window {
	// Most calls end here, without the cache misses of a pass over all records.
	for index := 1; index < len(w) && w[index-1].Sequence == w[0].Sequence; index++ {
		if lastExpired.IsBefore(w[index].Position) {
			return w
		}
	}
	var duration int64
	keptTicks := w.calculateRetentionTicks()
	for index := len(w) - 1; index > 0; index-- {
		duration += w[index].Duration
		if duration >= keptTicks && w[index].Part == 0 && !lastExpired.IsBefore(w[index].Position) {
			clear(w[:index]) // The backing array would otherwise keep these payloads alive.
			return w[index:]
		}
	}
	return w
}

// listing is a time by which every record up to position had been listed, or never will be.
type listing struct {
	at       time.Duration
	position media.Position
}

// listingHistory starts with the newest listing that is media.Retention old, or with the window's first.
type listingHistory []listing

// recordListing starts the retention of records. An edge lists its whole window while it is confirmed. Otherwise, as
// at a parent, which cannot know when its edges are, a record may still be listed for the first time until newer ones
// have displaced it from the playlist.
func (t *tree) recordListing(now time.Duration, state *channel) {
	if len(state.listings) == 0 {
		// The age of the records that a window starts with is unknown, so they count as new.
		state.listings = listingHistory{{}}
	}
	settled := state.window
	if t.self.Role != topology.RoleEdge || now-state.confirmedAt > staleAfter {
		settled = settled[:len(settled)-state.listed.load(settled).count]
	}
	if last := settled.Last(); last != nil && state.listings[len(state.listings)-1].position.IsBefore(last.Position) {
		state.listings = append(state.listings, listing{now, last.Position})
	}
	for len(state.listings) > 1 && now-state.listings[1].at >= media.Retention+media.MaxListingDelay {
		if state.hasQueuedShedPayload(state.listings[1].position) {
			state.retainedUntil = now + media.MaxListingDelay // An edge's workers read the payload from a later view.
		}
		if now < state.retainedUntil && now-state.listings[1].at < MaxShedRetention {
			return
		}
		state.listings = state.listings[1:]
	}
}

// hasQueuedShedPayload reports whether the parent is still sending a listed part of a shed rung in a record before end.
func (c *channel) hasQueuedShedPayload(end media.Position) bool {
	shedRungs := c.getShedRungs()
	return shedRungs != 0 && slices.ContainsFunc(c.fetches, func(pending fetch) bool {
		return pending.isSent && pending.rungs&shedRungs != 0 && pending.position.IsBefore(end) && !c.shedding.isUnlisted(pending.payloadID)
	})
}

// lastExpired returns the newest position that elapsed time does not require the window to keep.
func (h listingHistory) lastExpired() media.Position {
	if len(h) == 0 {
		return media.Position{}
	}
	return h[0].position
}
