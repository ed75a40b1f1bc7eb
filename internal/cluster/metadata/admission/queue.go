// Package admission bounds the writes that an etcd member has proposed and not applied. etcd executes a proposal even if its client has left,
// and every read waits behind it, so an unbounded queue in Raft makes all requests time out. Here, writes wait in the order of their
// priority, and one that could not finish in time is refused without an effect. See journal/etcd-admission.md.
package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"vaselka/internal/cluster/metadata"
)

const (
	// maxQueueDelay applies to a write without an earlier deadline. Otherwise, a third of its time is left for its execution.
	maxQueueDelay = 2 * time.Second
	// Of every fairShareInterval writes that leave the queue, one is the oldest, so no priority starves.
	fairShareInterval = 8
)

// Queue is the admission control of one member.
type Queue struct {
	mutex  sync.Mutex
	window window
	// waiting is in the order of arrival. The window is closed to each of its writes.
	waiting       []*write
	dequeuedCount int
	// progressed is closed and replaced when a write has succeeded.
	progressed chan struct{}
}

type write struct {
	priority, size int
	admitted       chan struct{}
}

// NewQueue returns the queue of a member. hasRegions reports that the members may be in several regions.
func NewQueue(hasRegions bool) *Queue {
	return &Queue{window: newWindow(hasRegions), progressed: make(chan struct{})}
}

// InterceptRequest is a grpc.UnaryServerInterceptor. Reads and leases never wait.
func (q *Queue) InterceptRequest(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	size := metadata.MeasureWrite(request)
	if _, isTransaction := request.(*etcdserverpb.TxnRequest); !isTransaction || size == 0 {
		return handle(ctx, request)
	}
	if err := q.waitForAdmission(ctx, &write{metadata.ReadWritePriority(ctx), size, make(chan struct{})}); err != nil {
		return nil, err
	}
	startTime := time.Now()
	response, err := handle(ctx, request)
	latency := time.Since(startTime)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err == nil {
		close(q.progressed)
		q.progressed = make(chan struct{})
	}
	if err == nil || latency > targetLatency { // A quick failure says nothing about etcd's capacity.
		q.window.adjustSize(size, latency, len(q.waiting) > 0)
	}
	q.releaseWindow(size)
	return response, err
}

// waitForAdmission returns nil once the write has its share of the window.
func (q *Queue) waitForAdmission(ctx context.Context, w *write) error {
	q.mutex.Lock()
	if q.window.isOpen(w.priority) {
		q.window.usedSize += w.size
		q.mutex.Unlock()
		return nil
	}
	q.waiting = append(q.waiting, w)
	progressed := q.progressed
	q.mutex.Unlock()
	delay := maxQueueDelay
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		delay = min(delay, time.Until(deadline)*2/3)
	}
	for timeout := time.After(delay); ; {
		select {
		case <-w.admitted:
			return nil
		case <-progressed: // A member without a quorum stays silent, so that the client tries another.
			progressed = nil
			metadata.ReportQueuedWrite(ctx)
		case <-timeout:
			q.withdrawWrite(w)
			return metadata.ErrOverloaded
		case <-ctx.Done():
			q.withdrawWrite(w)
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

func (q *Queue) withdrawWrite(w *write) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.waiting, w); index >= 0 {
		q.waiting = slices.Delete(q.waiting, index, index+1)
	} else {
		q.releaseWindow(w.size)
	}
}

// releaseWindow requires the mutex.
func (q *Queue) releaseWindow(size int) {
	for q.window.usedSize -= size; len(q.waiting) > 0; {
		next := slices.MaxFunc(q.waiting, func(a, b *write) int { return a.priority - b.priority }) // It returns the first of equals.
		if !q.window.isOpen(next.priority) {
			return
		}
		if q.dequeuedCount++; q.dequeuedCount%fairShareInterval == 0 {
			next = q.waiting[0]
		}
		index := slices.Index(q.waiting, next)
		q.waiting = slices.Delete(q.waiting, index, index+1)
		q.window.usedSize += next.size
		close(next.admitted)
	}
}
