package checker

import (
	"slices"
	"strings"
	"time"

	"vaselka/internal/lab/check/history"
)

// What the admin API has confirmed must reach viewers. Anything else is wrong or lost content, so P4 covers it.
var (
	ruleRevokedMedia = rule{P4, "on air after a revocation"}
	ruleUnlistedCue  = rule{P4, "acknowledged cue not listed"}
)

// revocationDeadline is how long after a confirmed revocation a channel may still gain a part.
const revocationDeadline = 2 * time.Second

// adminState holds what the admin API has confirmed about a channel.
type adminState struct {
	// revoked is the newest period in which no part may be advertised.
	revoked      period
	unlistedCues []acknowledgedCue
}

type acknowledgedCue struct {
	id   string
	time history.Time
}

// checkNotRevoked judges the first sighting of a part.
func (c *checker) checkNotRevoked(e *exchange) {
	if revoked := e.channel.revoked; revoked.start < e.SendTime && e.EndTime < revoked.end {
		c.reportExchange(ruleRevokedMedia, e, "it has a new part %v after the revocation", e.EndTime.Sub(revoked.start)+revocationDeadline)
	}
}

func (s *adminState) markListedCues(playlistText string) {
	s.unlistedCues = slices.DeleteFunc(s.unlistedCues, func(cue acknowledgedCue) bool {
		return strings.Contains(playlistText, `ID="`+cue.id+`"`)
	})
}

// checkCues runs at the end of the history.
func (c *checker) checkCues(channel *channelState) {
	for _, cue := range channel.unlistedCues {
		if channel.lastRequestTime.Sub(cue.time) > freshnessBound {
			c.reportViolation(ruleUnlistedCue, cue.time, "no playlist of %s listed cue %q", channel.name, cue.id)
		}
	}
}
