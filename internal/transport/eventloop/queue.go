package eventloop

// queue is a first-in, first-out ring buffer. Each of the loop's queues holds a connection at most once, apart from
// canceled writes, which bounds it.
type queue[T any] struct {
	// items has a length of 0 or a power of two.
	items  []T
	head   int
	length int
}

func (q *queue[T]) len() int { return q.length }

func (q *queue[T]) push(item T) {
	if q.length == len(q.items) {
		items := make([]T, max(2*q.length, 16))
		count := copy(items, q.items[q.head:])
		copy(items[count:], q.items[:q.head])
		q.items, q.head = items, 0
	}
	q.items[(q.head+q.length)&(len(q.items)-1)] = item
	q.length++
}

func (q *queue[T]) peek() T { return q.items[q.head] }

func (q *queue[T]) at(index int) T { return q.items[(q.head+index)&(len(q.items)-1)] }

func (q *queue[T]) popNewest() (item T) {
	q.length--
	newest := &q.items[(q.head+q.length)&(len(q.items)-1)]
	item, *newest = *newest, item
	return item
}

func (q *queue[T]) pop() T {
	var zero T
	item := q.items[q.head]
	q.items[q.head] = zero
	q.head = (q.head + 1) & (len(q.items) - 1)
	q.length--
	return item
}
