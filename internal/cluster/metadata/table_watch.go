package metadata

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// tableTarget is the watchTarget that maintains a Table's cache.
type tableTarget[T any] struct {
	*Table[T]
}

// Run maintains the cache until ctx ends. It must be called at most once.
func (t *Table[T]) Run(ctx context.Context) {
	watcher := watcher{client: t.client, prefix: t.prefix, target: &tableTarget[T]{Table: t}, probeRequests: t.confirmationRequests}
	watcher.run(ctx)
}

func (t *tableTarget[T]) discardHistory() { t.revision.Store(0) }

func (t *tableTarget[T]) hasReached(pending probe) bool { return t.Revision() >= pending.revision }

func (t *tableTarget[T]) startWatches(ctx context.Context, stream *watchStream) error {
	if t.Revision() == 0 {
		if err := t.loadEntries(ctx, stream); err != nil {
			return err
		}
	}
	keys := t.buildListRequest()
	// The watch starts at the cached revision, not after it: etcd answers no progress request for a watch whose
	// start is in the future. Replaying that revision changes nothing in the cache.
	return stream.sendRequest(buildCreateRequest(&etcdserverpb.WatchCreateRequest{Key: keys.Key, RangeEnd: keys.RangeEnd, StartRevision: t.Revision()}))
}

// loadEntries is neither hedged nor timed out: it is slow when many nodes load at once, and duplicates would multiply
// their load. The member has just answered a probe, and the connection's keepalive detects its failure.
func (t *tableTarget[T]) loadEntries(ctx context.Context, stream *watchStream) error {
	startedAt, request := time.Now(), t.buildListRequest()
	request.KeysOnly = t.OmitsValues
	response, err := stream.member.Range(ctx, request)
	if err != nil {
		return err
	}
	t.changeRevision.Store(response.Header.Revision)
	isListed := make(map[string]bool, len(response.Kvs))
	for _, pair := range response.Kvs {
		isListed[string(pair.Key)] = true
		t.deliverWrite(pair, t.applyEntry)
	}
	for _, entry := range t.ListCached() {
		if !isListed[t.prefix+entry.Key] {
			t.applyEntry(Entry[T]{Key: entry.Key})
		}
	}
	t.revision.Store(response.Header.Revision)
	t.confirm(startedAt)
	return nil
}

func (t *tableTarget[T]) applyResponse(response *etcdserverpb.WatchResponse) error {
	if response.Canceled {
		return newCancellationError(response)
	}
	if isProgressReport(response) {
		t.revision.Store(max(t.Revision(), response.Header.Revision))
	}
	for _, event := range response.Events {
		t.changeRevision.Store(event.Kv.ModRevision)
		t.deliverEvent(event, t.applyEntry)
		t.revision.Store(event.Kv.ModRevision)
	}
	return nil
}

func (t *Table[T]) deliverEvent(event *mvccpb.Event, deliver func(Entry[T])) {
	if event.Type == mvccpb.DELETE {
		deliver(Entry[T]{Key: string(event.Kv.Key[len(t.prefix):])})
	} else {
		t.deliverWrite(event.Kv, deliver)
	}
}

// deliverWrite skips a value that it cannot decode, so that one bad key does not stop the updates of all others.
func (t *Table[T]) deliverWrite(pair *mvccpb.KeyValue, deliver func(Entry[T])) {
	entry, err := t.decodeEntry(pair)
	if err != nil {
		t.client.logger.Error("ignoring an etcd value", "error", err)
		return
	}
	deliver(entry)
}
