package metadata

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"vaselka/internal/transport/wait"
)

const (
	// CompactionInterval is the least time for which the embedded etcd keeps its history.
	CompactionInterval = 5 * time.Minute
	// maxRetainedRevisionCount keeps a cursor that nobody advances from filling etcd.
	maxRetainedRevisionCount = 100_000
)

// CursorReader returns the revision from which a consumer of FollowHistory will continue, or 0. It may be nil.
type CursorReader func(context.Context) (int64, error)

// limitCompaction returns the newest revision up to revision at which a compaction takes nothing from the consumer.
func (readCursor CursorReader) limitCompaction(ctx context.Context, revision int64) (int64, error) {
	if readCursor == nil {
		return revision, nil
	}
	cursor, err := readCursor(ctx)
	if cursor == 0 {
		return revision, err
	}
	return max(min(cursor, revision), revision-maxRetainedRevisionCount), err
}

// RunCompactor discards the history that is older than interval and than the cursor, until ctx ends. etcd's own
// compactor knows no cursor. Any number of nodes may run this one.
func (c *Client) RunCompactor(ctx context.Context, interval time.Duration, readCursor CursorReader) {
	for {
		previous, err := c.sendProbe(ctx)
		if err != nil {
			if !sleepWithJitter(ctx, probeInterval) {
				return
			}
			continue
		}
		if !wait.Sleep(ctx, interval) {
			return
		}
		if revision, err := readCursor.limitCompaction(ctx, previous.revision); err == nil && c.GetWitness().HistoryID == previous.historyID {
			// It fails if another node has compacted that revision. Any other failure is made up for in the next interval.
			_, _, _ = callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.CompactionResponse, error) {
				return member.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision})
			})
		}
	}
}
