package replication

import (
	"context"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/partlog"
)

const (
	copyTableName = "log-copies"
	// copyPageSize is within etcd's limit on the operations of a transaction.
	copyPageSize = 100
)

// StateCopies keeps each state that has a webhook event under a key of its own, until a control node has recorded it. An external
// etcd discards the earlier revisions of a key by its own schedule.
type StateCopies struct {
	copies *metadata.Table[partlog.State]
	keys   *metadata.Table[struct{}]
	// requests has the key copyTableName while origins must write copies. Every release lets origins read that table.
	requests *metadata.Table[struct{}]
}

// NewStateCopies returns the copies in the etcd of client.
func NewStateCopies(client *metadata.Client) *StateCopies {
	c := &StateCopies{
		copies:   metadata.NewTable[partlog.State](client, copyTableName),
		keys:     metadata.NewTable[struct{}](client, copyTableName),
		requests: metadata.NewTable[struct{}](client, "floors"),
	}
	c.keys.OmitsValues = true
	return c
}

// StartCopying makes origins copy every later state that has an event.
func (c *StateCopies) StartCopying(ctx context.Context) error {
	request, err := c.requests.Get(ctx, copyTableName)
	if err == nil && !request.Exists() {
		_, _, err = c.requests.CompareAndSwap(ctx, copyTableName, 0, struct{}{})
	}
	return err
}

// StopCopying undoes StartCopying, and keeps the existing copies.
func (c *StateCopies) StopCopying(ctx context.Context) error {
	request, err := c.requests.Get(ctx, copyTableName)
	if request.Exists() {
		_, err = c.requests.CompareAndDelete(ctx, copyTableName, request.Revision)
	}
	return err
}

// VisitCopies passes visit each copy as the entry of States that it was written with, in order for each channel.
func (c *StateCopies) VisitCopies(ctx context.Context, visit func(metadata.Entry[partlog.State]) error) error {
	return c.copies.VisitPages(ctx, copyPageSize, func(entries []metadata.Entry[partlog.State]) error {
		for _, entry := range entries {
			entry.Key = path.Dir(entry.Key)
			if err := visit(entry); err != nil {
				return err
			}
		}
		return nil
	})
}

// DeleteCopies deletes the copies that were written by lastRevision.
func (c *StateCopies) DeleteCopies(ctx context.Context, lastRevision int64) error {
	return c.keys.VisitPages(ctx, copyPageSize, func(entries []metadata.Entry[struct{}]) error {
		entries = slices.DeleteFunc(entries, func(entry metadata.Entry[struct{}]) bool { return entry.Revision > lastRevision })
		if len(entries) == 0 {
			return nil
		}
		var others []metadata.Clause
		for _, entry := range entries[1:] {
			others = append(others, c.keys.BuildDeletion(entry.Key))
		}
		_, err := c.keys.CompareAndDelete(ctx, entries[0].Key, entries[0].Revision, others...)
		return err
	})
}

// stateCopier is an origin's side of StateCopies.
type stateCopier struct {
	*StateCopies
	states *States
	space  metadata.SpaceMonitor
	// requestRevision is the last known revision of the request for copies, or 0 if there is none.
	requestRevision atomic.Int64
	logger          *slog.Logger
	failureLog      rate.Sometimes
}

func newStateCopier(config Config) *stateCopier {
	client := config.States.GetClient()
	return &stateCopier{
		StateCopies: NewStateCopies(client), states: config.States, space: metadata.SpaceMonitor{Client: client},
		logger: config.Logger, failureLog: rate.Sometimes{Interval: time.Minute},
	}
}

// monitorSpace does not block.
func (c *stateCopier) monitorSpace() {
	if c.requestRevision.Load() != 0 {
		c.space.RequestRead()
	}
}

// swapState is States.CompareAndSwap, with a copy in the same transaction if one is due. A channel matters more than its webhooks, so
// a lack of space or of the permission only omits the copy.
func (c *stateCopier) swapState(ctx context.Context, swap partlog.StateSwap, others []metadata.Clause) (metadata.Entry[partlog.State], bool, error) {
	commit := func(added ...metadata.Clause) (metadata.Entry[partlog.State], bool, error) {
		return c.states.CompareAndSwap(ctx, swap.Channel, swap.Revision, swap.Next, slices.Concat(others, added)...)
	}
	if !hasEvent(swap.Previous, swap.Next) {
		return commit()
	}
	for {
		requestRevision := c.requestRevision.Load()
		clauses := []metadata.Clause{c.requests.BuildCondition(copyTableName, requestRevision)}
		if requestRevision != 0 {
			if write, err := c.buildCopy(swap); err != nil {
				c.logOmission(err)
			} else {
				clauses = append(clauses, write)
			}
		}
		current, isSwapped, err := commit(clauses...)
		if len(clauses) > 1 && grpcstatus.Code(err) == codes.PermissionDenied {
			c.logOmission(err)
			current, isSwapped, err = commit(clauses[0])
		}
		if isSwapped || err != nil || current.Revision != swap.Revision {
			return current, isSwapped, err
		}
		request, err := c.requests.Get(ctx, copyTableName)
		if err != nil || request.Revision == requestRevision {
			return current, false, err
		}
		c.requestRevision.Store(request.Revision)
	}
}

func hasEvent(previous, next partlog.State) bool {
	return previous.GetEventPosition() != next.GetEventPosition() || previous.BroadcastID() != next.BroadcastID() ||
		previous.IsLive() != next.IsLive() || previous.IsEnded != next.IsEnded
}

// buildCopy omits the large fields that no event needs.
func (c *stateCopier) buildCopy(swap partlog.StateSwap) (metadata.Clause, error) {
	if err := c.space.CheckSpareSpace(); err != nil {
		return metadata.Clause{}, err
	}
	state := swap.Next
	state.PreviousHeader, state.EndHeader, state.History, state.Predecessor = nil, nil, nil, nil
	return c.copies.BuildPut(fmt.Sprintf("%s/%019d", swap.Channel, swap.Revision), state)
}

func (c *stateCopier) logOmission(err error) {
	c.failureLog.Do(func() {
		c.logger.Error("a log state was not copied to etcd's prefix log-copies/, so a compaction can discard its webhook events", "error", err)
	})
}
