package metadata_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
)

func TestCompactionStopsAtTheCursor(t *testing.T) {
	t.Parallel()
	client := metadatatest.StartEtcd(t).NewClient(t)
	table := metadata.NewTable[int](client, "numbers")
	var revisions []int64
	for number := range 4 {
		entry, err := table.Update(t.Context(), "a", func(metadata.Entry[int]) (int, error) { return number, nil })
		require.NoError(t, err)
		revisions = append(revisions, entry.Revision)
	}
	hasRevision := func(revision int64) bool {
		_, err := table.GetAtRevision(t.Context(), "a", revision)
		return err == nil
	}
	var cursor atomic.Int64
	readCursor := func(ctx context.Context) (int64, error) { return cursor.Load(), ctx.Err() }

	cursor.Store(revisions[1])
	require.NoError(t, client.Defragment(t.Context(), readCursor))
	require.False(t, hasRevision(revisions[0]))
	require.True(t, hasRevision(revisions[1]))

	cursor.Store(revisions[2])
	metadatatest.RunInBackground(t, func(ctx context.Context) { client.RunCompactor(ctx, time.Millisecond, readCursor) })
	require.Eventually(t, func() bool { return !hasRevision(revisions[1]) }, 20*time.Second, time.Millisecond)
	require.True(t, hasRevision(revisions[2]))
}
