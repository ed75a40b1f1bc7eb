package checker

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/m3u8"
)

// What the admin API has confirmed must reach viewers, and stay. Anything else is wrong or lost content, so P4 covers it.
var (
	ruleRevokedMedia = rule{P4, "on air after a revocation"}
	ruleEndUndone    = rule{P4, "ended broadcast reopened"}
	ruleUnlistedCue  = rule{P4, "acknowledged cue not listed"}
	ruleWrongCueDate = rule{P4, "cue not dated at its request"}
	ruleCueEndUndone = rule{P4, "ended cue runs"}
)

// revocationDeadline is how long after a confirmed revocation a channel may still gain a part.
const revocationDeadline = 2 * time.Second

// adminState holds what the admin API has confirmed about a channel.
type adminState struct {
	// revoked is the newest period in which no part may be advertised.
	revoked period
	// endShownTime is when a playlist or a 404 last showed the end since that revocation, or 0.
	endShownTime history.Time
	unlistedCues []acknowledgedCue
	// endedCues holds the time at which the end of a cue was acknowledged, by ID.
	endedCues  map[string]instant
	listedCues map[cueKey]*listedCue
	// confirmedPrices is keyed by the ID of a date range.
	confirmedPrices map[string]string
}

type acknowledgedCue struct {
	id string
	// request ends with the acknowledgement. Its start is 0 if it is unknown.
	request period
}

func (c *checker) addRevocation(revocation *history.Revocation) {
	channel := c.channel(revocation.Channel)
	channel.revoked, channel.endShownTime = period{c.now.Add(revocationDeadline), c.now.Add(revocation.Duration)}, 0
}

func (c *checker) addCue(source int, cue *history.Cue) {
	c.report.CueCount++
	c.channel(cue.Channel).recording.addCue(cue, c.now)
	channel := c.channel(cue.Channel)
	if cue.Price != "" {
		channel.confirmedPrices[formatDateRangeID(cue)] = cue.Price
	}
	if cue.IsEnd {
		channel.endedCues[cue.ID] = instant{source, c.now}
	} else if cue.Revision <= 1 { // Playlists may omit a later revision that has a successor.
		channel.unlistedCues = append(channel.unlistedCues, acknowledgedCue{cue.ID, period{cue.RequestTime, c.now}})
	}
}

func (e *exchange) isDuringRevocation() bool {
	return e.channel.revoked.start < e.SendTime && e.EndTime < e.channel.revoked.end
}

// checkNotRevoked judges the first sighting of a part.
func (c *checker) checkNotRevoked(e *exchange) {
	if e.isDuringRevocation() {
		c.reportExchange(ruleRevokedMedia, e, "it has a new part %v after the revocation", e.EndTime.Sub(e.channel.revoked.start)+revocationDeadline)
	}
}

func (c *checker) trackEnd(e *exchange, playlist *m3u8.Playlist) {
	if playlist.IsEnded {
		e.channel.endShownTime = e.EndTime
	}
}

// checkStillEnded judges a playlist request that failed. One edge may be unable to confirm the end for a moment, but if
// none has shown it for a while, viewers are waiting for a show that is over.
func (c *checker) checkStillEnded(e *exchange) {
	shownTime := e.channel.endShownTime
	if e.Status == http.StatusNotFound {
		e.channel.endShownTime = e.EndTime
	} else if e.Status == http.StatusServiceUnavailable && e.isDuringRevocation() && shownTime != 0 && e.SendTime.Sub(shownTime) > revocationDeadline {
		c.reportExchange(ruleEndUndone, e, "retry-later %q, although the broadcast had ended at %v", e.Text, shownTime)
	}
}

func (c *checker) checkListedCues(e *exchange, playlist *m3u8.Playlist) {
	channel := e.channel
	// The playlist may lack what was committed after this.
	confirmation := instant{e.source, e.SendTime.Add(-freshnessBound - c.getCacheLifetime(e))}
	for _, listed := range playlist.DateRanges {
		cueID, _, _ := strings.Cut(listed.ID, "#") // A later revision has a suffix.
		if end, isEnded := channel.endedCues[cueID]; isEnded && listed.EndDate == "" && c.isKnownBefore(end, confirmation) {
			c.reportExchange(ruleCueEndUndone, e, "cue %q has no END-DATE, but its end was acknowledged at %v", listed.ID, end.time)
		}
		c.checkListedPrice(e, listed)
		index := slices.IndexFunc(channel.unlistedCues, func(cue acknowledgedCue) bool { return cue.id == listed.ID })
		if index < 0 {
			continue
		}
		request, date := channel.unlistedCues[index].request, parseDate(listed.StartDate)
		if date < request.start.Add(-dateTolerance) || date > request.end.Add(dateTolerance) {
			c.reportExchange(ruleWrongCueDate, e, "cue %q starts at %s, but was requested at %v", listed.ID, listed.StartDate, request.start)
		}
		channel.unlistedCues = slices.Delete(channel.unlistedCues, index, index+1)
	}
}

// checkCues runs at the end of the history.
func (c *checker) checkCues(channel *channelState) {
	for _, cue := range channel.unlistedCues {
		if channel.lastRequestTime.Sub(cue.request.end) > freshnessBound {
			c.reportViolation(ruleUnlistedCue, cue.request.end, "no playlist of %s listed cue %q", channel.name, cue.id)
		}
	}
}
