package loadgen

import (
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// prepareHeap asks for huge pages under size bytes of the heap, and touches them until deadline. A loop visits its
// viewers in no order, so with small pages nearly every access misses the TLB. In a virtual machine, the first touch of
// a huge page can stop a loop for milliseconds.
//
// Once the block has been collected, the allocator reuses its addresses with the advice. The caller keeps the returned
// ballast, which uses no memory, alive: it keeps the runtime from returning the block, and makes collections rarer.
func prepareHeap(size int, deadline time.Time) (ballast []byte) {
	const chunkSize = 2 << 20
	ballast = make([]byte, size/2)
	block := make([]byte, size)
	// If either advice fails, the run is only slower.
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE)
	for chunk := range slices.Chunk(block, chunkSize) {
		if time.Now().After(deadline) {
			break
		}
		_ = unix.Madvise(chunk, unix.MADV_POPULATE_WRITE)
	}
	runtime.GC()
	return ballast
}
