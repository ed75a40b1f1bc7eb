package metadata

import (
	"context"
	"encoding/json"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"vaselka/internal/cluster/topology"
)

// A member sends a relay the URLs of only the outputs that are assigned to its process. The assignment is in the same value, so a relay
// gets both in one event. See journal/bugs/security-608-relays-read-all-restream-keys.md.

// ReadsOutputs reports whether request, which Permissions.Authorize has accepted, is a read or a watch of the table of outputs.
func ReadsOutputs(request any) bool {
	var key []byte
	switch request := request.(type) {
	case *etcdserverpb.RangeRequest:
		key = request.Key
	case *etcdserverpb.WatchRequest:
		key = request.GetCreateRequest().GetKey()
	}
	return isInTables(key, nil, outputsTableName)
}

// FilterOutputRange returns a copy of a RangeResponse with only the outputs of the process whose request is handled in ctx.
func FilterOutputRange(ctx context.Context, response proto.Message) (*etcdserverpb.RangeResponse, error) {
	filtered := new(etcdserverpb.RangeResponse)
	err := copyResponse(response, filtered)
	for _, pair := range filtered.Kvs {
		filterOutputs(ctx, pair)
	}
	return filtered, err
}

// FilterOutputEvents is FilterOutputRange for a WatchResponse.
func FilterOutputEvents(ctx context.Context, response proto.Message) (*etcdserverpb.WatchResponse, error) {
	filtered := new(etcdserverpb.WatchResponse)
	err := copyResponse(response, filtered)
	for _, event := range filtered.Events {
		filterOutputs(ctx, event.Kv)
		filterOutputs(ctx, event.PrevKv)
	}
	return filtered, err
}

// copyResponse also takes a source that exists only in its encoding, and that other clients share.
func copyResponse(source, target proto.Message) error {
	data, err := proto.Marshal(source)
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, target)
}

func filterOutputs(ctx context.Context, pair *mvccpb.KeyValue) {
	if len(pair.GetValue()) == 0 || !isInTables(pair.Key, nil, outputsTableName) {
		return
	}
	var stored envelope[ChannelOutputs]
	if json.Unmarshal(pair.Value, &stored) != nil {
		pair.Value = nil // The relay cannot decode that either.
	} else if !isSentBy(ctx, topology.Node{BootID: stored.Value.Relay.BootID}) {
		stored.Value.Outputs = nil
		pair.Value, _ = json.Marshal(stored) // It has no time, or other field that can fail.
	}
}
