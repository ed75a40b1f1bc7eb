package objectstore_test

import (
	"context"
	"errors"
	"iter"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive/archivetest"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/archive/objectstore/storetest"
)

// The end-to-end tests check a bucket.
func TestDirectoryStore(t *testing.T) {
	store, err := objectstore.Open(objectstore.FormatDirectoryURL(filepath.Join(t.TempDir(), "a #b?%")))
	require.NoError(t, err)
	storetest.CheckStore(t, store)
}

func TestMemoryStore(t *testing.T) { storetest.CheckStore(t, archivetest.NewMemoryStore()) }

type unconditionalStore struct{ objectstore.Store }

func (s unconditionalStore) CompareAndSwap(ctx context.Context, key string, _ objectstore.Version, data []byte) (objectstore.Version, error) {
	return "1", s.Put(ctx, key, data)
}

func TestStoreThatIgnoresConditionsIsRefused(t *testing.T) {
	require.ErrorContains(t, objectstore.CheckCapabilities(t.Context(), unconditionalStore{archivetest.NewMemoryStore()}, "probes/"), "ignores If-Match")
}

func TestInvalidURLsNameTheCause(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for url, expected := range map[string]string{
		"/var/recordings":                            "expected file:///ABSOLUTE/DIRECTORY",
		"file://recordings":                          "expected file:///ABSOLUTE/DIRECTORY",
		"s3:///prefix":                               "s3://BUCKET/PREFIX",
		"s3://key:secret@bucket":                     "AWS_ACCESS_KEY_ID",
		"s3://key:secret@bucket:port":                "invalid",
		"s3://bucket?endpoint=http://127.0.0.1:1":    "needs AWS_ACCESS_KEY_ID",
		"s3://bucket?endpoint=127.0.0.1:1":           "expected https://HOST",
		"s3://bucket?endpiont=http://127.0.0.1:1":    `parameter "endpiont"`,
		"s3://a?endpoint=http://[::1]&credentials=x": "expected iam",
	} {
		_, err := objectstore.Open(url)
		require.ErrorContains(t, err, expected, url)
		require.NotContains(t, err.Error(), "secret")
	}
}

type descendingStore struct{ objectstore.Store }

func (s descendingStore) List(ctx context.Context, prefix, afterKey string) iter.Seq2[objectstore.Entry, error] {
	return func(yield func(objectstore.Entry, error) bool) {
		var entries []objectstore.Entry
		for entry := range s.Store.List(ctx, prefix, afterKey) {
			entries = append(entries, entry)
		}
		for _, entry := range slices.Backward(entries) {
			if !yield(entry, nil) {
				return
			}
		}
	}
}

func TestStoreThatListsInAnotherOrderIsRefused(t *testing.T) {
	require.ErrorContains(t, objectstore.CheckCapabilities(t.Context(), descendingStore{archivetest.NewMemoryStore()}, "probes/"), "ascending order")
}

// rateLimitedStore refuses a write within a second of the key's last change.
type rateLimitedStore struct {
	objectstore.Store
	writeTimes *sync.Map
}

func (s rateLimitedStore) checkRate(key string) error {
	if writeTime, isWritten := s.writeTimes.Load(key); isWritten && time.Since(writeTime.(time.Time)) < time.Second {
		return errors.New("too many requests")
	}
	return nil
}

func (s rateLimitedStore) Put(ctx context.Context, key string, content ...[]byte) error {
	if err := s.checkRate(key); err != nil {
		return err
	}
	s.writeTimes.Store(key, time.Now())
	return s.Store.Put(ctx, key, content...)
}

func (s rateLimitedStore) CompareAndSwap(ctx context.Context, key string, expected objectstore.Version, data []byte) (objectstore.Version, error) {
	if err := s.checkRate(key); err != nil {
		return "", err
	}
	return s.Store.CompareAndSwap(ctx, key, expected, data)
}

func TestRepeatedCheckPassesWithALimitOnWritesToAKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := rateLimitedStore{archivetest.NewMemoryStore(), new(sync.Map)}
		require.Error(t, objectstore.CheckCapabilities(t.Context(), store, "probes/"))
		time.Sleep(time.Second)
		require.NoError(t, objectstore.CheckCapabilities(t.Context(), store, "probes/"))
	})
}
