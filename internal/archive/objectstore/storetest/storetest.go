// Package storetest tests an implementation of objectstore.Store.
package storetest

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive/objectstore"
)

// CheckStore requires of an empty store what the archive relies on.
func CheckStore(t *testing.T, store objectstore.Store) {
	ctx := t.Context()
	require.NoError(t, objectstore.CheckCapabilities(ctx, store, "probes/"))
	_, _, err := store.Get(ctx, "a/1")
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	_, err = store.OpenRange(ctx, "a/1", 0, 1)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	_, err = store.CompareAndSwap(ctx, "a/1", "0123", []byte("x"))
	require.ErrorIs(t, err, objectstore.ErrConflict)

	require.NoError(t, store.Put(ctx, "a/1", []byte("abc"), nil, []byte("def")))
	body, err := store.OpenRange(ctx, "a/1", 2, 3)
	require.NoError(t, err)
	data, err := io.ReadAll(body)
	require.NoError(t, errors.Join(err, body.Close()))
	require.Equal(t, "cde", string(data))

	for _, key := range []string{"a/3", "a/2", "a/below/1", "ab/1"} {
		require.NoError(t, store.Put(ctx, key))
	}
	require.Equal(t, []string{"a/1", "a/2", "a/3"}, listKeys(t, store, "a/", ""))
	require.Equal(t, []string{"a/3"}, listKeys(t, store, "a/", "a/2"))
	require.Equal(t, []string{"a/2", "a/3"}, listKeys(t, store, "a/", "a/10"))
	require.Empty(t, listKeys(t, store, "absent/", ""))
	require.NoError(t, store.Delete(ctx))
	require.NoError(t, store.Delete(ctx, "a/1", "a/absent", "a/3", "ab"))
	require.Equal(t, []string{"a/2"}, listKeys(t, store, "a/", ""))
	require.Equal(t, []string{"ab/1"}, listKeys(t, store, "ab/", ""))
	checkConcurrentSwaps(t, store)
}

func listKeys(t *testing.T, store objectstore.Store, prefix, afterKey string) (keys []string) {
	for entry, err := range store.List(t.Context(), prefix, afterKey) {
		require.NoError(t, err)
		require.NotZero(t, entry.ModifiedAt)
		keys = append(keys, entry.Key)
	}
	return keys
}

// checkConcurrentSwaps increments a counter from several goroutines, which loses no increment only if swaps are atomic.
func checkConcurrentSwaps(t *testing.T, store objectstore.Store) {
	const writerCount, incrementCount = 4, 25
	var writers errgroup.Group
	for writer := range writerCount {
		writers.Go(func() error {
			for count := 0; count < incrementCount; {
				data, version, err := store.Get(t.Context(), "counter")
				if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
					return err
				}
				if _, err = store.CompareAndSwap(t.Context(), "counter", version, append(data, strconv.Itoa(writer)...)); err == nil {
					count++
				} else if !errors.Is(err, objectstore.ErrConflict) {
					return fmt.Errorf("swap: %w", err)
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	data, _, err := store.Get(t.Context(), "counter")
	require.NoError(t, err)
	require.Len(t, data, writerCount*incrementCount)
}
