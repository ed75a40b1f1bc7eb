package checker

import (
	"maps"
	"net/url"
	"strconv"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/m3u8"
)

// One revision of a cue is the same in every playlist, and is what the admin API has confirmed.
var (
	ruleCueChanged      = rule{P4, "cue differs between playlists"}
	ruleWrongPrice      = rule{P4, "cue lacks its confirmed price"}
	ruleHiddenCueChange = rule{P4, "update hides a change of a cue"}
)

// maxListedCueCount is the size from which a channel forgets the cues that have left its window.
const maxListedCueCount = 4096

// cueKey has the timeline, because a later broadcast may use the ID again.
type cueKey struct{ timeline, id string }

type listedCue struct {
	m3u8.DateRange
	lastSequence uint64
}

// cueChange is the start or the end of a date range.
type cueChange struct {
	id    string
	isEnd bool
}

// formatDateRangeID returns the ID under which playlists list a revision.
func formatDateRangeID(cue *history.Cue) string {
	if cue.Revision <= 1 {
		return cue.ID
	}
	return cue.ID + "#" + strconv.Itoa(cue.Revision)
}

func (c *checker) addCueListings(e *exchange, playlist *m3u8.Playlist) {
	newest := playlist.NewestPart()
	if len(playlist.Segments) == 0 || c.segment(e.channel, newest.Sequence) == nil {
		return
	}
	segment, changes := c.segment(e.channel, newest.Sequence), map[cueChange]bool{}
	for _, listed := range playlist.DateRanges {
		changes[cueChange{listed.ID, false}], changes[cueChange{listed.ID, listed.EndDate != ""}] = true, true
		key := cueKey{segment.timeline, listed.ID}
		if e.channel.listedCues[key] == nil {
			e.channel.listedCues[key] = &listedCue{DateRange: listed}
		}
		c.compareCue(e, e.channel.listedCues[key], listed)
		e.channel.listedCues[key].lastSequence = newest.Sequence
	}
	if len(playlist.Segments[len(playlist.Segments)-1].Parts) > 0 && !playlist.IsEnded { // A broadcast's end adds no part, and ends its cues.
		segment.part(newest.Part).cueChanges = changes
	}
	if len(e.channel.listedCues) > maxListedCueCount {
		maps.DeleteFunc(e.channel.listedCues, func(_ cueKey, cue *listedCue) bool { return cue.lastSequence < e.channel.firstRetainedSequence })
	}
}

// compareCue permits only an end, with its attributes, to be added to a date range.
func (c *checker) compareCue(e *exchange, known *listedCue, listed m3u8.DateRange) {
	c.report.countCheck(P4)
	c.report.ComparedCueCount++
	running, other := known.DateRange, listed
	if listed.EndDate == "" {
		running, other = listed, known.DateRange
	}
	if running.EndDate == "" && other.EndDate != "" {
		other.EndDate, other.Attributes = "", maps.Clone(other.Attributes)
		delete(other.Attributes, "X-END-REASON")
	}
	if running.StartDate != other.StartDate || running.EndDate != other.EndDate || !maps.Equal(running.Attributes, other.Attributes) {
		c.reportExchange(ruleCueChanged, e, "it lists %v, and an earlier playlist %v", listed, known.DateRange)
	} else if listed.EndDate != "" {
		known.DateRange = listed
	}
}

func (c *checker) checkListedPrice(e *exchange, listed m3u8.DateRange) {
	price, _ := url.PathUnescape(listed.Attributes["X-PRICE"]) // One that is malformed differs.
	if expected := e.channel.confirmedPrices[listed.ID]; expected != "" && price != expected {
		c.reportExchange(ruleWrongPrice, e, "cue %q has the price %q, expected %q", listed.ID, price, expected)
	}
}

// checkUpdates requires a whole playlist for each part, from the segment's second to the next one's first, that starts or ends a cue.
func (c *checker) checkUpdates(channel *channelState, segment *segmentState) {
	parts := segment.parts[:len(segment.parts):len(segment.parts)]
	if next := channel.findNextSegment(segment); next != nil && len(parts) == segment.partCount {
		parts = append(parts, next.part(0))
	}
	for index := 1; index < len(parts); index++ {
		for change := range parts[index].cueChanges {
			if previous := parts[index-1].cueChanges; parts[index].update != nil && previous != nil && !previous[change] {
				c.reportExchange(ruleHiddenCueChange, parts[index].update, "that part changes cue %q (end: %t)", change.id, change.isEnd)
			}
		}
	}
}
