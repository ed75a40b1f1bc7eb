package ingest

import (
	"slices"
	"time"

	"vaselka/internal/wire"
)

const (
	// maxBacklogAge is the age of the oldest unacknowledged frame at which a Publisher gives up on its backlog. An
	// uplink that is slower than the stream then causes marked losses instead of a growing delay.
	maxBacklogAge  = 6 * time.Second
	maxBacklogSize = 64 << 20
	// maxReplayAge is the age of the oldest frame that a new connection carries. It exceeds any takeover.
	maxReplayAge = 4 * time.Second
	// maxReplayAgeAfterLoss applies when frames are lost already, so that only the live edge matters.
	maxReplayAgeAfterLoss = 1500 * time.Millisecond
)

type queuedBatch struct {
	Batch
	writeTime time.Time
	size      int
	wasSent   bool
}

// backlog holds a session's unacknowledged batches in order.
type backlog struct {
	batches             []queuedBatch
	nextEntry           uint64
	size                int
	discardedEntryCount int
}

func (b *backlog) add(batch Batch, writeTime time.Time) {
	batch.FirstEntry = b.nextEntry
	queued := queuedBatch{Batch: batch, writeTime: writeTime}
	for index := range batch.Frames {
		queued.size += len(batch.Frames[index].Data)
	}
	b.batches, b.nextEntry, b.size = append(b.batches, queued), batch.getEndEntry(), b.size+queued.size
}

// send sends the batches from the given index on.
func (b *backlog) send(conn *wire.Conn, startIndex int, now time.Time) {
	for index := startIndex; index < len(b.batches); index++ {
		queued := &b.batches[index]
		queued.Age, queued.wasSent = now.Sub(queued.writeTime), true
		_ = conn.Send(typeBatch, queued.marshal()...) // The receiving goroutine handles a failure.
	}
}

// release removes the batches whose entries all precede nextEntry.
func (b *backlog) release(nextEntry uint64) {
	b.removeWhile(func(queued *queuedBatch) bool { return queued.getEndEntry() <= nextEntry })
}

// prepareReplay removes the batches that the writer of a new connection must not or need not receive.
func (b *backlog) prepareReplay(acceptance Acceptance, now time.Time) {
	if acceptance.IsResumed {
		b.release(acceptance.NextEntry)
	} else {
		b.discardWhile(func(queued *queuedBatch) bool { return queued.wasSent })
	}
	if acceptance.IsLossMarked {
		b.discardOlderThan(now.Add(-maxReplayAgeAfterLoss))
	} else {
		b.discardOlderThan(now.Add(-maxReplayAge))
	}
}

func (b *backlog) isOverLimit(now time.Time) bool {
	return b.size > maxBacklogSize || now.Sub(b.batches[0].writeTime) > maxBacklogAge
}

func (b *backlog) discardOlderThan(limit time.Time) {
	b.discardWhile(func(queued *queuedBatch) bool { return queued.writeTime.Before(limit) })
}

func (b *backlog) discardExcessBytes() {
	b.discardWhile(func(*queuedBatch) bool { return b.size > maxBacklogSize/2 })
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
		entryCount += int(queued.getEndEntry() - queued.FirstEntry)
	}
	b.batches = slices.Delete(b.batches, 0, count)
	return entryCount
}
