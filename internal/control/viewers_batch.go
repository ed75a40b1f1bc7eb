package control

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
)

// revocationInterval is the least time between two writes of one channel's revocations by one control node. Each rewrites the
// channel, and a takeover fails if that happens between its read and its write.
const revocationInterval = 100 * time.Millisecond

// revocationQueues has the waiting revocations of each channel ID for which runRevocations runs.
type revocationQueues struct {
	mutex  sync.Mutex
	queues map[uint64][]queuedRevocation
}

type queuedRevocation struct {
	ctx      context.Context
	viewerID string
	result   chan revocationResult
}

// revocationResult holds the results of confirmBatch, or the error of the write.
type revocationResult struct {
	effectiveTime time.Time
	err           error
}

// submitRevocation delays the success of the request of ctx until no node serves the viewer.
func (a *API) submitRevocation(ctx context.Context, channelName string, viewer metadata.RevokedViewer) error {
	queued, all := queuedRevocation{ctx, viewer.ViewerID, make(chan revocationResult, 1)}, &a.revocations
	all.mutex.Lock()
	if all.queues == nil {
		all.queues = map[uint64][]queuedRevocation{}
	}
	queue, isRunning := all.queues[viewer.ChannelID]
	if all.queues[viewer.ChannelID] = append(queue, queued); !isRunning {
		go a.runRevocations(channelName, viewer.ChannelID)
	}
	all.mutex.Unlock()
	select {
	case result := <-queued.result:
		delaySuccess(ctx, result.effectiveTime)
		return result.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// takeBatch closes the channel's queue if that is empty.
func (q *revocationQueues) takeBatch(channelID uint64) []queuedRevocation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// A client that has given up may have readmitted the viewer since.
	queue := slices.DeleteFunc(q.queues[channelID], func(queued queuedRevocation) bool { return queued.ctx.Err() != nil })
	count := min(len(queue), metadata.RevocationBatchSize)
	if q.queues[channelID] = queue[count:]; count == 0 {
		delete(q.queues, channelID)
	}
	return queue[:count]
}

func (a *API) runRevocations(channelName string, channelID uint64) {
	for batch := a.revocations.takeBatch(channelID); len(batch) > 0; batch = a.revocations.takeBatch(channelID) {
		a.revokeBatch(channelName, channelID, batch)
		time.Sleep(revocationInterval)
	}
}

// revokeBatch returns after the write, and sends the results once that is confirmed.
func (a *API) revokeBatch(channelName string, channelID uint64, batch []queuedRevocation) {
	viewerIDs := make([]string, len(batch))
	for index, queued := range batch {
		viewerIDs[index] = queued.viewerID
	}
	ctx, cancel := context.WithTimeout(context.Background(), confirmationTimeout)
	defer cancel()
	err := a.Channels.RevokeViewers(ctx, channelName, channelID, viewerIDs, a.GetRestrictionTime().Add(revocationLifetime).Truncate(time.Second))
	switch {
	case errors.Is(err, metadata.ErrTooManyRevocations) && len(batch) > 1: // Some may fit, or be repetitions.
		a.revokeBatch(channelName, channelID, batch[:len(batch)/2])
		a.revokeBatch(channelName, channelID, batch[len(batch)/2:])
		return
	case errors.Is(err, metadata.ErrTooManyRevocations):
		err = newError(http.StatusTooManyRequests, "%v; readmit viewers whose tokens have expired", err)
	case errors.Is(err, metadata.ErrUnknownChannel):
		err = newUnknownChannelError(channelName)
	}
	go func() {
		result := revocationResult{err: err}
		if err == nil {
			deadline, hasDeadline := batch[0].ctx.Deadline() // The oldest request must learn that the change is recorded.
			if !hasDeadline {
				deadline = time.Now().Add(confirmationTimeout)
			}
			ctx, cancel := context.WithDeadline(context.Background(), deadline.Add(-responseMargin))
			defer cancel()
			result.effectiveTime, result.err = a.confirmBatch(ctx, channelName)
		}
		for _, queued := range batch {
			queued.result <- result
		}
	}()
}

// confirmBatch is confirmRestriction, and awaits etcd's witnesses meanwhile: a revocation's write takes the most round trips of any change.
func (a *API) confirmBatch(ctx context.Context, channelName string) (effectiveTime time.Time, err error) {
	var witnesses errgroup.Group
	if a.EtcdMember != nil {
		witnesses.Go(func() error { return a.EtcdMember.ConfirmChanges(ctx) })
	}
	effectiveTime, err = a.confirmRestriction(ctx, channelName)
	if cause := witnesses.Wait(); cause != nil && err == nil {
		err = newPendingError("the change is recorded, but %v", cause)
	}
	return effectiveTime, err
}
