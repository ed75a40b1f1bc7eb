// Package prefetch starts to load memory into the processor's cache, and has no other effect.
//
// A simulated viewer's state is spread over about a hundred cache lines, which are evicted between two parts. Loading
// them in parallel takes a fraction of the time of missing each in turn (journal/load-generator.md).
package prefetch

import (
	"reflect"
	"unsafe"
)

const (
	// maxSize bounds one call, because only a few items of a long slice are used.
	maxSize = 2048
	// interfaceValueSize is assumed for the value in an interface.
	interfaceValueSize = 192
)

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

// Members locates the slices and interfaces in a struct of another package, and in its nested structs.
type Members[T any] struct {
	slices           []sliceMember
	interfaceOffsets []uintptr
}

type sliceMember struct{ offset, itemSize uintptr }

// FindMembers inspects the struct type T.
func FindMembers[T any]() *Members[T] {
	members := new(Members[T])
	members.addFields(reflect.TypeFor[T](), 0)
	return members
}

func (m *Members[T]) addFields(structType reflect.Type, structOffset uintptr) {
	for field := range structType.Fields() {
		switch offset := structOffset + field.Offset; field.Type.Kind() {
		case reflect.Struct:
			m.addFields(field.Type, offset)
		case reflect.Slice:
			m.slices = append(m.slices, sliceMember{offset, field.Type.Elem().Size()})
		case reflect.Interface:
			m.interfaceOffsets = append(m.interfaceOffsets, offset)
		}
	}
}

// Load prefetches what the members of *value refer to.
func (m *Members[T]) Load(value *T) {
	for _, member := range m.slices {
		// Only the header is read, whose layout does not depend on the item type.
		header := *(*[]struct{})(unsafe.Add(unsafe.Pointer(value), member.offset))
		loadRange(unsafe.Pointer(unsafe.SliceData(header)), uintptr(min(len(header)+1, cap(header)))*member.itemSize)
	}
	for _, offset := range m.interfaceOffsets {
		loadRange((*[2]unsafe.Pointer)(unsafe.Add(unsafe.Pointer(value), offset))[1], interfaceValueSize)
	}
}
