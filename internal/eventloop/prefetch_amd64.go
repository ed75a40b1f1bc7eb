package eventloop

import "unsafe"

//go:noescape
func prefetch(address unsafe.Pointer, size uintptr)

func prefetchQueue(q *queue[queuedConn]) {
	if q.length > 2 {
		mask := len(q.items) - 1
		prefetch(unsafe.Pointer(q.items[(q.head+2)&mask].conn), 896)
		if s := q.items[(q.head+1)&mask].conn.tls; s != nil {
			prefetch(unsafe.Pointer(s), 64)
		}
		if s := q.items[q.head].conn.tls; s != nil {
			prefetch(unsafe.Pointer(s.records), unsafe.Sizeof(*s.records))
		}
	}
}
