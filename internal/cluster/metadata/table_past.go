package metadata

import "context"

// GetAtRevision reads one key as it was at an etcd revision that has not been compacted. Revision 0 is the present.
func (t *Table[T]) GetAtRevision(ctx context.Context, key string, revision int64) (Entry[T], error) {
	request := t.buildGetRequest(key)
	request.Revision = revision
	response, err := t.client.readRange(ctx, request)
	if err != nil {
		return Entry[T]{}, err
	}
	return t.decodeResponse(key, response)
}
