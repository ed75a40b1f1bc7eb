package ingest

import (
	"slices"
	"sort"
	"time"

	"vaselka/internal/wire"
)

const (
	// maxBacklogAge is the age of the oldest unacknowledged frame at which a Publisher discards its backlog. An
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
	// sendTime is that of the newest transmission, or zero.
	sendTime time.Time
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
		queued.Age, queued.sendTime = now.Sub(queued.writeTime), now
		_ = conn.Send(typeBatch, queued.marshal()...) // The receiving goroutine handles a failure.
	}
}

// release removes the batches whose entries all precede nextEntry, and returns the send time of the last one.
func (b *backlog) release(nextEntry uint64) (sendTime time.Time) {
	count := b.countBatchesBefore(nextEntry)
	if count > 0 {
		sendTime = b.batches[count-1].sendTime
	}
	b.removeWhile(func(queued *queuedBatch) bool { return queued.getEndEntry() <= nextEntry })
	return sendTime
}

func (b *backlog) countBatchesBefore(entry uint64) int {
	return sort.Search(len(b.batches), func(index int) bool { return b.batches[index].getEndEntry() > entry })
}

// prepareReplay removes the batches that a new connection must not carry or that were written before oldestTime. It
// returns the index of the first batch that the writer lacks.
func (b *backlog) prepareReplay(acceptance Acceptance, oldestTime time.Time) (startIndex int) {
	if acceptance.IsResumed {
		b.release(acceptance.NextEntry)
	} else {
		b.discardWhile(func(queued *queuedBatch) bool { return !queued.sendTime.IsZero() })
	}
	b.discardOlderThan(oldestTime)
	return b.countBatchesBefore(acceptance.ResumeEntry)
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
