package metadata

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// maxBatchSize keeps a transaction of several swaps well below etcd's limit of 1.5 MiB per request.
const maxBatchSize = 512 << 10

// Swap is one conditional write of CompareAndSwapAll.
type Swap[T any] struct {
	Key              string
	ExpectedRevision int64
	Value            T
	// Clauses are applied with Value, or not at all.
	Clauses []Clause

	// Current is the key's entry afterwards. It still has ExpectedRevision if a condition in Clauses has failed.
	Current Entry[T]
	// After an error the write may or may not have been applied.
	Err error
	// Size is that of the encoded request.
	Size int

	transaction *etcdserverpb.TxnRequest
}

// CompareAndSwapAll applies each of swaps whose own conditions hold, and sets their results. They must not write the same key. Unless one of
// them fails, they share a transaction, which costs etcd one proposal and one sync.
func (t *Table[T]) CompareAndSwapAll(ctx context.Context, swaps []*Swap[T]) {
	var encoded []*Swap[T]
	for _, swap := range swaps {
		var write Clause
		if write, swap.Err = t.BuildPut(swap.Key, swap.Value); swap.Err == nil {
			swap.transaction = t.buildTransaction(swap.Key, swap.ExpectedRevision, swap.Clauses)
			swap.transaction.Success = append(swap.transaction.Success, write.operation)
			swap.Size, encoded = proto.Size(swap.transaction), append(encoded, swap)
		}
	}
	for len(encoded) > 0 {
		encoded = t.commitBatch(ctx, encoded)
	}
}

// commitBatch returns the swaps that only another one's conflict has prevented. Origins may not nest transactions, so one comparison fails all.
func (t *Table[T]) commitBatch(ctx context.Context, swaps []*Swap[T]) (remaining []*Swap[T]) {
	batch, size := new(etcdserverpb.TxnRequest), 0
	for _, swap := range swaps {
		batch.Compare, batch.Success = append(batch.Compare, swap.transaction.Compare...), append(batch.Success, swap.transaction.Success...)
		batch.Failure, size = append(batch.Failure, swap.transaction.Failure...), size+swap.Size
	}
	if len(swaps) > 1 && (size > maxBatchSize || max(len(batch.Compare), len(batch.Success)) > maxOperationCount) {
		return t.commitHalves(ctx, swaps)
	}
	// A repeated transaction needs no search for its first attempt, because the caller learns only the current entries.
	response, _, err := t.client.commitTransaction(ctx, batch)
	for index, swap := range swaps {
		switch {
		case err != nil:
			swap.Err = err
		case response.Succeeded:
			swap.Current = Entry[T]{Key: swap.Key, Value: swap.Value, Revision: response.Header.Revision}
		default:
			swap.Current, swap.Err = t.decodeResponse(swap.Key, response.Responses[index].GetResponseRange())
			if swap.Err == nil && swap.Current.Revision == swap.ExpectedRevision && len(swaps) > 1 {
				remaining = append(remaining, swap)
			}
		}
	}
	if len(remaining) == len(swaps) { // The response does not say whose clause has failed.
		return t.commitHalves(ctx, swaps)
	}
	return remaining
}

func (t *Table[T]) commitHalves(ctx context.Context, swaps []*Swap[T]) (remaining []*Swap[T]) {
	var first sync.WaitGroup
	first.Go(func() { remaining = t.commitBatch(ctx, swaps[:len(swaps)/2]) })
	second := t.commitBatch(ctx, swaps[len(swaps)/2:])
	first.Wait()
	return append(remaining, second...)
}
