package metadata

import "go.etcd.io/etcd/api/v3/etcdserverpb"

// BuildClearing returns the Clause that deletes all keys of the table.
func (t *Table[T]) BuildClearing() Clause {
	keys := t.buildListRequest()
	return Clause{operation: &etcdserverpb.RequestOp{
		Request: &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: keys.Key, RangeEnd: keys.RangeEnd}},
	}}
}
