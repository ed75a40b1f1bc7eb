package control

import (
	"context"
	"math"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wait"
)

// No compaction of etcd's history may discard an event that is not recorded. The embedded etcd is compacted only up to the
// recorder's cursor. For an external one, origins write replication.StateCopies.

const (
	// historySearchTimeout bounds FindCompactionLimit. A watch reports its progress about once a second.
	historySearchTimeout = 5 * time.Second
	copyReclaimInterval  = 5 * time.Second
)

// FindCompactionLimit is a metadata.CursorReader that also passes the revisions without events which follow the stored cursor.
// A full etcd cannot store a later one.
func (s *WebhookSender) FindCompactionLimit(ctx context.Context) (int64, error) {
	recorder, err := s.loadRecorder(ctx)
	if err != nil || recorder.revision == 0 {
		return 0, err
	}
	_, currentRevision, err := s.cursors.ListAtRevision(ctx, 0)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, historySearchTimeout)
	defer cancel()
	limit := recorder.revision
	// The limit that has been reached holds however the watch ends.
	_ = s.States.FollowHistory(ctx, limit, func(step metadata.HistoryStep[partlog.State]) {
		if ctx.Err() != nil || recorder.recordStep(ctx, step) != nil || len(recorder.changedChannels) > 0 {
			cancel()
		} else if limit = step.Revision; limit >= currentRevision {
			cancel()
		}
	})
	return limit, nil
}

// recordCopies takes the place of the history that etcd has discarded before lastRevision.
func (r *eventRecorder) recordCopies(ctx context.Context, lastRevision int64) error {
	if !r.IsEtcdExternal {
		return nil
	}
	return r.copies.VisitCopies(ctx, func(state stateEntry) error {
		if state.Revision <= r.revision || state.Revision > lastRevision {
			return nil
		}
		return r.recordState(ctx, state, state.Revision)
	})
}

// requestCopies precedes a recorder's first cursor, so that every state after a cursor has its copy.
func (s *WebhookSender) requestCopies(ctx context.Context) error {
	if !s.IsEtcdExternal {
		return nil
	}
	return s.copies.StartCopying(ctx)
}

// reclaimCopies deletes the copies that have been recorded, until ctx ends.
func (s *WebhookSender) reclaimCopies(ctx context.Context) {
	for s.IsEtcdExternal && wait.Sleep(ctx, copyReclaimInterval) {
		if !s.isElected() {
			continue
		}
		cursor, err := s.ReadCursor(ctx)
		if err == nil {
			err = s.copies.DeleteCopies(ctx, cursor)
		}
		if err == nil {
			err = s.requestCopies(ctx) // A control node without webhooks may have started.
		}
		if err != nil {
			s.Logger.Debug("the recorded copies of log states were not deleted", "error", err)
		}
	}
}

// DiscardStateCopies returns once etcd has no copies and no request for any. A cluster whose webhooks have been turned off would keep them for good.
func DiscardStateCopies(ctx context.Context, client *metadata.Client) {
	copies := replication.NewStateCopies(client)
	for copies.StopCopying(ctx) != nil || copies.DeleteCopies(ctx, math.MaxInt64) != nil {
		if !wait.Sleep(ctx, copyReclaimInterval) {
			return
		}
	}
}
