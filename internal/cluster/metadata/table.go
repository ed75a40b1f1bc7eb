package metadata

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

const (
	// keyPrefix versions the layout of keys, and formatVersion the encoding of values.
	keyPrefix     = "/vaselka/v1/"
	formatVersion = 1
)

// Entry is one key of a Table. Values are shared between readers, which must not modify them.
type Entry[T any] struct {
	Key   string
	Value T
	// Revision is the etcd revision of the key's last write, or 0 if the key does not exist.
	Revision int64
}

// Exists reports whether the key exists.
func (e Entry[T]) Exists() bool { return e.Revision != 0 }

// Table is a set of JSON values under one key prefix. Its methods with a context are linearizable requests to etcd.
// The others read a cache, which Run maintains.
type Table[T any] struct {
	// OmitsValues leaves the Value of every entry zero, for a node that needs only the keys. It must be set before any use.
	OmitsValues bool

	client *Client
	prefix string
	cache[T]
}

// envelope is the stored form of a value.
type envelope[T any] struct {
	Version int `json:"version"`
	// WriteID makes the bytes of each write unique, so that a hedged request can recognize its own duplicate.
	WriteID uint64 `json:"write_id,string"`
	Value   T      `json:"value"`
}

// NewTable returns the table with the given name, such as "channels".
func NewTable[T any](client *Client, name string) *Table[T] {
	return &Table[T]{
		client: client,
		prefix: keyPrefix + name + "/",
		cache: cache[T]{
			entries: make(map[string]Entry[T]), loaded: make(chan struct{}),
			confirmationRequests: make(chan struct{}, 1), nextConfirmation: make(chan struct{}),
		},
	}
}

// GetClient returns the client that the table uses.
func (t *Table[T]) GetClient() *Client { return t.client }

// Get reads one key. A key that does not exist is not an error.
func (t *Table[T]) Get(ctx context.Context, key string) (Entry[T], error) {
	return t.GetAtRevision(ctx, key, 0)
}

// GetAtRevision reads one key as it was at an etcd revision that has not been compacted. Revision 0 is the present.
func (t *Table[T]) GetAtRevision(ctx context.Context, key string, revision int64) (Entry[T], error) {
	request := t.buildGetRequest(key)
	request.Revision = revision
	response, err := t.client.readRange(ctx, request)
	if err != nil {
		return Entry[T]{}, err
	}
	return t.decodeResponse(key, response)
}

// LocalStore is an etcd member in this process.
type LocalStore interface {
	Range(context.Context, *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error)
	Txn(context.Context, *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error)
}

// GetLocal is Get from what store has applied. It needs no quorum.
func (t *Table[T]) GetLocal(ctx context.Context, store LocalStore, key string) (Entry[T], error) {
	request := t.buildGetRequest(key)
	request.Serializable = true
	response, err := store.Range(ctx, request)
	if err != nil {
		return Entry[T]{}, err
	}
	return t.decodeResponse(key, response)
}

// List reads every key at one revision, in key order.
func (t *Table[T]) List(ctx context.Context) ([]Entry[T], error) {
	entries, _, err := t.ListAtRevision(ctx, 0)
	return entries, err
}

// ListAtRevision is List at a recent revision, or at the current one for 0. It also returns the current revision.
func (t *Table[T]) ListAtRevision(ctx context.Context, revision int64) (entries []Entry[T], currentRevision int64, err error) {
	request := t.buildListRequest()
	request.Revision = revision
	response, err := t.client.readRange(ctx, request)
	if err != nil {
		return nil, 0, err
	}
	entries, err = t.decodeEntries(response)
	return entries, response.Header.Revision, err
}

// ListLocal is List from what store has applied. It needs no quorum.
func (t *Table[T]) ListLocal(ctx context.Context, store LocalStore) ([]Entry[T], error) {
	request := t.buildListRequest()
	request.Serializable = true
	response, err := store.Range(ctx, request)
	if err != nil {
		return nil, err
	}
	return t.decodeEntries(response)
}

func (t *Table[T]) decodeEntries(response *etcdserverpb.RangeResponse) (entries []Entry[T], err error) {
	entries = make([]Entry[T], len(response.Kvs))
	for index, pair := range response.Kvs {
		if entries[index], err = t.decodeEntry(pair); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// Clause is a change of one key, or a condition on it, in the transaction of another.
type Clause struct {
	operation  *etcdserverpb.RequestOp
	comparison *etcdserverpb.Compare
}

// BuildCondition returns the Clause that fails its transaction unless a key has expectedRevision.
func (t *Table[T]) BuildCondition(key string, expectedRevision int64) Clause {
	return Clause{comparison: t.buildComparison(key, expectedRevision)}
}

// BuildPut returns the Clause that sets a key.
func (t *Table[T]) BuildPut(key string, value T) (Clause, error) {
	data, err := encodeValue(value)
	return Clause{operation: &etcdserverpb.RequestOp{
		Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte(t.prefix + key), Value: data}},
	}}, err
}

// BuildDeletion returns the Clause that deletes a key.
func (t *Table[T]) BuildDeletion(key string) Clause {
	return Clause{operation: &etcdserverpb.RequestOp{
		Request: &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: []byte(t.prefix + key)}},
	}}
}

// BuildClearing returns the Clause that deletes all keys of the table.
func (t *Table[T]) BuildClearing() Clause {
	keys := t.buildListRequest()
	return Clause{operation: &etcdserverpb.RequestOp{
		Request: &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: keys.Key, RangeEnd: keys.RangeEnd}},
	}}
}

// BuildClearingBefore returns the Clause that deletes the keys of the table that sort before endKey.
func (t *Table[T]) BuildClearingBefore(endKey string) Clause {
	clause := t.BuildClearing()
	clause.operation.GetRequestDeleteRange().RangeEnd = []byte(t.prefix + endKey)
	return clause
}

// CompareAndSwap writes value, and applies others, if the key's revision is expectedRevision, where 0 means that it
// does not exist. It returns the key's entry afterwards: the new one if isSwapped, and otherwise the one that prevented
// the write.
//
// After an error the write may or may not have been applied.
func (t *Table[T]) CompareAndSwap(ctx context.Context, key string, expectedRevision int64, value T, others ...Clause) (current Entry[T], isSwapped bool, err error) {
	return t.swapValue(ctx, key, value, 0, t.buildTransaction(key, expectedRevision, others))
}

// swapValue adds the write of value to a transaction from buildTransaction, and runs it.
func (t *Table[T]) swapValue(ctx context.Context, key string, value T, leaseID int64, transaction *etcdserverpb.TxnRequest) (current Entry[T], isSwapped bool, err error) {
	write, err := t.BuildPut(key, value)
	if err != nil {
		return Entry[T]{}, false, err
	}
	put := write.operation.GetRequestPut()
	put.Lease = leaseID
	transaction.Success = append(transaction.Success, write.operation)
	response, isRepeated, err := t.client.commitTransaction(ctx, transaction)
	if err != nil {
		return Entry[T]{}, false, err
	}
	if response.Succeeded {
		return Entry[T]{Key: key, Value: value, Revision: response.Header.Revision}, true, nil
	}
	existing := response.Responses[0].GetResponseRange()
	if isRepeated {
		revision, err := t.client.findWrite(ctx, put, transaction.Compare[0].GetModRevision(), existing)
		if err != nil {
			return Entry[T]{}, false, err
		}
		if revision != 0 {
			return Entry[T]{Key: key, Value: value, Revision: revision}, true, nil
		}
	}
	current, err = t.decodeResponse(key, existing)
	return current, false, err
}

// CompareAndDelete deletes the key, and applies others, if its revision is expectedRevision. It reports whether the key
// is now absent.
func (t *Table[T]) CompareAndDelete(ctx context.Context, key string, expectedRevision int64, others ...Clause) (isAbsent bool, err error) {
	response, _, err := t.client.commitTransaction(ctx, t.buildTransaction(key, expectedRevision, append(others, t.BuildDeletion(key))))
	if err != nil {
		return false, err
	}
	return response.Succeeded || len(response.Responses[0].GetResponseRange().Kvs) == 0, nil
}

// Update replaces the key's value with the result of modify, which it calls again after each conflicting write.
// An error from modify ends the update and is returned unchanged. others holds writes for the same transaction.
func (t *Table[T]) Update(ctx context.Context, key string, modify func(Entry[T]) (T, error), others ...Clause) (Entry[T], error) {
	return t.updateWith(ctx, key, modify, func(Entry[T], T) ([]Clause, error) { return others, nil })
}

// updateWith is Update, and applies the writes that buildOthers derives from the previous entry and the new value in the same transaction.
func (t *Table[T]) updateWith(ctx context.Context, key string, modify func(Entry[T]) (T, error), buildOthers func(Entry[T], T) ([]Clause, error)) (Entry[T], error) {
	entry, err := t.Get(ctx, key)
	for isSwapped := false; err == nil && !isSwapped; {
		var value T
		var others []Clause
		if value, err = modify(entry); err == nil {
			others, err = buildOthers(entry, value)
		}
		if err == nil {
			entry, isSwapped, err = t.CompareAndSwap(ctx, key, entry.Revision, value, others...)
		}
	}
	return entry, err
}

// buildTransaction applies clauses if the key has expectedRevision, and reads the key otherwise.
func (t *Table[T]) buildTransaction(key string, expectedRevision int64, clauses []Clause) *etcdserverpb.TxnRequest {
	transaction := &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{t.buildComparison(key, expectedRevision)},
		Failure: []*etcdserverpb.RequestOp{buildReadOperation(t.buildGetRequest(key))},
	}
	for _, clause := range clauses {
		if clause.comparison != nil {
			transaction.Compare = append(transaction.Compare, clause.comparison)
		} else {
			transaction.Success = append(transaction.Success, clause.operation)
		}
	}
	return transaction
}

func (t *Table[T]) buildComparison(key string, expectedRevision int64) *etcdserverpb.Compare {
	return &etcdserverpb.Compare{
		Key:         []byte(t.prefix + key),
		Target:      etcdserverpb.Compare_MOD,
		Result:      etcdserverpb.Compare_EQUAL,
		TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: expectedRevision},
	}
}

func buildReadOperation(request *etcdserverpb.RangeRequest) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: request}}
}

func (t *Table[T]) buildGetRequest(key string) *etcdserverpb.RangeRequest {
	return &etcdserverpb.RangeRequest{Key: []byte(t.prefix + key)}
}

func (t *Table[T]) buildListRequest() *etcdserverpb.RangeRequest {
	end := []byte(t.prefix)
	end[len(end)-1]++
	return &etcdserverpb.RangeRequest{Key: []byte(t.prefix), RangeEnd: end}
}

func (t *Table[T]) decodeResponse(key string, response *etcdserverpb.RangeResponse) (Entry[T], error) {
	if len(response.Kvs) == 0 {
		return Entry[T]{Key: key}, nil
	}
	return t.decodeEntry(response.Kvs[0])
}

func (t *Table[T]) decodeEntry(pair *mvccpb.KeyValue) (Entry[T], error) {
	entry := Entry[T]{Key: string(pair.Key[len(t.prefix):]), Revision: pair.ModRevision}
	if t.OmitsValues {
		return entry, nil
	}
	var stored envelope[T]
	if err := json.Unmarshal(pair.Value, &stored); err != nil {
		return Entry[T]{}, fmt.Errorf("decode etcd key %s: %w", pair.Key, err)
	}
	if stored.Version != formatVersion {
		return Entry[T]{}, fmt.Errorf("etcd key %s has format version %d, expected %d", pair.Key, stored.Version, formatVersion)
	}
	entry.Value = stored.Value
	return entry, nil
}

func encodeValue[T any](value T) ([]byte, error) {
	return json.Marshal(envelope[T]{Version: formatVersion, WriteID: rand.Uint64(), Value: value})
}
