package metadata

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// errEarlierHistory refuses the etcd that a recovery has replaced.
const errEarlierHistory rollbackError = "etcd is refused, because a node has seen the channels of a later cluster" + rollbackAdvice

// generateHistoryID returns a random ID that includes the time, which orders a recovered etcd after its predecessor.
func generateHistoryID() string { return fmt.Sprintf("%s-%d", rand.Text(), time.Now().UnixNano()) }

// parseHistoryTime returns the Unix time of a history ID in nanoseconds, or 0 for that of an earlier release.
func parseHistoryTime(historyID string) int64 {
	_, text, _ := strings.Cut(historyID, "-")
	nanoseconds, _ := strconv.ParseInt(text, 10, 64)
	return nanoseconds
}

// isFromOtherCluster reports whether a witness was made with none of the client's addresses. The node has then been moved on
// purpose, and the ages of the two histories mean nothing.
func (c *Client) isFromOtherCluster(witness Witness) bool {
	addresses := strings.Fields(witness.Addresses)
	return len(addresses) > 0 && !slices.ContainsFunc(c.members, func(member *member) bool { return slices.Contains(addresses, member.address) })
}

// compareWithFirstHistory takes the history ID of each successful probe.
func (c *Client) compareWithFirstHistory(historyID string) {
	if !c.firstHistoryID.CompareAndSwap(nil, &historyID) && *c.firstHistoryID.Load() != historyID {
		signal(c.historyChanged)
	}
}

// WaitForHistoryChange reports whether the client follows a rebuilt etcd before ctx ends. Revisions from before that cannot
// be compared with later ones. A client supports one call.
func (c *Client) WaitForHistoryChange(ctx context.Context) bool {
	select {
	case <-c.historyChanged:
		return true
	case <-ctx.Done():
		return false
	}
}
