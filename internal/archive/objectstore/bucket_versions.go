package objectstore

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

const maxVersionListingCount = 32

// deleteVersions deletes the versions of keys if the bucket has versioning, where a plain deletion only hides them. isDeleted is false if
// it has none, or if its policy protects them.
func (b *bucketStore) deleteVersions(ctx context.Context, keys []string, keepsLatest bool) (isDeleted bool, _ error) {
	if !b.isVersioned.Load() {
		return false, nil
	}
	versions := make([][]minio.ObjectInfo, len(keys))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxVersionListingCount)
	for index, key := range keys {
		group.Go(func() error {
			for version := range b.client.ListObjectsIter(groupContext, b.bucket, minio.ListObjectsOptions{Prefix: b.prefix + key, WithVersions: true}) {
				if version.Err != nil {
					return b.convertError(key, version.Err)
				} else if version.Key == b.prefix+key {
					versions[index] = append(versions[index], version)
				}
			}
			if keepsLatest && len(versions[index]) > 0 { // A listing starts with the latest.
				versions[index] = slices.DeleteFunc(versions[index][1:], func(version minio.ObjectInfo) bool { return version.IsLatest })
			}
			return nil
		})
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	if err == nil {
		err = b.removeObjects(ctx, slices.Concat(versions...))
	}
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.Code == minio.AccessDenied || response.StatusCode == http.StatusNotImplemented {
		return false, nil
	}
	return err == nil, err
}
