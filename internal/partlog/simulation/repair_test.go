package simulation

import (
	"slices"
	"testing"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/store/storetest"
)

// drainTimeout is half of the default of --drain-timeout.
const drainTimeout = 10 * time.Second

func (w *world) runUntilTrue(timeout time.Duration, description string, isReached func() bool) {
	for deadline := w.now + timeout; !isReached(); w.runUntil(w.now + partlog.TickInterval) {
		w.require(w.now < deadline, "timed out after %v: %s", timeout, description)
	}
}

// hasRecord reports whether the host runs, and has the committed record in a generation that the state locates.
func (h *host) hasRecord(c *channel, record *recordFacts) bool {
	key := partlog.Key{Channel: c.name, Timeline: record.Timeline, Generation: c.state.Generation}
	for _, closed := range c.state.ClosedGenerations {
		if closed.Timeline == record.Timeline && (closed.IsAbandoned || record.Index < closed.EndIndex) {
			key.Generation = closed.Generation
		}
	}
	if h.process == nil {
		return false
	}
	stored, _ := h.process.store.ReadRecord(key, record.Index)
	return stored != nil
}

func (c *channel) requireCopies(records []*recordFacts, expectedCount int) {
	for _, record := range records {
		machines := map[string]bool{}
		for _, h := range c.world.hosts {
			if h.hasRecord(c, record) {
				machines[h.identity.Machine] = true
			}
		}
		c.world.require(len(machines) >= expectedCount, "index %d is on %v, expected %d machines", record.Index, machines, expectedCount)
	}
}

// drainAndErase stops each host as soon as it has drained, and removes its files.
func (w *world) drainAndErase(hosts ...*host) {
	for _, h := range hosts {
		h.process.node.StartDrain()
	}
	w.runUntilTrue(drainTimeout, "the drain", func() bool {
		for _, h := range hosts {
			if h.process != nil && h.process.node.IsDrained() {
				h.kill(false)
				h.fileSystem = storetest.NewFileSystem()
			}
		}
		return !slices.ContainsFunc(hosts, func(h *host) bool { return h.process != nil })
	})
}

func TestWindowHasTwoCopiesAfterEachDrain(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		w.runUntil(w.now + w.drawDuration(time.Second, 30*time.Second))
		for range 6 {
			listed, members := c.selectListedRecords(), c.listMembers()
			w.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
			drained := members[:1+w.random.IntN(2)]
			w.drainAndErase(drained...)
			c.requireCopies(slices.Concat(listed, c.selectListedRecords()), 2)
			for _, h := range drained {
				h.start()
				w.runUntil(w.now + 300*time.Millisecond) // The next drain must know that this node can replace it.
			}
		}
		c.requireSuccessorServes(c.selectListedRecords())
	})
}

func TestReplacementOfALostStoreReceivesTheWindow(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		w.runUntil(w.now + w.drawDuration(time.Second, 30*time.Second))
		listed, lost := c.selectListedRecords(), choose(w, c.listMembers())
		lost.kill(true)
		w.runUntilTrue(drainTimeout, "the repair", func() bool {
			return !slices.Contains(c.listMembers(), lost) && len(c.state.IncompleteStores) == 0
		})
		c.requireCopies(listed, len(c.state.Members))
	})
}

func TestSuccessorLoadsTheWindowAfterAHolderFails(t *testing.T) {
	for name, failHolder := range map[string]func(*host){
		"exit":      func(h *host) { h.kill(false) },
		"pause":     func(h *host) { h.process.isPaused = true },
		"hung disk": func(h *host) { h.areReadsHung = true },
	} {
		t.Run(name, func(t *testing.T) {
			forEachSettledWorld(t, func(w *world, c *channel) {
				listed, previous := c.selectListedRecords(), c.listMembers()[0]
				previous.process.node.StartDrain()
				w.runUntilTrue(drainTimeout, "the handover", func() bool { return c.listMembers()[0] != previous })
				w.runUntil(w.now + 200*time.Millisecond) // The lists have arrived, and no payload has been requested.
				// The successor must use another holder, if a third has the records.
				successor := c.listMembers()[0]
				successor.areReadsHung = slices.ContainsFunc(w.hosts, func(h *host) bool {
					return h != successor && h != previous && h.hasRecord(c, listed[0]) && h.hasRecord(c, listed[len(listed)-1])
				})
				failHolder(previous)
				w.runUntilTrue(recoveryTimeout, "the window", func() bool { return c.areServed(listed) })
			})
		})
	}
}

func TestSurvivorOfThreeStoresSuppliesItsNewestRecord(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		members := c.listMembers()
		stored := slices.DeleteFunc(c.selectListedRecords(), func(record *recordFacts) bool { return !members[2].hasRecord(c, record) })
		for _, h := range members[:2] {
			h.kill(false)
			h.fileSystem = storetest.NewFileSystem()
		}
		if w.drawEvent(0.5) { // The survivor then knows only what its files say.
			members[2].kill(false)
			members[2].start()
		}
		w.runUntilTrue(media.Retention, "the window", func() bool { return c.areServed(stored) })
	})
}

func TestStoreThatLacksSpaceCopiesNothingAndStaysIncomplete(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		oldest, isHolder := c.selectListedRecords()[0], map[*host]bool{}
		for _, h := range w.hosts {
			h.process.node.ObserveLackOfSpace()
		}
		w.runUntil(w.now + time.Second)
		for _, h := range w.hosts {
			isHolder[h] = h.hasRecord(c, oldest)
		}
		c.listMembers()[0].kill(true)
		w.runUntil(w.now + recoveryTimeout)
		for _, h := range c.listMembers() {
			isIncomplete := !h.hasRecord(c, oldest) && slices.Contains(c.state.IncompleteStores, h.identity.Name)
			w.require(isIncomplete || isHolder[h], "%s has copied the window", h.identity.Name)
		}
	})
}

// Headers are decoded in the loop that commits records. A drain polls IsDrained at each tick, and a repair compares its disk four times a second.
func TestDrainsAndRepairsDecodeHeadersOnlyForListRequests(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		w.drainAndErase(c.listMembers()[0])
		w.drainAndErase(c.listMembers()[1])
		w.require(w.decodedListCount <= w.listRequestCount, "the nodes decoded %d lists for %d requests", w.decodedListCount, w.listRequestCount)
	})
}
