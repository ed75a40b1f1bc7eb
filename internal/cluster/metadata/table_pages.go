package metadata

import (
	"context"
	"slices"
)

// VisitPages passes visit all entries in key order, at most pageSize at a time. Each page is read at its own revision.
func (t *Table[T]) VisitPages(ctx context.Context, pageSize int64, visit func([]Entry[T]) error) error {
	for request := t.buildListRequest(); ; {
		request.Limit, request.KeysOnly = pageSize, t.OmitsValues
		page, err := t.client.readRange(ctx, request)
		if err != nil {
			return err
		}
		entries := make([]Entry[T], len(page.Kvs))
		for index, pair := range page.Kvs {
			if entries[index], err = t.decodeEntry(pair); err != nil {
				return err
			}
		}
		if err := visit(entries); err != nil || !page.More {
			return err
		}
		request = t.buildListRequest()
		request.Key = slices.Concat(page.Kvs[len(page.Kvs)-1].Key, []byte{0})
	}
}
