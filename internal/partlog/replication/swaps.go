package replication

import (
	"context"
	"sync"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/partlog"
)

func (e environment) SwapStates(swaps []partlog.StateSwap, done func([]partlog.SwapResult)) {
	go func() {
		results := e.commitSwaps(swaps)
		e.post(func() { done(results) })
	}()
}

func (e environment) commitSwaps(swaps []partlog.StateSwap) []partlog.SwapResult {
	ctx, cancel := context.WithTimeout(metadata.WithWritePriority(e.ctx, int8(swaps[0].Priority)), partlog.ProgressTimeout)
	defer cancel()
	startTime, writes := time.Now(), make([]metadata.Swap[partlog.State], len(swaps))
	var replacements []*metadata.Swap[partlog.State]
	var creations sync.WaitGroup
	for index, swap := range swaps {
		if write := &writes[index]; swap.Previous.Generation == 0 { // The node repeats its proposal, with numbers above the floor.
			creations.Go(func() {
				write.Current, write.Err = e.config.States.CreateFromFloor(ctx, swap.Channel, buildInitialState)
			})
		} else if write.Clauses, write.Err = e.buildClauses(swap); write.Err == nil {
			write.Key, write.ExpectedRevision, write.Value = swap.Channel, swap.Revision, swap.Next
			replacements = append(replacements, write)
		}
	}
	e.config.States.CompareAndSwapAll(ctx, replacements)
	creations.Wait()
	e.metrics.stateRequests.Inc()
	results := make([]partlog.SwapResult, len(swaps))
	for index, swap := range swaps {
		write := &writes[index]
		if write.Err == nil && write.Current.Revision == swap.Revision && swap.Previous.Generation != 0 {
			write.Err = partlog.ErrStaleChannel
		}
		if write.Err != nil {
			e.config.Logger.Debug("log state was not written", "channel", swap.Channel, "error", write.Err)
		}
		e.metrics.observeStateWrite(swap.Cause, write.Size, time.Since(startTime), write.Err)
		results[index] = partlog.SwapResult{Current: write.Current.Value, Revision: write.Current.Revision, Err: write.Err}
	}
	return results
}

// buildClauses returns the writes that go with a swap. It also requires that the node's cache has the channel's newest revision. A node that
// has missed a revocation therefore cannot become the writer, whose cache decides which encoders stay on the air.
func (e environment) buildClauses(swap partlog.StateSwap) ([]metadata.Clause, error) {
	cachedRevision := e.config.Channels.Cached(swap.Channel).Revision
	if swap.ChannelRevision != 0 && swap.ChannelRevision != cachedRevision {
		return nil, partlog.ErrStaleChannel
	}
	clauses, err := buildBroadcastWrites(e.config.Broadcasts, swap.Channel, swap.Previous, swap.Next)
	if err != nil {
		return nil, err
	}
	outboxWrites, err := BuildOutboxWrites(e.config.States, swap)
	return append(append(clauses, outboxWrites...), e.config.Channels.BuildCondition(swap.Channel, cachedRevision)), err
}
