package node

import (
	"context"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/partlog"
)

// accessSource adds a channel's access rules to the results of its writer's barriers, so that they reach every edge that serves
// the channel, whether or not that edge reaches etcd. See journal/access-fails-closed.md.
type accessSource struct {
	fanout.Source
	// findChannel reads the origin's cache of channels.
	findChannel func(name string) metadata.Entry[metadata.Channel]
	// hasEtcd reports whether that cache has been current for the duration of a node's lease.
	hasEtcd func() bool
}

// Confirm implements fanout.Source. It reads the cache when a barrier passes, and so after that barrier has started.
func (s accessSource) Confirm(channels []string, reply func(channel string, confirmation partlog.Confirmation)) {
	lacksEtcd := !s.hasEtcd()
	s.Source.Confirm(channels, func(channel string, confirmation partlog.Confirmation) {
		confirmation.WriterLacksEtcd = lacksEtcd
		if confirmation.ChannelID != 0 {
			entry := s.findChannel(channel)
			if confirmation.IsDeleted = entry.Value.ID != confirmation.ChannelID; !confirmation.IsDeleted {
				confirmation.RequiresToken, confirmation.IsTakenDown = entry.Value.RequiresToken(), entry.Value.Settings.IsSuspended
				confirmation.IsPrivate, confirmation.RevocationID = !entry.Value.Settings.IsPublic, entry.Value.RevocationID
			}
		}
		reply(channel, confirmation)
	})
}

// addTokenEnforcement records in every channel that the cluster has playback keys. The first pass precedes the node's
// readiness, but its failure does not prevent it: a full etcd needs a restart of the control nodes.
func (n *Node) addTokenEnforcement(channels *metadata.Channels) {
	logError := func(err error) {
		n.logger.Warn("some channels do not yet require tokens at nodes without playback keys", "error", err)
	}
	n.loadSteps = append(n.loadSteps, func(ctx context.Context) error {
		if err := channels.EnforceTokens(ctx); err != nil && ctx.Err() == nil {
			logError(err)
		}
		return ctx.Err()
	})
	n.addTask(func(ctx context.Context) { channels.RunTokenEnforcement(ctx, logError) })
}
