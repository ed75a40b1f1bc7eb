package eventloop

import "vaselka/internal/transport/prefetch"

// Prefetcher is a Handler that starts to load its state into the processor's cache one task before its turn. Between
// two parts, thousands of other connections evict it.
type Prefetcher interface {
	Prefetch()
}

// popPrefetching returns the first connection of waiting. The next two load during its system call.
func popPrefetching(waiting *queue[queuedConn]) queuedConn {
	first := waiting.pop()
	if waiting.len() > 1 {
		next := waiting.peek().conn
		prefetch.LoadValue(waiting.at(1).conn)
		if prefetch.LoadValue(next.records); next.prefetcher != nil {
			next.prefetcher.Prefetch()
		}
	}
	return first
}
