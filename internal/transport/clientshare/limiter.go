package clientshare

import (
	"context"
	"sync"
)

// Limiter bounds the number of running operations by canceling the last one of a Queue. It is safe for concurrent use.
type Limiter struct {
	mutex    sync.Mutex
	maxCount int
	running  Queue[*context.CancelFunc]
}

// NewLimiter returns a limiter for maxCount operations.
func NewLimiter(maxCount int) *Limiter { return &Limiter{maxCount: maxCount} }

// Admit returns the context of a new operation, which is canceled when the operation must yield, possibly at once. An operation
// that has not yielded must call release at its end.
func (l *Limiter) Admit(client Client) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(context.Background())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.running.Push(client, &cancel); l.running.Len() > l.maxCount {
		(*l.running.PopLast())()
	}
	return ctx, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if ctx.Err() == nil {
			l.running.DeleteFunc(func(operation *context.CancelFunc) bool { return operation == &cancel })
			cancel()
		}
	}
}
