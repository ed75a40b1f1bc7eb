package simulation

import (
	"slices"
	"testing"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog/store/storetest"
)

// selectListedRecords returns the records of the playlist that an edge would render now, perhaps for the first time.
func (c *channel) selectListedRecords() []*recordFacts {
	records := make([]*media.Record, len(c.window))
	for index, facts := range c.window {
		records[index] = facts.Record
	}
	listed, _ := media.SelectListedRecords(records)
	return slices.Clone(c.window[len(records)-len(listed):])
}

func (c *channel) areServed(records []*recordFacts) bool {
	b := c.encoderBroadcast
	return b != nil && b.isActive() && !slices.ContainsFunc(records, func(record *recordFacts) bool { return !b.served[record] })
}

// requireSuccessorServes restarts the writer, and requires that the next one loads the records.
func (c *channel) requireSuccessorServes(records []*recordFacts) {
	w := c.world
	w.faultsEndedAt = w.now
	w.restartAfter(c.listMembers()[0], 0, true)
	for !c.areServed(records) {
		w.require(w.now < w.faultsEndedAt+recoveryTimeout, "no successor serves the %d records from index %d", len(records), records[0].Index)
		w.runUntil(w.now + 100*time.Millisecond)
	}
}

func TestOldestListedRecordOutlastsItsWriter(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		w.runUntil(w.now + media.Retention)
		listed := c.selectListedRecords()
		w.runUntil(w.now + media.Retention - recoveryTimeout)
		c.requireSuccessorServes(listed)
	})
}

func TestPlaylistOutlastsAnOutageOfAnyLength(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		duration := w.drawDuration(20*time.Second, 2*time.Minute)
		w.blockEtcd(w.hosts, duration)
		writer, listed := c.listMembers()[0], c.selectListedRecords()
		writer.kill(true)
		writer.fileSystem = storetest.NewFileSystem()
		w.runUntil(w.now + duration)
		c.requireSuccessorServes(listed)
	})
}

func TestReplacedStoreDeletesItsFiles(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		replaced := c.listMembers()[1]
		replaced.process.node.StartDrain()
		w.runUntil(w.now + 3*media.Retention)
		names, _ := replaced.fileSystem.ListNames()
		w.require(len(names) == 0, "%d files remain", len(names))
	})
}

func TestFullDisksOfItsPeersDoNotFillAHealthyDisk(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		if len(w.channels) > 1 {
			w.outcomes[skippedOutcome]++
			return
		}
		healthy := c.listMembers()[0]
		listed := slices.DeleteFunc(c.selectListedRecords(), func(record *recordFacts) bool { return !healthy.hasRecord(c, record) })
		for _, h := range w.hosts {
			setFor(w, &h.fileSystem.IsFull, h != healthy, time.Minute)
		}
		w.schedule(3*time.Second, func() { c.isWorkloadPaused = true }) // An origin bounds its uncommitted records.
		initialSize := 0
		for range 12 {
			w.runUntil(w.now + time.Second)
			initialSize = max(initialSize, healthy.fileSystem.MeasureFileSize())
		}
		w.runUntil(w.now + 45*time.Second)
		size := healthy.fileSystem.MeasureFileSize()
		w.require(size < 2*initialSize, "the disk grew from %d to %d bytes without a commit", initialSize, size)
		c.requireCopies(listed, 1)
	})
}

func TestFullDisksKeepAStalledPlaylist(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		listed := c.selectListedRecords()
		for _, h := range w.hosts {
			h.fileSystem.IsFull = true
		}
		w.runUntil(w.now + 2*media.Retention)
		c.requireCopies(listed, 2)
	})
}
