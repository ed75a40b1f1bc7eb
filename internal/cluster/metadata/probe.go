package metadata

import (
	"context"
	"errors"
	"sync"
	"time"
)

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

func (c *Client) sendProbe(ctx context.Context) (probe, error) {
	table := NewTable[string](c, historyTableName)
	for {
		startedAt, previous := time.Now(), c.history.getNewest()
		answer, answerer, err := callMembers(ctx, c, func(ctx context.Context, member *member) (answer observation, err error) {
			response, err := member.Range(ctx, table.buildGetRequest(historyKey))
			if err == nil {
				answer, err = decodeObservation(response)
			}
			if err == nil {
				err = previous.checkSuccessor(answer)
			}
			return answer, err
		})
		if refusal, isRefused := errors.AsType[historyRefusal](err); isRefused {
			if refusal == errEmptyHistory {
				c.recordHistorySuffix(emptyHistorySuffix)
			}
			if c.history.recordRefusal(previous, refusal) {
				c.logger.Error("serving from the cache", "error", refusal)
			}
		}
		switch {
		case err != nil:
			return probe{}, err
		case !c.history.recordAnswer(previous, answer):
		case answer.HistoryID != "":
			c.recordHistorySuffix(answer.suffix)
			return probe{startedAt: startedAt, revision: answer.Revision, historyID: answer.HistoryID, member: answerer}, nil
		default:
			if _, _, err := table.CompareAndSwap(ctx, historyKey, 0, generateHistoryID()+emptyHistorySuffix); err != nil {
				return probe{}, err
			}
		}
	}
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
		scheduled.result, scheduled.err = c.sendProbe(context.WithoutCancel(ctx))
	})
	s.next = scheduled
	return scheduled
}

// calculateProbeDelay returns the time until the client's next periodic requests.
func (c *Client) calculateProbeDelay() time.Duration {
	now := time.Now().Add(c.probePhase)
	return probeInterval - now.Sub(now.Truncate(probeInterval))
}
