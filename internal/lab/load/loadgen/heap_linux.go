package loadgen

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// reserveHugePages asks for huge pages under size bytes of the heap. A loop visits its viewers in no order, so with
// small pages nearly every access misses the TLB, and most distributions grant huge pages only on request.
//
// The block is never touched. Once it has been collected, the allocator reuses its addresses with the advice.
func reserveHugePages(size int) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // Without huge pages, the run is only slower.
	runtime.GC()
}
