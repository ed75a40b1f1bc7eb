package prefetch

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestMembersAreFoundAndMayBeEmpty(t *testing.T) {
	type inner struct {
		count int
		items []int32
	}
	type outer struct {
		err    error
		nested inner
	}
	members := FindMembers[outer]()
	require.Equal(t, []uintptr{0}, members.interfaceOffsets)
	require.Equal(t, []sliceMember{{unsafe.Offsetof(outer{}.nested) + unsafe.Offsetof(inner{}.items), 4}}, members.slices)

	members.Load(&outer{})
	members.Load(&outer{err: t.Context().Err(), nested: inner{count: 1, items: make([]int32, 10_000)}})
	LoadValue[outer](nil)
	LoadSlice[int](nil)
}
