package control

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/delivery/token"
	"vaselka/internal/origin"
)

// revocationMargin covers the time from an edge's check to its write, and clocks whose rates differ slightly.
const revocationMargin = 100 * time.Millisecond

// confirmRestriction returns the time from which every node follows the channel's access rules as etcd has them, or serves nothing. A node
// needs an answer from etcd or from the writer that is at most token.RevocationBound old, so no list of nodes is involved.
// The only error says that the change is pending.
func (a *API) confirmRestriction(ctx context.Context, channelName string) (effectiveTime time.Time, err error) {
	err = a.repeatUntilRecorded(ctx, channelName, func(ctx context.Context) (stateCondition, error) {
		// An origin that has run through a recovery exits soon after the restore. The new etcd does not list it as a writer.
		if err := a.Channels.WaitUntilSettled(ctx); err != nil {
			return nil, err
		}
		// A later writer has the change from its start. That of an ended broadcast still serves the last parts.
		entry, err := a.readState(ctx, channelName)
		if err != nil || !entry.Value.HasWriter() {
			return nil, err
		}
		writer, err := a.findWriter(entry.Value)
		if err != nil {
			return nil, err
		}
		if err := a.Writers.ApplyRevocations(ctx, writer, channelName); !errors.Is(err, origin.ErrNotLive) {
			return nil, err
		}
		return nil, nil
	})
	if err != nil {
		return time.Time{}, newPendingError("the change is recorded, but an edge that is cut off from etcd may not have it: %v", err)
	}
	return time.Now().Add(token.RevocationBound + revocationMargin), nil
}

// confirmPrivacy is confirmRestriction for the request of ctx, whose success it delays. The only error says that the change is pending.
func (a *API) confirmPrivacy(ctx context.Context, channelName string) error {
	effectiveTime, err := a.confirmRestriction(ctx, channelName)
	delaySuccess(ctx, effectiveTime)
	return err
}

// confirmSuspension also waits for the end of the channel's broadcast. The only error says that the change is pending.
func (a *API) confirmSuspension(ctx context.Context, channelName string) error {
	var steps errgroup.Group
	steps.Go(func() error { return a.confirmRevocation(ctx, channelName) })
	steps.Go(func() error { return a.confirmPrivacy(ctx, channelName) })
	return steps.Wait()
}
