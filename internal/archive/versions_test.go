package archive_test

import (
	"io"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
)

// newestFirstBackend lists the versions of a key in the order of S3.
type newestFirstBackend struct{ *s3mem.Backend }

func (b newestFirstBackend) ListBucketVersions(bucket string, prefix *gofakes3.Prefix, page *gofakes3.ListBucketVersionsPage) (*gofakes3.ListBucketVersionsResult, error) {
	listing, err := b.Backend.ListBucketVersions(bucket, prefix, page)
	if err == nil {
		slices.Reverse(listing.Versions)
	}
	return listing, err
}

func TestDeletionLeavesNoCueInAnyVersionOfAnyObject(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	for _, age := range []time.Duration{0, 1000 * day} {
		backend := s3mem.New()
		require.NoError(t, backend.CreateBucket("bucket"))
		require.NoError(t, backend.SetVersioningConfiguration("bucket", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
		server := httptest.NewServer(gofakes3.New(newestFirstBackend{backend}).Server())
		t.Cleanup(server.Close)
		url := "s3://bucket?region=test&endpoint=" + server.URL
		store, err := objectstore.Open(url)
		require.NoError(t, err)
		require.NoError(t, store.Put(t.Context(), archive.IdentityKey, []byte(objectstore.GenerateIdentity())))
		janitor, err := archive.Open(url)
		require.NoError(t, err)
		log, cue := buildLog(6), buildStoredCue(0)
		cue.ID = "private-cue"
		log.Records[0].Cues = []media.Cue{cue}
		log.AppendEnd()
		recording := archivetest.Write(t, janitor, testID, "shop", log.Records)
		_, err = recording.ApplyRetention(t.Context(), metadata.RecordingSettings{}, recording.EndDate.Add(age))
		require.NoError(t, err)

		control, err := archive.Open(url) // It has not written yet, so its deletions leave delete markers.
		require.NoError(t, err)
		recording, err = control.ReadRecording(t.Context(), testID)
		require.NoError(t, err)
		require.NoError(t, recording.Delete(t.Context()))
		recording, err = janitor.ReadRecording(t.Context(), testID)
		require.NoError(t, err)
		_, err = recording.ApplyRetention(t.Context(), metadata.RecordingSettings{}, recording.EndDate)
		require.NoError(t, err)

		listing, err := backend.ListBucketVersions("bucket", nil, nil)
		require.NoError(t, err)
		require.NotEmpty(t, listing.Versions)
		for _, item := range listing.Versions {
			if version, hasContent := item.(*gofakes3.Version); hasContent {
				object, err := backend.GetObjectVersion("bucket", version.Key, version.VersionID, nil)
				require.NoError(t, err)
				data, err := io.ReadAll(object.Contents)
				require.NoError(t, err)
				require.NotContains(t, string(data), cue.ID, version.Key)
			}
		}
	}
}
