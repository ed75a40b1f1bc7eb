package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/partlog"
)

const (
	cursorKey = "logs"
	// cursorInterval keeps the cursor of an idle cluster ahead of an external etcd's compaction, which trails by 5 minutes.
	cursorInterval = 30 * time.Second
	// maxTransactionEventCount is the number of events from which a transaction takes no further log state. Each channel
	// needs two of the 128 operations that etcd allows.
	maxTransactionEventCount = 48
	historyQueueLength       = 1024
)

var errRecorderReplaced = errors.New("another control node records the events")

// eventRecorder turns each revision of the log states into events. One transaction queues them and advances a cursor in
// etcd's history, so a successor misses and repeats none, and a recorder that has been replaced cannot write.
type eventRecorder struct {
	*WebhookSender
	// cursor is the stored revision from which a successor continues, and revision the one that this recorder has reached.
	cursor      metadata.Entry[int64]
	revision    int64
	committedAt time.Time
	// outboxesByChannel includes the changes that are not committed, and changedChannels names those. An outbox without
	// a StateRevision is to be deleted.
	outboxesByChannel map[string]metadata.Entry[Outbox]
	changedChannels   map[string]bool
	eventCount        int
}

// ReadCursor is a metadata.CursorReader.
func (s *WebhookSender) ReadCursor(ctx context.Context) (int64, error) {
	cursor, err := s.cursors.Get(ctx, cursorKey)
	return cursor.Value, err
}

// recordEvents runs a recorder until it fails, or this node is no longer elected.
func (s *WebhookSender) recordEvents(ctx context.Context) error {
	if err := s.requestCopies(ctx); err != nil {
		return err
	}
	recorder, err := s.loadRecorder(ctx)
	if err != nil {
		return err
	}
	startRevision, steps := recorder.revision, make(chan metadata.HistoryStep[partlog.State], historyQueueLength)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return s.States.FollowHistory(ctx, startRevision, func(step metadata.HistoryStep[partlog.State]) {
			select {
			case steps <- step:
			case <-ctx.Done():
			}
		})
	})
	group.Go(func() error { return recorder.recordSteps(ctx, steps) })
	return group.Wait()
}

func (s *WebhookSender) loadRecorder(ctx context.Context) (*eventRecorder, error) {
	recorder := &eventRecorder{WebhookSender: s, outboxesByChannel: map[string]metadata.Entry[Outbox]{}, changedChannels: map[string]bool{}}
	return recorder, recorder.loadOutboxes(ctx)
}

func (r *eventRecorder) loadOutboxes(ctx context.Context) (err error) {
	if r.cursor, err = r.cursors.Get(ctx, cursorKey); err != nil {
		return err
	}
	r.revision = r.cursor.Value
	entries, err := r.outboxes.List(ctx)
	for _, entry := range entries {
		if r.outboxesByChannel[entry.Key] = entry; err == nil && len(entry.Value.Pending) > 0 {
			err = r.markChanged(ctx, entry.Key, len(entry.Value.Pending))
		}
	}
	return err
}

func (r *eventRecorder) recordSteps(ctx context.Context, steps <-chan metadata.HistoryStep[partlog.State]) (err error) {
	ticks := time.Tick(electionCheckInterval)
	for err == nil && r.isElected() {
		select {
		case step := <-steps:
			err = r.recordStep(ctx, step)
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
		isCursorOld := r.revision > r.cursor.Value && time.Since(r.committedAt) > cursorInterval
		if err == nil && (len(r.changedChannels) > 0 && len(steps) == 0 || isCursorOld) {
			err = r.commitEvents(ctx)
		}
	}
	return cmp.Or(err, errRecorderReplaced)
}

func (r *eventRecorder) recordStep(ctx context.Context, step metadata.HistoryStep[partlog.State]) error {
	states := map[string]stateEntry{}
	if step.IsSnapshot {
		if r.revision != 0 {
			r.Logger.Warn("etcd has discarded revisions after the webhook cursor; any events in them that have no copy are reported as their net change",
				"first_revision", r.revision, "last_revision", step.Revision)
			if err := r.recordCopies(ctx, step.Revision); err != nil {
				return err
			}
		}
		for channelName := range r.outboxesByChannel {
			states[channelName] = stateEntry{Key: channelName}
		}
	} else {
		r.revision = step.Revision // A snapshot may need several transactions, and counts only once it is complete.
	}
	for _, state := range step.Entries {
		states[state.Key] = state
	}
	for _, state := range states {
		if err := r.recordState(ctx, state, step.Revision); err != nil {
			return err
		}
	}
	r.revision = step.Revision
	return nil
}

// recordState takes a log state that was current at revision. An outbox is deleted with its log state.
func (r *eventRecorder) recordState(ctx context.Context, state stateEntry, revision int64) error {
	entry := r.outboxesByChannel[state.Key]
	outbox := entry.Value
	if r.revision == 0 && !entry.Exists() { // These events precede the first recorder.
		outbox.EventPosition = state.Value.GetEventPosition()
	}
	isDeleted := !state.Exists() && outbox.StateRevision != 0 && revision >= outbox.StateRevision
	state.Revision = cmp.Or(state.Revision, revision)
	outbox = outbox.recordState(state, time.Now().UTC())
	addedCount := len(outbox.Pending) - len(entry.Value.Pending)
	if addedCount == 0 && !isDeleted && outbox.EventPosition == entry.Value.EventPosition {
		return nil
	}
	if entry.Value = outbox; isDeleted {
		entry.Value = Outbox{Pending: outbox.Pending}
	}
	r.outboxesByChannel[state.Key] = entry
	return r.markChanged(ctx, state.Key, max(addedCount, 1))
}

func (r *eventRecorder) markChanged(ctx context.Context, channelName string, eventCount int) error {
	r.changedChannels[channelName] = true
	if r.eventCount += eventCount; r.eventCount < maxTransactionEventCount {
		return nil
	}
	return r.commitEvents(ctx)
}

// commitEvents moves the pending events to the queue. After an error, the recorder must be discarded.
func (r *eventRecorder) commitEvents(ctx context.Context) error {
	var clauses []metadata.Clause
	for channelName := range r.changedChannels {
		added, err := r.buildClauses(channelName)
		if err != nil {
			return err
		}
		clauses = append(clauses, added...)
	}
	cursor, isSwapped, err := r.cursors.CompareAndSwap(ctx, cursorKey, r.cursor.Revision, r.revision, clauses...)
	if !isSwapped {
		return cmp.Or(err, errRecorderReplaced)
	}
	for channelName := range r.changedChannels {
		entry := r.outboxesByChannel[channelName]
		entry.Revision, entry.Value.Pending = cursor.Revision, nil
		if r.outboxesByChannel[channelName] = entry; entry.Value.StateRevision == 0 {
			delete(r.outboxesByChannel, channelName)
		}
	}
	clear(r.changedChannels)
	r.cursor, r.committedAt, r.eventCount = cursor, time.Now(), 0
	return nil
}

func (r *eventRecorder) buildClauses(channelName string) ([]metadata.Clause, error) {
	entry := r.outboxesByChannel[channelName]
	events := entry.Value.Pending
	entry.Value.Pending = nil
	write, err := r.outboxes.BuildPut(channelName, entry.Value)
	if entry.Value.StateRevision == 0 {
		write = r.outboxes.BuildDeletion(channelName)
	}
	// During an upgrade, a control node without the cursor may change the outbox too.
	clauses := []metadata.Clause{r.outboxes.BuildCondition(channelName, entry.Revision), write}
	if err != nil || len(events) == 0 {
		return clauses, err
	}
	write, err = r.batches.BuildPut(fmt.Sprintf("%s/%019d", channelName, r.cursor.Revision), events)
	return append(clauses, write), err
}
