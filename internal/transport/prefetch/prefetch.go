// Package prefetch starts to load memory into the processor's cache, and has no other effect.
//
// The state of a viewer or of its connection fills dozens of cache lines, which are evicted between two parts. Loading
// them in parallel takes a fraction of the time of missing each in turn (journal/load-generator.md).
package prefetch

import (
	"unsafe"
)

// maxSize bounds one call, because only a few items of a long slice are used.
const maxSize = 2048

// LoadValue prefetches *value. value may be nil.
func LoadValue[T any](value *T) { loadRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// LoadSlice prefetches the items of a slice, and the one that append would add.
func LoadSlice[T any](items []T) {
	loadRange(unsafe.Pointer(unsafe.SliceData(items)), uintptr(min(len(items)+1, cap(items)))*unsafe.Sizeof(items[0]))
}

func loadRange(start unsafe.Pointer, size uintptr) {
	if start != nil && size > 0 {
		loadLines(uintptr(start), uintptr(start)+min(size, maxSize))
	}
}
