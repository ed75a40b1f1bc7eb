package metadata

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"
)

const historyTableName, historyKey = "history", "id"

// probe is a linearizable read of etcd's revision. A cache that reaches the revision was current at startedAt.
// A watch on a paused or partitioned member stays open and silent, and a probe is what detects it.
type probe struct {
	startedAt time.Time
	revision  int64
	// historyID is random for each etcd cluster, so that the revisions of one that was rebuilt are not mistaken for
	// its predecessor's. etcd's own cluster ID does not serve: it may be a hash of only the members' addresses.
	historyID string
	// member answered the read, so it is connected to a quorum.
	member *member
}

func (c *Client) sendProbe(ctx context.Context) (probe, error) { return c.runProbe(ctx, false) }

// runProbe compares only the revision of the client's Witness if isBrief, which saves etcd up to two reads.
func (c *Client) runProbe(ctx context.Context, isBrief bool) (probe, error) {
	for {
		startedAt := time.Now()
		history, member, err := c.readHistory(ctx, isBrief)
		if err != nil {
			return probe{}, err
		}
		c.clusterID.Store(history.clusterID)
		if history.entry.Exists() {
			historyID, _, _ := strings.Cut(history.entry.Value, " ")
			c.updatePopulation(history.entry.Value[len(historyID):])
			c.recorder.enterHistory(historyID, history.revision, isPopulatedHistory(history.entry))
			c.recorder.recordEpoch(historyID, history.epochs.getCurrentEpoch())
			c.compareWithFirstHistory(historyID)
			return probe{startedAt: startedAt, revision: history.revision, historyID: historyID, member: member}, nil
		}
		c.recorder.enterHistory("", 0, false)
		if _, _, err := NewTable[string](c, historyTableName).CompareAndSwap(ctx, historyKey, 0, generateHistoryID()+emptyHistorySuffix); err != nil {
			return probe{}, err
		}
	}
}

// readHistory compares etcd with the client's Witness. After a rollback it also shows that to each member.
func (c *Client) readHistory(ctx context.Context, isBrief bool) (historyState, *member, error) {
	witness, previous := c.GetWitness(), c.rollback.Load()
	witness.IsPopulated = witness.IsPopulated && !c.isFromOtherCluster(witness)
	if previous != nil {
		ctx = attachWitness(ctx, witness)
	} else if isBrief {
		witness.Write, witness.Deletion = witnessedChange{}, witnessedChange{}
	}
	history, member, err := witness.askMembers(ctx, c)
	if errors.Is(err, errEmptyHistory) {
		c.updatePopulation(emptyHistorySuffix)
	}
	// A probe that started before the rollback was found does not disprove it.
	if rollback := parseRollbackError(err); rollback != nil || err == nil && previous != nil {
		if c.rollback.Swap(rollback) == nil && rollback != nil {
			c.logger.Error("etcd has been rolled back; serving from the cache", "error", *rollback)
		}
	}
	return history, member, err
}

// scheduledProbe is a probe that starts after its creation. done is closed once the other fields are set.
type scheduledProbe struct {
	done   chan struct{}
	result probe
	err    error
}

// probeSchedule lets the watchers of a client share probes.
type probeSchedule struct {
	mutex sync.Mutex
	// next is nil, or has not started.
	next      *scheduledProbe
	lastStart time.Time
}

// joinProbe returns a probe that starts after the call. One that was in flight could report an older revision than the
// caller has seen, which is the sign of a restored etcd. A new one starts after delay, and minProbeInterval after the last.
func (c *Client) joinProbe(ctx context.Context, s *probeSchedule, delay time.Duration) *scheduledProbe {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next != nil {
		return s.next
	}
	scheduled := &scheduledProbe{done: make(chan struct{})}
	time.AfterFunc(max(delay, minProbeInterval-time.Since(s.lastStart)), func() {
		defer close(scheduled.done)
		s.mutex.Lock()
		s.next, s.lastStart = nil, time.Now()
		s.mutex.Unlock()
		scheduled.result, scheduled.err = c.runProbe(context.WithoutCancel(ctx), s == &c.requestedProbes && !c.hasProbeFailed.Load())
		c.hasProbeFailed.Store(scheduled.err != nil)
	})
	s.next = scheduled
	return scheduled
}

// calculateProbeDelay returns the time until the client's next periodic requests.
func (c *Client) calculateProbeDelay() time.Duration {
	now := time.Now().Add(c.probePhase)
	return probeInterval - now.Sub(now.Truncate(probeInterval))
}
