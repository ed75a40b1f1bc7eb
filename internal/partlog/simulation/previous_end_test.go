package simulation

import (
	"slices"
	"testing"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog/store/storetest"
)

// checkPreviousEnd checks that no record between the record's PreviousEnd and its timeline has been published. A lost timeline can
// grow after its successor has started, but no playlist lists that.
func (c *channel) checkPreviousEnd(record *media.Record) {
	end, log := record.PreviousEnd, c.timelines[record.Timeline]
	if log.sequenceBound == 0 {
		log.publishedCount = max(log.publishedCount, record.Index+1)
	}
	if end.Timeline == 0 || c.world.hasLostData {
		return
	}
	c.world.outcomes["proven end of a timeline"]++
	lost, count := c.timelines[end.Timeline].committed, c.timelines[end.Timeline].publishedCount
	c.world.require(count <= end.EndIndex, "timeline %v has %d commits, and its proven end is %d", end.Timeline, count, end.EndIndex)
	for id, other := range c.timelines {
		if id != end.Timeline && id != record.Timeline && other.publishedCount > 0 && len(lost) > 0 {
			sequence := other.committed[0].Sequence
			c.world.require(sequence < lost[0].Sequence || sequence > record.Sequence, "timeline %v is between %v and its successor", id, end.Timeline)
		}
	}
}

func (c *channel) findNewestPreviousEnd() media.TimelineEnd {
	for _, record := range slices.Backward(c.window) {
		if record.PreviousEnd.Timeline != 0 {
			return record.PreviousEnd
		}
	}
	return media.TimelineEnd{}
}

func TestEndOfATimelineIsProvenAfterAPowerLoss(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		lost := c.state.Timeline
		for _, h := range w.hosts {
			h.kill(true)
			w.schedule(w.drawDuration(time.Second, 3*time.Second), h.start)
		}
		w.runUntil(w.now + 15*time.Second)
		end := c.findNewestPreviousEnd()
		w.require(c.state.Timeline != lost && end.Timeline == lost, "timeline %v follows %v, and has the previous end %+v", c.state.Timeline, lost, end)
	})
}

func TestCopiesFromTheOnlySurvivingDiskProveNoEnd(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		lost := c.state.Timeline
		w.hasLostData = true
		for _, h := range c.listMembers()[:2] {
			h.kill(true)
			h.fileSystem = storetest.NewFileSystem()
			w.schedule(time.Second, h.start)
		}
		w.runUntil(w.now + 8*time.Second)
		c.listMembers()[0].process.node.StartDrain()
		w.runUntil(w.now + 8*time.Second)
		w.require(c.findNewestPreviousEnd().Timeline != lost, "one of three disks has proven the end of timeline %v", lost)
	})
}

func TestCopiesProveNoEndAfterARestartOfTheirHolders(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		lost, erased := c.state.Timeline, c.listMembers()[:2]
		w.hasLostData = true
		for _, h := range erased {
			h.kill(true)
			h.fileSystem = storetest.NewFileSystem()
			w.schedule(time.Second, h.start)
		}
		w.runUntil(w.now + 5*time.Second)
		for _, h := range erased {
			h.kill(false)
			h.start()
			w.runUntil(w.now + 2*time.Second)
		}
		c.listMembers()[0].process.node.StartDrain()
		w.runUntil(w.now + 8*time.Second)
		w.require(c.findNewestPreviousEnd().Timeline != lost, "one of three disks has proven the end of timeline %v", lost)
	})
}

func TestRegionThatReturnsLateSuppliesItsLastRecordsAndProvesTheirEnd(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		const duration = 100 * time.Second
		c := w.channels[0]
		lost, last := c.state.Timeline, c.newest
		w.failRegion(regionFaults[1], 0, duration)
		c.encoderHosts, c.encoderBroadcast = w.listRegionHosts(1)[:1], nil
		w.runUntil(w.now + duration - time.Second)
		w.require(c.state.Timeline != lost && c.findNewestPreviousEnd().Timeline == 0, "the end is proven without the lost region")
		w.runUntil(w.now + 10*time.Second)
		w.require(c.areServed([]*recordFacts{last}) && c.findNewestPreviousEnd().Timeline == lost, "the returned region was not asked")
	})
}
