package metadata

import (
	"bytes"
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// findWrite returns the revision at which another attempt of a repeated transaction applied put, or 0 if none did. It
// reads the key's versions from newest back to expectedRevision, because other clients may have replaced the value.
//
// A deletion hides the versions before it. The outcome of a replacement is then unknown, which is an error. A creation
// in a table with deletions must depend on a tombstone or a floor.
func (c *Client) findWrite(ctx context.Context, put *etcdserverpb.PutRequest, expectedRevision int64, newest *etcdserverpb.RangeResponse) (revision int64, err error) {
	for response := newest; len(response.Kvs) > 0; {
		version := response.Kvs[0]
		if bytes.Equal(version.Value, put.Value) {
			return version.ModRevision, nil
		}
		if version.ModRevision <= expectedRevision {
			return 0, nil
		}
		if response, err = c.readRange(ctx, &etcdserverpb.RangeRequest{Key: put.Key, Revision: version.ModRevision - 1}); err != nil {
			return 0, err
		}
	}
	if expectedRevision != 0 {
		return 0, fmt.Errorf("%w: the response to a write of %s was lost, and the key has been deleted since", ErrUnavailable, put.Key)
	}
	return 0, nil
}
