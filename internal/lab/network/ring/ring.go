// Package ring provides a first-in, first-out queue that does not allocate once it has reached its working size.
package ring

import "vaselka/internal/transport/prefetch"

// Queue is a ring buffer that grows on demand; its owner bounds it. The zero value is empty.
type Queue[T any] struct {
	// The length of items is zero or a power of two.
	items       []T
	head, count int
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return q.count }

// At returns the item at index, counted from the oldest. The pointer is valid until the next Push or Pop.
func (q *Queue[T]) At(index int) *T { return &q.items[(q.head+index)&(len(q.items)-1)] }

// Push appends item.
func (q *Queue[T]) Push(item T) {
	if q.count == len(q.items) {
		q.grow()
	}
	*q.At(q.count) = item
	q.count++
}

// Pop removes and returns the oldest item. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	var item T
	item, q.items[q.head] = q.items[q.head], item
	q.head = (q.head + 1) & (len(q.items) - 1)
	if q.count--; q.count == 0 {
		q.head = 0 // A queue that is often empty then keeps to the same few cache lines.
	}
	return item
}

// Prefetch starts to load the items, and the room for a few more, into the processor's cache.
func (q *Queue[T]) Prefetch() {
	const spareCount = 4
	end := q.head + min(q.count+spareCount, len(q.items))
	prefetch.LoadSlice(q.items[q.head:min(end, len(q.items))])
	if end > len(q.items) {
		prefetch.LoadSlice(q.items[:end-len(q.items)])
	}
}

func (q *Queue[T]) grow() {
	items := make([]T, max(4, 2*len(q.items)))
	copy(items[copy(items, q.items[q.head:]):], q.items[:q.head])
	q.items, q.head = items, 0
}
