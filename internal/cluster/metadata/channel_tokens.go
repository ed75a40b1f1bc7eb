package metadata

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/transport/wait"
)

// tokenEnforcementInterval is the period at which RunTokenEnforcement looks for unmarked channels in the cache.
const tokenEnforcementInterval = time.Second

// RequiresToken reports whether every node must refuse viewers without a valid token, whatever its own settings.
func (c Channel) RequiresToken() bool { return c.EnforcesTokens && !c.Settings.IsPublic }

// EnforceTokens sets EnforcesTokens in the cached channels that lack it: those that were created before the cluster had
// playback keys, by a control node without them, or by a release without the field.
func (c *Channels) EnforceTokens(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(restoreConcurrency)
	for _, cached := range c.FilterCached(func(entry Entry[Channel]) bool { return !entry.Value.EnforcesTokens }) {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			errUnchanged := errors.New("the channel has been deleted or marked meanwhile")
			_, err := c.Update(ctx, cached.Key, func(entry Entry[Channel]) (Channel, error) {
				if !entry.Exists() || entry.Value.EnforcesTokens {
					return entry.Value, errUnchanged
				}
				entry.Value.EnforcesTokens = true
				return entry.Value, nil
			})
			if errors.Is(err, errUnchanged) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

// RunTokenEnforcement repeats EnforceTokens until ctx ends, and passes its failures to onError.
func (c *Channels) RunTokenEnforcement(ctx context.Context, onError func(error)) {
	for wait.Sleep(ctx, tokenEnforcementInterval) {
		if err := c.EnforceTokens(ctx); err != nil && ctx.Err() == nil {
			onError(err)
		}
	}
}
