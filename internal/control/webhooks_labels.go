package control

import (
	"context"
	"strings"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/transport/wait"
)

const labelReclaimInterval = 10 * time.Second

// readBatch returns a batch of the outbox with the labels that its channel had at its revision. The batches of earlier releases have no
// ChannelID, and get no labels.
func (s *WebhookSender) readBatch(ctx context.Context, key string) (metadata.Entry[storedBatch], metadata.Labels, error) {
	batch, err := s.batches.Get(ctx, key)
	if err != nil || s.Channels == nil || batch.Value.ChannelID == 0 {
		return batch, nil, err
	}
	channelName, _, _ := strings.Cut(key, "/")
	cacheRevision := s.Channels.Revision()
	if cached := s.Channels.Cached(channelName); cached.Value.ID == batch.Value.ChannelID &&
		cached.Revision <= batch.Revision && batch.Revision <= cacheRevision && s.Channels.IsCurrent() {
		return batch, cached.Value.Settings.Labels, nil
	}
	labels, mayBeReplaced, err := s.Channels.ReadLabelsAtRevision(ctx, channelName, batch.Value.ChannelID, batch.Revision)
	if err == nil && mayBeReplaced { // If another node has delivered the batch meanwhile, its labels may have been reclaimed.
		batch, err = s.batches.Get(ctx, key)
	}
	return batch, labels, err
}

// runLabelReclaimer deletes, until ctx ends, the replaced labels that no batch needs.
func (s *WebhookSender) runLabelReclaimer(ctx context.Context) {
	for s.Channels != nil && wait.Sleep(ctx, labelReclaimInterval) {
		if !s.isElected() || !s.batchKeys.IsCurrent() {
			continue
		}
		if err := s.Channels.ReclaimReplacedLabels(ctx, s.batchKeys.Revision(), s.listBatchRevisions); err != nil {
			s.Logger.Debug("replaced labels were not reclaimed", "error", err)
		}
	}
}

// listBatchRevisions returns the revisions of the undelivered batches, by their channel's name.
func (s *WebhookSender) listBatchRevisions() map[string][]int64 {
	revisions := map[string][]int64{}
	for _, batch := range s.batchKeys.ListCached() {
		channelName, _, _ := strings.Cut(batch.Key, "/")
		revisions[channelName] = append(revisions[channelName], batch.Revision)
	}
	return revisions
}
