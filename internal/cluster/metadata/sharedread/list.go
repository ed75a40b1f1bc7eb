package sharedread

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// listReader runs one linearizable read or count of each table at a time. The requests that arrive meanwhile share the next one, which starts
// after all of them, and so is linearizable for each.
type listReader struct {
	mutex  sync.Mutex
	queues map[listKey]*listQueue
}

type listKey struct {
	prefix                  string
	isKeysOnly, isCountOnly bool
}

// listQueue exists while runReads does. next is nil, or has not started.
type listQueue struct {
	next *listRead
}

// listRead sets response or err, and then closes done. It is canceled when its last client has left.
type listRead struct {
	run         func() (any, error)
	cancel      context.CancelFunc
	clientCount int

	done     chan struct{}
	response []byte
	err      error
}

func (r *listReader) interceptRequest(ctx context.Context, message any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	request, _ := message.(*etcdserverpb.RangeRequest)
	if !isTableRange(request.GetKey(), request.GetRangeEnd()) ||
		!proto.Equal(request, &etcdserverpb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd, KeysOnly: request.KeysOnly, CountOnly: request.CountOnly}) {
		return handle(ctx, message)
	}
	key := listKey{string(request.Key), request.KeysOnly, request.CountOnly}
	queue, read := r.joinRead(ctx, key, func(ctx context.Context) (any, error) { return handle(ctx, request) })
	defer r.leaveRead(queue, read)
	select {
	case <-read.done:
		if read.err != nil {
			return nil, read.err
		}
		return newEncodedMessage(read.response), nil
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

func (r *listReader) joinRead(ctx context.Context, key listKey, run func(context.Context) (any, error)) (*listQueue, *listRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.queues[key]
	if queue == nil {
		queue = new(listQueue)
		r.queues[key] = queue
		go r.runReads(key, queue)
	}
	if queue.next == nil {
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		queue.next = &listRead{run: func() (any, error) { return run(ctx) }, cancel: cancel, done: make(chan struct{})}
	}
	queue.next.clientCount++
	return queue, queue.next
}

func (r *listReader) leaveRead(queue *listQueue, read *listRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if read.clientCount--; read.clientCount == 0 {
		if read.cancel(); queue.next == read {
			queue.next = nil
		}
	}
}

func (r *listReader) runReads(key listKey, queue *listQueue) {
	for {
		r.mutex.Lock()
		read := queue.next
		if queue.next = nil; read == nil {
			delete(r.queues, key)
			r.mutex.Unlock()
			return
		}
		r.mutex.Unlock()
		var response any
		if response, read.err = read.run(); read.err == nil {
			read.response, read.err = proto.Marshal(response.(proto.Message))
		}
		close(read.done)
	}
}
