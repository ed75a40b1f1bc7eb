package objectstore_test

import (
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"
)

func TestDeletionLeavesNoVersionInAVersionedBucket(t *testing.T) {
	backend := s3mem.New()
	require.NoError(t, backend.CreateBucket("bucket"))
	require.NoError(t, backend.SetVersioningConfiguration("bucket", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
	store := openTestBucket(t, gofakes3.New(backend).Server())
	for _, key := range []string{"a/1", "a/1", "a/10"} {
		require.NoError(t, store.Put(t.Context(), key, []byte("x")))
	}
	require.NoError(t, store.Delete(t.Context(), "a/1", "a/absent"))
	listing, err := backend.ListBucketVersions("bucket", nil, nil)
	require.NoError(t, err)
	require.Len(t, listing.Versions, 1)
	_, _, err = store.Get(t.Context(), "a/10")
	require.NoError(t, err)
}
