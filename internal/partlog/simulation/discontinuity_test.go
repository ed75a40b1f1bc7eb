package simulation

import (
	"testing"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// maxProvenIncrease covers the records that a member has synced beyond the last commit, and the reserve above them.
const maxProvenIncrease = 50

// setDiscontinuityCount gives some channels the most discontinuities that are possible: one in each segment, of one part.
func (b *broadcast) setDiscontinuityCount(record *media.Record) {
	if record.DiscontinuityCount = b.writer.FirstDiscontinuityCount; b.last == nil {
		return
	}
	if record.DiscontinuityCount = b.last.DiscontinuityCount; b.channel.hasDiscontinuities && record.Sequence > b.last.Sequence {
		record.DiscontinuityCount++
		record.EndsSegment = true
	}
}

func (c *channel) checkDiscontinuityCount(record *recordFacts, log *timeline) {
	log.highestDiscontinuityCount = max(log.highestDiscontinuityCount, record.DiscontinuityCount)
	c.world.require(log.sequenceBound == 0 || record.DiscontinuityCount <= log.discontinuityBound,
		"increasing discontinuities: %d was committed, and the next timeline starts at %d", record.DiscontinuityCount, log.discontinuityBound)
}

func (c *channel) checkFirstDiscontinuityCount(next partlog.State) {
	w, previous := c.world, c.state
	for _, log := range c.timelines {
		w.require(log.highestDiscontinuityCount <= next.FirstDiscontinuityCount,
			"increasing discontinuities: a timeline starts at %d after %d", next.FirstDiscontinuityCount, log.highestDiscontinuityCount)
	}
	if !previous.HasWriter() || next.ChannelID != previous.ChannelID {
		return
	}
	w.require(next.Timeline.GetStreamID() == previous.Timeline.GetStreamID(), "a channel's next timeline has another stream")
	if next.BroadcastID() == previous.BroadcastID() && next.FirstDiscontinuityCount <= c.timelines[previous.Timeline].highestDiscontinuityCount+maxProvenIncrease {
		w.outcomes["lost timeline with proven discontinuities"]++
	}
}

func TestDiscontinuitiesNeedNoEtcdAndOneSurvivorBoundsThem(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		const outage = 20 * time.Second
		c.hasDiscontinuities, c.skipsSequences = true, false
		for index := range w.etcd.unreachableUntil {
			w.etcd.unreachableUntil[index] = w.now + outage
		}
		firstCount := c.newest.DiscontinuityCount
		w.runUntil(w.now + outage - time.Second)
		if len(c.state.Members) < 3 || c.state.IsClosing || c.state.RequiredStore != "" {
			w.outcomes[skippedOutcome]++
			return
		}
		w.require(c.newest.DiscontinuityCount > firstCount+50, "the channel stopped at the discontinuity number %d", c.newest.DiscontinuityCount)
		lost := c.state.Timeline
		for _, h := range c.listMembers()[:2] {
			h.kill(false)
		}
		w.runUntilTrue(fencedRecoveryTimeout, "the new timeline", func() bool { return c.state.Timeline != lost })
		increase := c.state.FirstDiscontinuityCount - c.timelines[lost].highestDiscontinuityCount
		w.require(increase <= maxProvenIncrease, "the new timeline starts %d discontinuities later", increase)
	})
}

func TestDiscontinuitiesNeedNeitherEtcdNorEveryDisk(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		const outage = 20 * time.Second
		if len(c.state.Members) < 3 || c.state.IsClosing || c.state.RequiredStore != "" {
			w.outcomes[skippedOutcome]++
			return
		}
		c.hasDiscontinuities, c.skipsSequences = true, false
		for index := range w.etcd.unreachableUntil {
			w.etcd.unreachableUntil[index] = w.now + outage
		}
		members, firstCount, lost := c.listMembers(), c.newest.DiscontinuityCount, c.state.Timeline
		members[2].fileSystem.IsSyncFailing = true
		w.runUntil(w.now + outage - time.Second)
		w.require(c.newest.DiscontinuityCount > firstCount+50, "the channel stopped after %d discontinuities", c.newest.DiscontinuityCount-firstCount)
		// Only the member that has stored none of them can bound the next timeline.
		members[2].fileSystem.IsSyncFailing = false
		members[0].kill(false)
		members[1].kill(false)
		members[0].start()
		members[1].start()
		w.runUntilTrue(fencedRecoveryTimeout, "the new timeline", func() bool { return c.state.Timeline != lost })
	})
}
