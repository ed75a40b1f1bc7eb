package control

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"vaselka/internal/cluster/metadata"
)

// readLabels returns those that a channel had at the etcd revision of a batch. Once etcd has discarded that revision, they are the
// channel's present or last ones. channelID is 0 in the batches of earlier releases.
func (s *WebhookSender) readLabels(ctx context.Context, channelName string, channelID uint64, revision int64) (metadata.Labels, error) {
	if s.Channels == nil || channelID == 0 {
		return nil, nil
	}
	if cached := s.Channels.Cached(channelName); cached.Value.ID == channelID && cached.Revision <= revision && s.Channels.IsCurrent() {
		return cached.Value.Settings.Labels, nil
	}
	entry, err := s.Channels.GetAtRevision(ctx, channelName, revision)
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		entry, err = s.Channels.Get(ctx, channelName)
	}
	if err != nil || entry.Value.ID == channelID {
		return entry.Value.Settings.Labels, err
	}
	deleted, err := s.Channels.GetDeleted(ctx, channelID)
	return deleted.Channel.Settings.Labels, err
}
