package metadata

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"vaselka/internal/cluster/metadata/witness"
)

// A history is the sequence of revisions of one etcd cluster. A recovery starts another at the same addresses, and a client
// only ever moves forward: within a history, and from one to a later one.

const historyTableName, historyKey = "history", "id"

// historyRefusal says why a client does not use the etcd that answers it.
type historyRefusal string

func (r historyRefusal) Error() string { return "etcd is refused, because " + string(r) }

const (
	errEmptyHistory   historyRefusal = "it is a new cluster without a restore or a channel, and this node has seen another's channels"
	errEarlierHistory historyRefusal = "this node has seen the channels of a later cluster"
	errLowerRevision  historyRefusal = `it lacks revisions that this node has seen; see "Old data of control nodes" in docs/guide/operations.md`
)

// generateHistoryID returns a random ID that includes the time, which orders a recovered etcd after its predecessor.
func generateHistoryID() string { return fmt.Sprintf("%s-%d", rand.Text(), time.Now().UnixNano()) }

// ParseHistoryTime returns the Unix time of a history ID in nanoseconds, or 0 for that of an earlier release.
func ParseHistoryTime(historyID string) int64 {
	_, text, _ := strings.Cut(historyID, "-")
	nanoseconds, _ := strconv.ParseInt(text, 10, 64)
	return nanoseconds
}

// observation is a state of etcd that a client has seen. HistoryID is empty if etcd has none yet.
type observation struct {
	HistoryID string `json:"history_id"`
	Revision  int64  `json:"revision"`
	// IsPopulated reports that the history has had a channel or a restore, so that no earlier one may replace it.
	IsPopulated bool `json:"populated,omitempty"`

	suffix    string
	clusterID uint64
	// isMoved reports that the observation was made at other etcd addresses, so that the ages of two histories mean nothing.
	isMoved bool
	// isRolledBack reports that etcd has answered with a lower revision. It may reuse the lost numbers, so the client refuses
	// this history for good.
	isRolledBack bool
}

func decodeObservation(response *etcdserverpb.RangeResponse) (observation, error) {
	entry, err := NewTable[string](nil, historyTableName).decodeResponse(historyKey, response)
	historyID, _, _ := strings.Cut(entry.Value, " ")
	return observation{
		HistoryID: historyID, Revision: response.Header.GetRevision(), IsPopulated: isPopulatedHistory(entry),
		suffix: entry.Value[len(historyID):], clusterID: response.Header.GetClusterId(),
	}, err
}

// checkSuccessor takes the answer to a linearizable read that was sent after o had been seen.
func (o observation) checkSuccessor(next observation) error {
	switch {
	case o.HistoryID == "":
	case next.HistoryID == o.HistoryID:
		if o.isRolledBack || next.Revision < o.Revision {
			return errLowerRevision
		}
	case o.IsPopulated && !next.IsPopulated:
		return errEmptyHistory
	case o.IsPopulated && !o.isMoved && ParseHistoryTime(next.HistoryID) < ParseHistoryTime(o.HistoryID):
		return errEarlierHistory
	}
	return nil
}

// historyTracker has the newest observation of a client.
type historyTracker struct {
	mutex  sync.Mutex
	newest observation
	// refusal is nil unless the newest answer to a probe was refused.
	refusal error
	// seen is the highest revision in any answer of the cluster that the client follows.
	seen witness.Revision
	// changed is signaled with each new history ID, when that is populated and when seen rises, and replaced when a probe has reached a second etcd.
	// Both have a capacity of one.
	changed, replaced chan struct{}
	hasProbed         bool
}

func (t *historyTracker) getNewest() observation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.newest
}

func (t *historyTracker) getSeen() witness.Revision {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.seen
}

// acceptHeader records the revision of a response, unless the client refuses etcd.
func (t *historyTracker) acceptHeader(header *etcdserverpb.ResponseHeader) error {
	if err := t.checkRefusal(); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if header.GetClusterId() == t.newest.clusterID {
		t.raiseSeen(header.GetRevision())
	}
	return nil
}

// raiseSeen takes a revision of the cluster of t.newest. The caller holds t.mutex.
func (t *historyTracker) raiseSeen(revision int64) {
	if t.seen.ClusterID != t.newest.clusterID || t.seen.Number < revision {
		t.seen = witness.Revision{ClusterID: t.newest.clusterID, Number: revision}
		signal(t.changed)
	}
}

// recordAnswer takes an answer that previous has accepted. It is false if another probe has since changed what is acceptable.
func (t *historyTracker) recordAnswer(previous, answer observation) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.newest
	switch isSameHistory := answer.HistoryID == current.HistoryID; {
	case isSameHistory && !current.isRolledBack:
		answer.Revision, answer.IsPopulated = max(answer.Revision, current.Revision), answer.IsPopulated || current.IsPopulated
	case isSameHistory || current.HistoryID != previous.HistoryID || current.IsPopulated != previous.IsPopulated:
		return false
	case t.hasProbed:
		signal(t.replaced)
	}
	if answer.HistoryID != current.HistoryID || answer.IsPopulated != current.IsPopulated {
		signal(t.changed)
	}
	t.newest, t.refusal, t.hasProbed = answer, nil, t.hasProbed || answer.HistoryID != ""
	t.raiseSeen(answer.Revision)
	return true
}

// recordRefusal reports whether the client has used etcd until now.
func (t *historyTracker) recordRefusal(previous observation, refusal error) (isFirst bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if errors.Is(refusal, errLowerRevision) && previous.HistoryID == t.newest.HistoryID {
		t.newest.isRolledBack = true
	}
	isFirst, t.refusal = t.refusal == nil, refusal
	return isFirst
}

// checkRefusal fails while the client refuses etcd. Its requests then fail as in an outage, so the caches keep their state.
func (t *historyTracker) checkRefusal() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.refusal != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, t.refusal)
	}
	return nil
}

// checkResponse fails if a response is from another etcd than the client's. previous had been seen before its request was sent.
func (c *Client) checkResponse(ctx context.Context, header *etcdserverpb.ResponseHeader, previous observation) error {
	isConsistentWith := func(seen observation) bool {
		return (seen.clusterID == 0 || seen.clusterID == header.GetClusterId()) && (seen.HistoryID != previous.HistoryID || header.GetRevision() >= previous.Revision)
	}
	if isConsistentWith(c.history.getNewest()) {
		return c.history.acceptHeader(header)
	}
	if _, err := c.sendProbe(ctx); err != nil {
		return err
	}
	if isConsistentWith(c.history.getNewest()) {
		return c.history.acceptHeader(header)
	}
	return fmt.Errorf("%w: a member answered for the cluster %x at revision %d, expected the cluster %x and at least revision %d",
		ErrUnavailable, header.GetClusterId(), header.GetRevision(), c.history.getNewest().clusterID, previous.Revision)
}

// GetHistoryID returns the ID of the etcd cluster that answered the last probe, or "".
func (c *Client) GetHistoryID() string { return c.history.getNewest().HistoryID }

// WaitForHistoryChange reports whether the client follows a rebuilt etcd before ctx ends. Revisions from before that cannot
// be compared with later ones. A client supports one call.
func (c *Client) WaitForHistoryChange(ctx context.Context) bool {
	select {
	case <-c.history.replaced:
		return true
	case <-ctx.Done():
		return false
	}
}
