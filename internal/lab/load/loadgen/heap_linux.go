package loadgen

import (
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	maxHugePageSize = 2 << 30
	// unreservedSize is the part of a memory limit that the runtime and the traces may have taken.
	unreservedSize = 128 << 20
)

// reserveHugePages asks for huge pages under size bytes of the heap. A loop visits its viewers in no order, so with
// small pages nearly every access misses the TLB, and most distributions grant huge pages only on request.
//
// Once the block has been collected, the allocator reuses its addresses with the advice. Under a GOMEMLIMIT, which keeps
// the runtime from returning them, nearly all of that limit is also faulted in: in a virtual machine, one such fault can
// take milliseconds.
func reserveHugePages(size int) {
	limit := debug.SetMemoryLimit(-1)
	if limit != math.MaxInt64 {
		size = int(max(0, limit-unreservedSize))
	}
	block := make([]byte, min(size, maxHugePageSize))
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // Without this or the next advice, the run is only slower.
	if limit != math.MaxInt64 {
		const chunkSize = 64 << 20
		var tasks sync.WaitGroup
		for chunk := range slices.Chunk(block, chunkSize) {
			tasks.Go(func() { _ = unix.Madvise(chunk, unix.MADV_POPULATE_WRITE) })
		}
		tasks.Wait()
	}
	runtime.GC()
}
