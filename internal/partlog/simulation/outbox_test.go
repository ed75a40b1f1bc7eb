package simulation

import (
	"fmt"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// recordsPerCueRevision is the number of records between two changes of a channel's cue.
const recordsPerCueRevision = 7

// outbox is what a receiver of a channel's events knows.
type outbox struct {
	hasCues bool
	// hasAuction changes the cue with every record.
	hasAuction        bool
	startedBroadcasts map[media.TimelineID]bool
	// liveBroadcastID is 0 between broadcasts.
	liveBroadcastID media.TimelineID
	host            partlog.HostStatus
	eventPosition   media.Position
	// cueRevisions holds the newest reported revision of each timeline's cue.
	cueRevisions map[string]int
	endedCueIDs  map[string]bool
}

func newOutbox() outbox {
	return outbox{startedBroadcasts: map[media.TimelineID]bool{}, cueRevisions: map[string]int{}, endedCueIDs: map[string]bool{}}
}

// startEventWorkload gives some channels cues, and plays the control node that finds the outbox full for a while.
func (c *channel) startEventWorkload() {
	w := c.world
	c.hasCues, c.hasDiscontinuities = w.contentRandom.Float64() < 0.3, w.contentRandom.Float64() < 0.3
	drawDelay := func() time.Duration { return time.Duration(w.contentRandom.Int64N(int64(3 * time.Second))) }
	if !c.skipsSequences { // Only those channels have gaps.
		return
	}
	setFull := func(isFull bool) {
		if state := c.state; c.revision != 0 {
			state.IsOutboxFull = isFull
			w.writeState(c, state)
		}
	}
	w.schedule(drawDelay(), func() {
		setFull(true)
		w.schedule(drawDelay(), func() { setFull(false) })
	})
}

func formatCueID(timeline media.TimelineID) string { return fmt.Sprint("cue-", timeline) }

func (c *channel) setCues(record *media.Record) {
	if c.hasAuction {
		record.Cues = []media.Cue{{ID: formatCueID(record.Timeline), Revision: int(record.Index) + 1}}
	} else if c.hasCues {
		record.Cues = []media.Cue{{ID: formatCueID(record.Timeline), Revision: int(record.Index/recordsPerCueRevision) + 1}}
	}
}

// addEvents checks the events that the write of next adds to the outbox.
func (c *channel) addEvents(next partlog.State, events []media.Event) {
	w := c.world
	for index, event := range events {
		w.outcomes["event: "+event.Type]++
		if event.Type == media.EventStarted {
			w.require(c.liveBroadcastID == 0 && !c.startedBroadcasts[event.BroadcastID], "events: a start is repeated, or precedes the previous end")
			c.liveBroadcastID, c.startedBroadcasts[event.BroadcastID], c.host = event.BroadcastID, true, partlog.HostStatus{}
		}
		w.require(event.BroadcastID == c.liveBroadcastID && !event.Time.IsZero(), "events: %+v is outside its broadcast", event)
		if event.Position != (media.Position{}) {
			w.require(!event.Position.IsBefore(c.eventPosition), "events: %s at %v follows %v", event.Type, event.Position, c.eventPosition)
			c.eventPosition = event.Position
		}
		w.require(!c.endedCueIDs[event.Cue.ID], "events: %s of cue %q follows its end", event.Type, event.Cue.ID)
		switch {
		case event.Type == media.EventEnded:
			c.liveBroadcastID = 0
		case event.IsHostChange():
			w.require(!next.IsOutboxFull && c.host.ApplyEvent(event) != c.host, "events: %s is repeated, or enters a full outbox", event.Type)
			c.host = c.host.ApplyEvent(event)
			if event.Position == (media.Position{}) {
				w.outcomes["coalesced event"]++
			}
		case event.Type == media.EventCueEnded:
			w.require(event.Cue.Revision == c.cueRevisions[event.Cue.ID], "events: revision %d of a cue ends, expected its last", event.Cue.Revision)
			// No simulated cue runs out or is ended by an operator.
			w.require(slices.ContainsFunc(events[index:], func(later media.Event) bool { return later.Type == media.EventEnded }),
				"events: cue %q ends before its broadcast", event.Cue.ID)
			c.endedCueIDs[event.Cue.ID] = true
		case event.Cue.ID != "":
			previous := c.cueRevisions[event.Cue.ID]
			w.require(event.Cue.Revision == previous+1, "events: revision %d of a cue follows %d", event.Cue.Revision, previous)
			c.cueRevisions[event.Cue.ID] = event.Cue.Revision
		}
	}
	w.require(next.IsLive() == (c.liveBroadcastID != 0) && (!next.IsLive() || next.BroadcastID() == c.liveBroadcastID),
		"events: the phase is %q, but the receiver knows the live broadcast %v", next.Phase, c.liveBroadcastID)
	w.require(!next.IsLive() || next.IsOutboxFull || c.host == next.HostStatus, "events: the host's status %+v was not reported", next.HostStatus)
	hasWriterPhase := next.IsOpen() || next.IsEnded()
	w.require(hasWriterPhase == next.HasWriter(), "the phase is %q with the stores %v", next.Phase, next.ListStoreNames())
}

// checkReportedCues checks that the outbox has each change of a cue up to the record that etcd knows of.
func (c *channel) checkReportedCues() {
	for _, cue := range c.state.Cues {
		c.world.require(c.cueRevisions[cue.ID] == cue.Revision, "events: etcd has revision %d of a cue, and its outbox %d", cue.Revision, c.cueRevisions[cue.ID])
	}
}
