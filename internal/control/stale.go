package control

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
)

// staleReadKey is the context key of an *atomic.Bool, which is set once a query has used state that etcd did not confirm.
type staleReadKey struct{}

func recordStaleRead(ctx context.Context) {
	if isStale, isQuery := ctx.Value(staleReadKey{}).(*atomic.Bool); isQuery {
		isStale.Store(true)
	}
}

// runQuery marks the response of handle after a stale read, and replaces its 404, because the object may exist by now.
func runQuery[Response any](request *http.Request, handle func(*http.Request) (Response, error)) (Response, error) {
	var isStale atomic.Bool
	response, err := handle(request.WithContext(context.WithValue(request.Context(), staleReadKey{}, &isStale)))
	if !isStale.Load() {
		return response, err
	}
	if marker, canBeMarked := any(&response).(interface{ MarkStale() }); canBeMarked {
		marker.MarkStale()
	}
	if refusal, isRefusal := errors.AsType[*admin.Error](err); isRefusal && refusal.StatusCode == http.StatusNotFound {
		err = fmt.Errorf("this control node does not reach etcd, and in its last known state %s", refusal.Message)
	}
	return response, err
}

// listLastKnown reads a table that has no cache from etcd, or after readTimeout from this node's member.
func listLastKnown[T any](ctx context.Context, member EtcdMember, table *metadata.Table[T]) ([]T, error) {
	limited, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	entries, err := table.List(limited)
	if err != nil && member != nil {
		if store := member.GetLocalStore(); store != nil {
			recordStaleRead(ctx)
			entries, err = table.ListLocal(ctx, store)
		}
	}
	values := make([]T, len(entries))
	for index, entry := range entries {
		values[index] = entry.Value
	}
	return values, err
}
