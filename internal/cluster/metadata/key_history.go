package metadata

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// FindVersion returns the first version of a key, from that at revision on, that is absent or whose value matches. It reads etcd's history,
// and waits for such a version for at most requestTimeout.
func (t *Table[T]) FindVersion(ctx context.Context, key string, revision int64, matches func(T) bool) (Entry[T], error) {
	entry, err := t.GetAtRevision(ctx, key, revision)
	if err != nil || !entry.Exists() || matches(entry.Value) {
		return entry, err
	}
	request := &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{Key: t.buildGetRequest(key).Key, StartRevision: revision + 1},
	}}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// The wait is no sign of a slow member, so it is not hedged. The read has just selected one that answers.
	stream, err := t.client.members[t.client.preferredIndex.Load()].Watch(ctx)
	if err == nil {
		err = stream.Send(request)
	}
	for err == nil {
		var response *etcdserverpb.WatchResponse
		if response, err = stream.Recv(); response.GetCanceled() {
			err = fmt.Errorf("etcd has canceled the watch: %s", response.CancelReason)
		}
		for _, event := range response.GetEvents() {
			if event.Type == mvccpb.DELETE {
				return Entry[T]{Key: key}, nil
			}
			if entry, err := t.decodeEntry(event.Kv); err != nil || matches(entry.Value) {
				return entry, err
			}
		}
	}
	return Entry[T]{}, fmt.Errorf("follow the key %q from revision %d: %w", key, revision, err)
}
