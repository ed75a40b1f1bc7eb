package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyRootCountsReservedBlocksAsFree(t *testing.T) {
	usage := &unix.Statfs_t{Bsize: 4096, Blocks: 100, Bfree: 6, Bavail: 1}
	require.True(t, hasFreeSpace(usage, 4096, false))
	require.False(t, hasFreeSpace(usage, 4097, false))
	require.True(t, hasFreeSpace(usage, 6*4096, true))
	require.False(t, hasFreeSpace(usage, 6*4096+1, true))
	require.True(t, hasFreeSpace(&unix.Statfs_t{}, 4096, false))
}
