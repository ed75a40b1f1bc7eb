package objectstore_test

import (
	"context"
	"path/filepath"
	"testing"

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
	require.ErrorContains(t, objectstore.CheckConditionalWrites(t.Context(), unconditionalStore{archivetest.NewMemoryStore()}, "probe"), "ignores If-Match")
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
