package metadata

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

const (
	probeInterval = time.Second
	// probeTimeout is how long a watch that is behind a probe's revision may stay silent.
	probeTimeout = 2 * time.Second
	retryDelay   = 200 * time.Millisecond
)

// errHistoryLost means that the watch cannot resume from the cache's revision, so the table must be read again.
var errHistoryLost = errors.New("etcd has no history from the cached revision")

var errMemberChanged = errors.New("the watched etcd member is slower than another")

// watcher is the state of Table.Run.
type watcher[T any] struct {
	table *Table[T]
	// revision is the revision that the cache has reached, or 0 if the table must be read.
	revision  int64
	historyID string
	loggedAt  time.Time
}

// Run maintains the cache until ctx ends. It must be called at most once.
func (t *Table[T]) Run(ctx context.Context) {
	watcher := watcher[T]{table: t}
	for {
		err := watcher.synchronize(ctx)
		if errors.Is(err, errMemberChanged) {
			continue
		}
		if errors.Is(err, errHistoryLost) {
			watcher.revision = 0
		}
		if !sleepWithJitter(ctx, retryDelay) {
			return
		}
		watcher.logInterruption(err)
	}
}

func (w *watcher[T]) logInterruption(err error) {
	if time.Since(w.loggedAt) > 10*time.Second {
		w.loggedAt = time.Now()
		w.table.client.logger.Warn("etcd watch is interrupted; serving from the cache", "prefix", w.table.prefix, "error", err)
	}
}

// synchronize reads the table if necessary, and then follows a watch until it fails.
func (w *watcher[T]) synchronize(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pending, err := w.table.client.sendProbe(ctx)
	if err != nil {
		return err
	}
	if w.revision == 0 || !w.sharesHistory(pending, w.revision) {
		if err := w.loadEntries(ctx); err != nil {
			return err
		}
		w.historyID = pending.historyID
	}
	deadline := time.AfterFunc(probeTimeout, func() { cancel(errors.New("the watch is behind and silent")) })
	defer deadline.Stop()
	stream, err := w.openStream(ctx, pending.member)
	for err == nil {
		if err = w.catchUp(stream, pending, deadline); err != nil {
			break
		}
		deadline.Stop()
		if pending, err = w.followUntilProbe(ctx, stream); err == nil {
			deadline.Reset(probeTimeout)
		}
	}
	return errors.Join(context.Cause(ctx), err)
}

func (w *watcher[T]) loadEntries(ctx context.Context) error {
	table, startedAt := w.table, time.Now()
	response, _, err := table.client.readRange(ctx, table.buildListRequest())
	if err != nil {
		return err
	}
	isListed := make(map[string]bool, len(response.Kvs))
	for _, pair := range response.Kvs {
		isListed[string(pair.Key)] = true
		w.applyWrite(pair)
	}
	for _, entry := range table.ListCached() {
		if !isListed[table.prefix+entry.Key] {
			table.applyEntry(Entry[T]{Key: entry.Key})
		}
	}
	w.revision = response.Header.Revision
	table.confirm(startedAt)
	return nil
}

// sharesHistory reports whether a probe that started when the cache was at knownRevision comes from the same etcd.
func (w *watcher[T]) sharesHistory(result probe, knownRevision int64) bool {
	return result.historyID == w.historyID && result.revision >= knownRevision
}

// watchStream adapts a gRPC watch to a channel, which is closed after err is set.
type watchStream struct {
	etcdserverpb.Watch_WatchClient
	member    *member
	responses chan *etcdserverpb.WatchResponse
	err       error
}

func (w *watcher[T]) openStream(ctx context.Context, member *member) (*watchStream, error) {
	client, err := member.Watch(ctx)
	if err != nil {
		return nil, err
	}
	stream := &watchStream{Watch_WatchClient: client, member: member, responses: make(chan *etcdserverpb.WatchResponse)}
	go func() {
		defer close(stream.responses)
		for stream.err == nil {
			var response *etcdserverpb.WatchResponse
			if response, stream.err = client.Recv(); stream.err == nil {
				select {
				case stream.responses <- response:
				case <-ctx.Done():
					stream.err = ctx.Err()
				}
			}
		}
	}()
	keys := w.table.buildListRequest()
	// The watch starts at the cached revision, not after it: etcd answers no progress request for a watch whose
	// start is in the future. Replaying that revision changes nothing in the cache.
	return stream, client.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{Key: keys.Key, RangeEnd: keys.RangeEnd, StartRevision: w.revision},
	}})
}

// catchUp applies responses until the cache has reached the probe's revision. The revision may belong to a key of
// another table, so the member is asked to report its progress; it ignores the request while it replays history.
func (w *watcher[T]) catchUp(stream *watchStream, pending probe, deadline *time.Timer) error {
	for progressTimer := time.After(0); w.revision < pending.revision; {
		select {
		case response := <-stream.responses:
			if err := w.applyResponse(stream, response); err != nil {
				return err
			}
			if len(response.Events) > 0 {
				deadline.Reset(probeTimeout)
			}
		case <-progressTimer:
			progressTimer = time.After(retryDelay)
			err := stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_ProgressRequest{
				ProgressRequest: &etcdserverpb.WatchProgressRequest{},
			}})
			if err != nil {
				return err
			}
		}
	}
	w.table.confirm(pending.startedAt)
	return nil
}

// followUntilProbe applies responses until the next probe has been answered.
func (w *watcher[T]) followUntilProbe(ctx context.Context, stream *watchStream) (probe, error) {
	var next probe
	probeResult := make(chan error, 1)
	knownRevision := w.revision
	timer := time.AfterFunc(probeInterval, func() {
		var err error
		next, err = w.table.client.sendProbe(ctx)
		probeResult <- err
	})
	defer timer.Stop()
	var respondedAt time.Time
	for {
		select {
		case response := <-stream.responses:
			if err := w.applyResponse(stream, response); err != nil {
				return probe{}, err
			}
			respondedAt = time.Now()
		case err := <-probeResult:
			if err != nil {
				// The stream is kept: it may still work, and opening another would add to an overload.
				w.logInterruption(err)
				timer.Reset(retryDelay)
				continue
			}
			if !w.sharesHistory(next, knownRevision) {
				return probe{}, fmt.Errorf("%w: the cluster was rebuilt or restored", errHistoryLost)
			}
			// Requests have left the watched member. Waiting for its timeout would delay the next change.
			if next.member != stream.member && respondedAt.Before(next.startedAt) {
				return probe{}, errMemberChanged
			}
			return next, nil
		}
	}
}

func (w *watcher[T]) applyResponse(stream *watchStream, response *etcdserverpb.WatchResponse) error {
	switch {
	case response == nil:
		return stream.err
	case response.CompactRevision != 0:
		return fmt.Errorf("%w: compacted at revision %d", errHistoryLost, response.CompactRevision)
	case response.Canceled:
		return fmt.Errorf("etcd canceled the watch: %s", response.CancelReason)
	case len(response.Events) == 0 && !response.Created:
		w.revision = max(w.revision, response.Header.Revision)
	}
	for _, event := range response.Events {
		if event.Type == mvccpb.DELETE {
			w.table.applyEntry(Entry[T]{Key: string(event.Kv.Key[len(w.table.prefix):])})
		} else {
			w.applyWrite(event.Kv)
		}
		w.revision = event.Kv.ModRevision
	}
	return nil
}

// applyWrite skips a value that it cannot decode, so that one bad key does not stop the updates of all others.
func (w *watcher[T]) applyWrite(pair *mvccpb.KeyValue) {
	entry, err := w.table.decodeEntry(pair)
	if err != nil {
		w.table.client.logger.Error("ignoring an etcd value", "error", err)
		return
	}
	w.table.applyEntry(entry)
}
