package metadata

import (
	"context"
	"errors"
	"strings"
)

// withdrawnHistorySuffix marks an etcd that can never be populated, and whose members stop. It ends with
// emptyHistorySuffix, and one comparison decides between it and the first channel.
const withdrawnHistorySuffix = " withdrawn" + emptyHistorySuffix

var errWithdrawn = errors.New("this control node has founded a second etcd cluster, and is stopping")

// WithdrawIfEmpty marks etcd as withdrawn, unless it is populated.
func (c *Client) WithdrawIfEmpty(ctx context.Context) error {
	if err := c.replaceEmptySuffix(ctx, withdrawnHistorySuffix); !errors.Is(err, errWithdrawn) {
		return err
	}
	return nil
}

// IsWithdrawn reports whether a member in this process has applied the write of WithdrawIfEmpty. It needs no quorum.
func IsWithdrawn(ctx context.Context, store LocalStore) bool {
	entry, err := NewTable[string](nil, historyTableName).GetLocal(ctx, store, historyKey)
	return err == nil && strings.HasSuffix(entry.Value, withdrawnHistorySuffix)
}
