package transcoder

import (
	"time"

	"vaselka/internal/media"
)

const (
	// audienceHoldDuration outlasts a player's visit to another rung, and the change of a channel's writer.
	audienceHoldDuration = 15 * time.Second
	// startHoldDuration lets the viewers who wait for a new ladder request their rungs.
	startHoldDuration = 3 * time.Second
)

// audienceHold follows a growing audience at once, and a shrinking one after audienceHoldDuration. Before the first report, every
// rung is in demand. It has no I/O and no clock.
type audienceHold struct {
	reported  media.Audience
	hasReport bool
	// rungExpiryTimes has the end of the hold of each rung that is no longer reported.
	rungExpiryTimes [media.MaxRungCount]time.Time
	heldCount       int
	countExpiryTime time.Time
}

func (h *audienceHold) addReport(reported media.Audience, now time.Time) {
	if !h.hasReport {
		h.holdRungs(media.AllRungs, now.Add(startHoldDuration))
	}
	h.holdRungs(h.reported.Rungs, now.Add(audienceHoldDuration))
	if h.reported.ViewerCount >= h.getAudience(now).ViewerCount {
		h.heldCount, h.countExpiryTime = h.reported.ViewerCount, now.Add(audienceHoldDuration)
	}
	h.reported, h.hasReport = reported, true
}

func (h *audienceHold) holdRungs(rungs media.RungSet, expiryTime time.Time) {
	for index := range h.rungExpiryTimes {
		if rungs.Contains(index) && expiryTime.After(h.rungExpiryTimes[index]) {
			h.rungExpiryTimes[index] = expiryTime
		}
	}
}

func (h *audienceHold) getAudience(now time.Time) media.Audience {
	audience := h.reported
	for index, expiryTime := range h.rungExpiryTimes {
		if !h.hasReport || now.Before(expiryTime) {
			audience.Rungs |= 1 << index
		}
	}
	if now.Before(h.countExpiryTime) {
		audience.ViewerCount = max(audience.ViewerCount, h.heldCount)
	}
	return audience
}
