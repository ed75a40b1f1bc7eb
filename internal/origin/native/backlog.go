package native

import (
	"slices"
	"sort"
	"time"
)

const (
	// maxBacklogAge is the age of the oldest unacknowledged frame at which a Publisher discards its backlog. An
	// uplink that is slower than the stream then causes marked losses instead of a growing delay.
	maxBacklogAge = 6 * time.Second
	// MaxBacklogSize bounds the bytes that a Publisher keeps for a replacement writer.
	MaxBacklogSize = 64 << 20
	// maxReplayAge is the age of the oldest frame that a new connection carries, unless it has waited for CPU time. It exceeds any takeover.
	maxReplayAge = 4 * time.Second
	// maxReplayAgeAfterLoss applies when frames are lost already, so that only the live edge matters.
	maxReplayAgeAfterLoss = 1500 * time.Millisecond
	// A replay sends replayBurst of media at once, and the rest at replaySpeed times real time. All channels of a lost
	// machine or zone replay together, and each byte is sent on to two stores and to every subscriber.
	replayBurst = time.Second
	replaySpeed = 2
)

type queuedBatch struct {
	Batch
	writeTime time.Time
	size      int
	isSent    bool
}

// backlog holds a session's unacknowledged batches in order.
type backlog struct {
	batches             []queuedBatch
	nextEntry           uint64
	size                int
	discardedEntryCount int
	// unsentEntry is the first entry that the current connection has not been sent.
	unsentEntry uint64
	// A replay that starts at replayStartTime sends the batches written up to burstEndTime at once. Both are zero if the
	// connection is not paced.
	replayStartTime, burstEndTime time.Time
}

func (b *backlog) add(batch Batch, writeTime time.Time) {
	batch.FirstEntry = b.nextEntry
	queued := queuedBatch{Batch: batch, writeTime: writeTime}
	for index := range batch.Frames {
		queued.size += len(batch.Frames[index].Data)
	}
	b.batches, b.nextEntry, b.size = append(b.batches, queued), batch.endEntry(), b.size+queued.size
}

// takeDueBatches returns the unsent batches that the replay's pace allows, and marks them as sent. delay is the time
// until the next one is due, or 0 if none remains.
func (b *backlog) takeDueBatches(now time.Time) (due []queuedBatch, delay time.Duration) {
	unsent := b.batches[b.countBatchesBefore(b.unsentEntry):]
	for index := range unsent {
		queued := &unsent[index]
		if !b.replayStartTime.IsZero() {
			if delay := queued.writeTime.Sub(b.burstEndTime)/replaySpeed - now.Sub(b.replayStartTime); delay > 0 {
				return unsent[:index], delay
			}
		}
		queued.Age, queued.isSent, b.unsentEntry = now.Sub(queued.writeTime), true, queued.endEntry()
	}
	return unsent, 0
}

// release removes the batches whose entries all precede nextEntry.
func (b *backlog) release(nextEntry uint64) {
	b.removeWhile(func(queued *queuedBatch) bool { return queued.endEntry() <= nextEntry })
}

// findWriteTime returns that of the last batch whose entries all precede nextEntry, or zero.
func (b *backlog) findWriteTime(nextEntry uint64) time.Time {
	if count := b.countBatchesBefore(nextEntry); count > 0 {
		return b.batches[count-1].writeTime
	}
	return time.Time{}
}

func (b *backlog) countBatchesBefore(entry uint64) int {
	return sort.Search(len(b.batches), func(index int) bool { return b.batches[index].endEntry() > entry })
}

// findFirstEntry returns the oldest entry that has been neither acknowledged nor discarded.
func (b *backlog) findFirstEntry() uint64 {
	if len(b.batches) == 0 {
		return b.nextEntry
	}
	return b.batches[0].FirstEntry
}

// prepareReplay removes the batches that a new connection must not carry or that are older than maxAge, and marks
// those that the writer lacks as unsent.
func (b *backlog) prepareReplay(acceptance Acceptance, maxAge time.Duration, now time.Time) {
	if acceptance.IsResumed {
		b.release(acceptance.NextEntry)
	} else {
		b.discardWhile(func(queued *queuedBatch) bool { return queued.isSent })
	}
	b.discardOlderThan(now.Add(-maxAge))
	b.unsentEntry, b.replayStartTime, b.burstEndTime = acceptance.ResumeEntry, time.Time{}, time.Time{}
	// A writer that has marked a loss drops the late frames, and an adapter's first backlog delays the start of playback.
	if index := b.countBatchesBefore(b.unsentEntry); index < len(b.batches) && acceptance.IsResumed && !acceptance.IsLossMarked {
		b.replayStartTime, b.burstEndTime = now, b.batches[index].writeTime.Add(replayBurst)
	}
}

func (b *backlog) isOverLimit(now time.Time) bool {
	return b.size > MaxBacklogSize || now.Sub(b.batches[0].writeTime) > maxBacklogAge
}

func (b *backlog) discardOlderThan(limit time.Time) {
	b.discardWhile(func(queued *queuedBatch) bool { return queued.writeTime.Before(limit) })
}

func (b *backlog) discardExcessBytes() {
	b.discardWhile(func(*queuedBatch) bool { return b.size > MaxBacklogSize/2 })
}

func (b *backlog) discardWhile(isDiscarded func(*queuedBatch) bool) {
	b.discardedEntryCount += b.removeWhile(isDiscarded)
}

// removeWhile removes a prefix of the batches, and returns the number of entries in it.
func (b *backlog) removeWhile(isRemoved func(*queuedBatch) bool) (entryCount int) {
	count := 0
	for ; count < len(b.batches) && isRemoved(&b.batches[count]); count++ {
		queued := &b.batches[count]
		b.size -= queued.size
		entryCount += int(queued.endEntry() - queued.FirstEntry)
	}
	b.batches = slices.Delete(b.batches, 0, count)
	return entryCount
}
