package metadata

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// maxOperationCount is etcd's default limit on the operations of one transaction.
const maxOperationCount = 128

// Selection watches a changing set of a Table's keys, so that etcd sends a write only to the nodes that need it.
// All of its watches share one stream, and it has at most one linearizable read in flight.
type Selection[T any] struct {
	table                *Table[T]
	deliver              func(entry Entry[T], revision int64)
	confirmationRequests chan struct{}
	// hasUnreadKeys and hasNewKeys wake runReads and runLocalReads.
	hasUnreadKeys, hasNewKeys chan struct{}

	mutex       sync.Mutex
	keys        map[string]*selectedKey
	keysByID    map[int64]*selectedKey
	lastWatchID int64
	// requests wait to be sent on the current stream, and hasRequests is nil while there is none.
	requests    []*etcdserverpb.WatchRequest
	hasRequests chan struct{}
	confirmedAt time.Time
}

// selectedKey is watched from the present, because etcd replays history for a watch only every 100 ms and reports
// no progress meanwhile. A read covers the writes before the watch.
type selectedKey struct {
	name    string
	watchID int64
	addedAt time.Time
	// watchRevision is the revision after which the watch delivers every write, or 0 until etcd has created it.
	watchRevision int64
	// revision is the revision up to which the key's value has been delivered, or 0 until it has been read.
	revision int64
	// isReadLocally reports that runLocalReads has requested the key.
	isReadLocally bool
}

func (k *selectedKey) needsRead() bool { return k.revision == 0 || k.revision < k.watchRevision }

// NewSelection returns an empty selection. It passes deliver the entry of each key that is added, whether or not the
// key exists, and then its changes. Entries may be repeated or out of order, so each comes with a revision at which it
// was current. deliver must not block.
func NewSelection[T any](table *Table[T], deliver func(entry Entry[T], revision int64)) *Selection[T] {
	return &Selection[T]{
		table: table, deliver: deliver, hasUnreadKeys: make(chan struct{}, 1), hasNewKeys: make(chan struct{}, 1),
		confirmationRequests: make(chan struct{}, 1),
		keys:                 map[string]*selectedKey{}, keysByID: map[int64]*selectedKey{},
	}
}

// Run maintains the watches until ctx ends. It must be called at most once.
func (s *Selection[T]) Run(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	readers.Go(func() { s.runReads(ctx) })
	if s.table.client.PrefersNearestMember {
		readers.Go(func() { s.runLocalReads(ctx) })
	}
	watcher := watcher{client: s.table.client, prefix: s.table.prefix, target: s, probeRequests: s.confirmationRequests, isUrgent: true}
	watcher.run(ctx)
}

// AddKey starts to watch a key that is not selected. It does not block.
func (s *Selection[T]) AddKey(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastWatchID++
	key := &selectedKey{name: name, watchID: s.lastWatchID, addedAt: time.Now()}
	s.keys[name], s.keysByID[key.watchID] = key, key
	s.requestWatch(key)
	signal(s.hasUnreadKeys)
	signal(s.hasNewKeys)
}

// RemoveKey stops watching a selected key. It does not block.
func (s *Selection[T]) RemoveKey(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	watchID := s.keys[name].watchID
	delete(s.keys, name)
	delete(s.keysByID, watchID)
	s.queueRequest(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CancelRequest{
		CancelRequest: &etcdserverpb.WatchCancelRequest{WatchId: watchID},
	}})
}

// ConfirmationTime returns a time such that, for the keys that were added before it, every write that completed
// before it has been delivered. It advances about once a second while etcd has a quorum and is reachable.
func (s *Selection[T]) ConfirmationTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.confirmedAt
}

// RequestConfirmation makes ConfirmationTime advance early. It does not block.
func (s *Selection[T]) RequestConfirmation() { signal(s.confirmationRequests) }

func (s *Selection[T]) requestWatch(key *selectedKey) {
	key.watchRevision = 0
	s.queueRequest(buildCreateRequest(&etcdserverpb.WatchCreateRequest{Key: []byte(s.table.prefix + key.name), WatchId: key.watchID}))
}

// queueRequest drops the request while there is no stream, because the next one starts from the set of keys.
func (s *Selection[T]) queueRequest(request *etcdserverpb.WatchRequest) {
	if s.hasRequests != nil {
		s.requests = append(s.requests, request)
		signal(s.hasRequests)
	}
}

func (s *Selection[T]) startWatches(ctx context.Context, stream *watchStream) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requests, s.hasRequests = nil, make(chan struct{}, 1)
	for _, key := range s.keys {
		s.requestWatch(key)
	}
	go s.sendRequests(ctx, stream, s.hasRequests)
	return nil
}

// sendRequests runs until its stream ends. hasRequests identifies the stream.
func (s *Selection[T]) sendRequests(ctx context.Context, stream *watchStream, hasRequests chan struct{}) {
	for ctx.Err() == nil {
		select {
		case <-hasRequests:
		case <-ctx.Done():
		}
		var requests []*etcdserverpb.WatchRequest
		s.mutex.Lock()
		if s.hasRequests == hasRequests {
			requests, s.requests = s.requests, nil
		}
		s.mutex.Unlock()
		for _, request := range requests {
			_ = stream.sendRequest(request) // The stream's responses end with the error.
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasRequests == hasRequests {
		s.requests, s.hasRequests = nil, nil
	}
}

func (s *Selection[T]) applyResponse(response *etcdserverpb.WatchResponse) error {
	for _, event := range response.Events {
		s.table.deliverEvent(event, func(entry Entry[T]) { s.deliver(entry, event.Kv.ModRevision) })
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch key := s.keysByID[response.WatchId]; {
	case response.Canceled && (response.Created || key != nil):
		return newCancellationError(response)
	case response.Created && key != nil:
		key.watchRevision = response.Header.Revision
		signal(s.hasUnreadKeys)
	case isProgressReport(response):
		for _, key := range s.keys {
			if key.watchRevision != 0 && !key.needsRead() {
				key.revision = max(key.revision, response.Header.Revision)
			}
		}
	}
	return nil
}

func (s *Selection[T]) discardHistory() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range s.keys {
		key.revision = 0
	}
}

func (s *Selection[T]) hasReached(pending probe) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range s.keys {
		if key.revision < pending.revision && !key.addedAt.After(pending.startedAt) {
			return false
		}
	}
	return true
}

func (s *Selection[T]) confirm(probeStart time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.confirmedAt = probeStart
}

func (s *Selection[T]) runReads(ctx context.Context) {
	for ctx.Err() == nil {
		if keys, request := s.buildReadRequest(); len(keys) == 0 {
			select {
			case <-s.hasUnreadKeys:
			case <-ctx.Done():
			}
		} else if s.readKeys(ctx, keys, request) != nil {
			sleepWithJitter(ctx, minProbeInterval/2) // The watcher logs an outage.
		}
	}
}

// buildReadRequest puts the keys that have never been read first, because a takeover may be waiting for them.
func (s *Selection[T]) buildReadRequest() (keys []*selectedKey, request *etcdserverpb.TxnRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request = new(etcdserverpb.TxnRequest)
	for _, isFirstRead := range []bool{true, false} {
		for _, key := range s.keys {
			if key.needsRead() && (key.revision == 0) == isFirstRead && len(keys) < maxOperationCount {
				read := s.table.buildGetRequest(key.name)
				read.MinModRevision = key.revision + 1
				keys, request.Success = append(keys, key), append(request.Success, buildReadOperation(read))
			}
		}
	}
	return keys, request
}

func (s *Selection[T]) readKeys(ctx context.Context, keys []*selectedKey, request *etcdserverpb.TxnRequest) error {
	response, _, err := callMembers(ctx, s.table.client, func(ctx context.Context, member *member) (*etcdserverpb.TxnResponse, error) {
		return member.Txn(ctx, request)
	})
	if err != nil {
		return err
	}
	s.deliverReads(keys, response)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		key.revision = max(key.revision, response.Header.Revision)
	}
	return nil
}

func (s *Selection[T]) deliverReads(keys []*selectedKey, response *etcdserverpb.TxnResponse) {
	for index, key := range keys {
		// Count includes a value that MinModRevision has filtered out as unchanged.
		if result := response.Responses[index].GetResponseRange(); result.Count == 0 {
			s.deliver(Entry[T]{Key: key.name}, response.Header.Revision)
		} else if len(result.Kvs) > 0 {
			s.table.deliverWrite(result.Kvs[0], func(entry Entry[T]) { s.deliver(entry, entry.Revision) })
		}
	}
}

// runLocalReads delivers the nearest member's value of each new key, which may be old and confirms nothing. It needs no leader, so a
// takeover starts without a round trip to another region, and during an election.
func (s *Selection[T]) runLocalReads(ctx context.Context) {
	for ctx.Err() == nil {
		keys, request := s.buildLocalReadRequest()
		if len(keys) == 0 {
			select {
			case <-s.hasNewKeys:
			case <-ctx.Done():
			}
		} else if response, err := s.table.client.readNearestMember(ctx, request); err == nil { // After an error, runReads delivers the keys.
			s.deliverReads(keys, response)
		}
	}
}

func (s *Selection[T]) buildLocalReadRequest() (keys []*selectedKey, request *etcdserverpb.TxnRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request = new(etcdserverpb.TxnRequest)
	for _, key := range s.keys {
		if key.revision == 0 && !key.isReadLocally && len(keys) < maxOperationCount {
			read := s.table.buildGetRequest(key.name)
			key.isReadLocally, read.Serializable = true, true
			keys, request.Success = append(keys, key), append(request.Success, buildReadOperation(read))
		}
	}
	return keys, request
}
