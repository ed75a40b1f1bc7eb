package metadata

import (
	"context"
	"crypto/rand"
	"time"
)

const historyTableName, historyKey = "history", "id"

// probe is a linearizable read of etcd's revision. A cache that reaches the revision was current at startedAt.
// A watch on a paused or partitioned member stays open and silent, and a probe is what detects it.
type probe struct {
	startedAt time.Time
	revision  int64
	// historyID is random for each etcd cluster, so that the revisions of one that was rebuilt are not mistaken for
	// its predecessor's. etcd's own cluster ID does not serve: it is a hash of the members' addresses.
	historyID string
	// member answered the read, so it is connected to a quorum.
	member *member
}

func (c *Client) sendProbe(ctx context.Context) (probe, error) {
	table := NewTable[string](c, historyTableName)
	for {
		startedAt := time.Now()
		response, member, err := c.readRange(ctx, table.buildGetRequest(historyKey))
		if err != nil {
			return probe{}, err
		}
		entry, err := table.decodeResponse(historyKey, response)
		if err != nil || entry.Exists() {
			return probe{startedAt: startedAt, revision: response.Header.Revision, historyID: entry.Value, member: member}, err
		}
		if _, _, err := table.CompareAndSwap(ctx, historyKey, 0, rand.Text()); err != nil {
			return probe{}, err
		}
	}
}
