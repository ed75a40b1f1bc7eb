// Package clientshare divides a limited resource among clients. No client has a limit of its own, because a carrier puts many
// viewers behind one address: when the resource is full, the client that uses most of it yields. See journal/client-shares.md.
package clientshare

import (
	"net/netip"
	"slices"
	"sort"
)

// sourcePrefixLength is that of the largest IPv6 network that is usually assigned to one subscriber.
const sourcePrefixLength = 48

// IdentifySource returns the same bytes for all addresses of one client.
func IdentifySource(address netip.Addr) [16]byte {
	if address = address.Unmap(); address.Is6() {
		address = netip.PrefixFrom(address, sourcePrefixLength).Masked().Addr()
	}
	return address.As16()
}

// Client is one connection of a source.
type Client struct {
	// Source is a result of IdentifySource.
	Source [16]byte
	// Connection is any comparable value.
	Connection any
}

// Counter counts the units of a resource that clients use. The zero value is empty.
type Counter struct {
	bySource     map[[16]byte]int
	byConnection map[Client]int
}

// Add changes the count of client by delta.
func (c *Counter) Add(client Client, delta int) {
	if c.bySource == nil {
		c.bySource, c.byConnection = map[[16]byte]int{}, map[Client]int{}
	}
	addCount(c.bySource, client.Source, delta)
	addCount(c.byConnection, client, delta)
}

func addCount[K comparable](counts map[K]int, key K, delta int) {
	if counts[key] += delta; counts[key] == 0 {
		delete(counts, key)
	}
}

// MeasureUsage returns the product of the counts of client's source and of its connection. Further connections therefore give a
// source little advantage, and the viewers behind one address are protected from each other too.
func (c *Counter) MeasureUsage(client Client) int {
	return c.bySource[client.Source] * c.byConnection[client]
}

// Queue orders items by their client's usage of the queue at their arrival, and then by arrival. The zero value is empty.
type Queue[T any] struct {
	entries []entry[T]
	counter Counter
}

type entry[T any] struct {
	item   T
	client Client
	usage  int
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return len(q.entries) }

// Push adds an item.
func (q *Queue[T]) Push(client Client, item T) {
	q.counter.Add(client, 1)
	usage := q.counter.MeasureUsage(client)
	index := sort.Search(len(q.entries), func(index int) bool { return q.entries[index].usage > usage })
	q.entries = slices.Insert(q.entries, index, entry[T]{item, client, usage})
}

// PopFirst removes the item to serve next. The queue must not be empty.
func (q *Queue[T]) PopFirst() T {
	first := q.entries[0]
	q.entries[0], q.entries = entry[T]{}, q.entries[1:]
	q.counter.Add(first.client, -1)
	return first.item
}

// PopLast removes the item to refuse next. The queue must not be empty.
func (q *Queue[T]) PopLast() T {
	last := q.entries[len(q.entries)-1]
	q.entries = slices.Delete(q.entries, len(q.entries)-1, len(q.entries))
	q.counter.Add(last.client, -1)
	return last.item
}

// DeleteFunc removes the items for which isDeleted returns true. That function must not use the queue.
func (q *Queue[T]) DeleteFunc(isDeleted func(T) bool) {
	q.entries = slices.DeleteFunc(q.entries, func(queued entry[T]) bool {
		if !isDeleted(queued.item) {
			return false
		}
		q.counter.Add(queued.client, -1)
		return true
	})
}
