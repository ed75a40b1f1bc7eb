package objectstore

import (
	"context"
	"fmt"
	"io"
	"iter"
	"sync"

	"golang.org/x/sync/semaphore"
)

// maxBlockedCallCount bounds the threads that a hung mount can take.
const maxBlockedCallCount = 512

// interruptibleStore makes each call of a store that blocks in system calls return when its context ends. The call itself continues.
type interruptibleStore struct {
	store Store
	slots *semaphore.Weighted
}

func newInterruptibleStore(store Store) *interruptibleStore {
	return &interruptibleStore{store, semaphore.NewWeighted(maxBlockedCallCount)}
}

// runInterruptibly returns the results of call, or an error once ctx ends. A finalizer closes any file among abandoned results.
func runInterruptibly[Result any](ctx context.Context, s *interruptibleStore, call func() (Result, error)) (_ Result, err error) {
	var result, zero Result
	if s.slots.Acquire(ctx, 1) == nil {
		done := make(chan error, 1)
		go func() {
			defer s.slots.Release(1)
			var err error
			result, err = call()
			done <- err
		}()
		select {
		case err = <-done:
			return result, err
		case <-ctx.Done():
		}
	}
	return zero, fmt.Errorf("the store's file system has not answered: %w", ctx.Err())
}

func (s *interruptibleStore) Get(ctx context.Context, key string) ([]byte, Version, error) {
	type object struct {
		data    []byte
		version Version
	}
	read, err := runInterruptibly(ctx, s, func() (read object, err error) {
		read.data, read.version, err = s.store.Get(ctx, key)
		return read, err
	})
	return read.data, read.version, err
}

func (s *interruptibleStore) OpenRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	body, err := runInterruptibly(ctx, s, func() (io.ReadCloser, error) { return s.store.OpenRange(ctx, key, offset, size) })
	if err != nil {
		return nil, err
	}
	return &interruptibleBody{ctx: ctx, store: s, body: body}, nil
}

func (s *interruptibleStore) Put(ctx context.Context, key string, slices ...[]byte) error {
	_, err := runInterruptibly(ctx, s, func() (struct{}, error) { return struct{}{}, s.store.Put(ctx, key, slices...) })
	return err
}

func (s *interruptibleStore) CompareAndSwap(ctx context.Context, key string, expected Version, data []byte) (Version, error) {
	return runInterruptibly(ctx, s, func() (Version, error) { return s.store.CompareAndSwap(ctx, key, expected, data) })
}

func (s *interruptibleStore) Delete(ctx context.Context, keys ...string) error {
	_, err := runInterruptibly(ctx, s, func() (struct{}, error) { return struct{}{}, s.store.Delete(ctx, keys...) })
	return err
}

// List holds no slot while its caller handles an entry, because that may call the store.
func (s *interruptibleStore) List(ctx context.Context, prefix, afterKey string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var mutex sync.Mutex // It keeps stop from overlapping an abandoned call of next.
		next, stop := iter.Pull2(s.store.List(ctx, prefix, afterKey))
		defer func() {
			go func() {
				mutex.Lock()
				defer mutex.Unlock()
				stop()
			}()
		}()
		for {
			entry, err := runInterruptibly(ctx, s, func() (Entry, error) {
				mutex.Lock()
				defer mutex.Unlock()
				entry, err, _ := next()
				return entry, err
			})
			if err == nil && entry.Key == "" || !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

// interruptibleBody reads into its own buffer, because an abandoned read must not write into the caller's.
type interruptibleBody struct {
	ctx    context.Context
	store  *interruptibleStore
	body   io.ReadCloser
	buffer []byte
}

func (b *interruptibleBody) Read(destination []byte) (int, error) {
	const maxReadSize = 128 << 10
	size := min(len(destination), maxReadSize)
	if len(b.buffer) < size {
		b.buffer = make([]byte, size)
	}
	buffer := b.buffer[:size]
	count, err := runInterruptibly(b.ctx, b.store, func() (int, error) { return b.body.Read(buffer) })
	return copy(destination, buffer[:count]), err
}

func (b *interruptibleBody) Close() error {
	go b.body.Close() // It can block too, and cannot lose anything.
	return nil
}
