package metadata

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
)

// The transaction that changes a channel's labels, or deletes it, stores the replaced labels under NAME/ID/PREVIOUS_REVISION. That key's own
// revision ends their validity, so no reader needs etcd's history. See journal/bugs/state-603-late-webhook-has-later-labels.md.
const replacedLabelsTableName = "replaced-labels"

func (c *Channels) buildReplacedLabelsPut(previous Entry[Channel]) (Clause, error) {
	return c.replacedLabels.BuildPut(fmt.Sprintf("%s/%d/%d", previous.Key, previous.Value.ID, previous.Revision), previous.Value.Settings.Labels)
}

// buildDeletedLabelsPuts returns the write, if any, that belongs in the transaction which creates a channel with the ID of deleted.
// A deleted channel's last events follow its deletion, so its labels are valid until then.
func (c *Channels) buildDeletedLabelsPuts(deleted DeletedChannel) ([]Clause, error) {
	if !deleted.HasState() {
		return nil, nil
	}
	write, err := c.replacedLabels.BuildPut(fmt.Sprintf("%s/%d/deleted-%d", deleted.Name, deleted.Channel.ID, deleted.DeletedAt.UnixNano()), deleted.Channel.Settings.Labels)
	return []Clause{write}, err
}

// seenLabelsRetention is how long RememberLabels keeps those of a deleted channel.
const seenLabelsRetention = time.Hour

type seenLabelsKey struct {
	name string
	id   uint64
}

// RememberLabels lets ReadLabelsAtRevision use the last cached labels of a channel that the fifth release deletes, which stores none.
func (c *Channels) RememberLabels() {
	c.Subscribe(func(change Change[Channel]) {
		name, previousID := change.Current.Key, change.Previous.Value.ID
		if change.Current.Exists() {
			c.seenLabels.Store(seenLabelsKey{name, change.Current.Value.ID}, new(change.Current.Value.Settings.Labels))
		}
		if labels, isSeen := c.seenLabels.Load(seenLabelsKey{name, previousID}); isSeen && previousID != change.Current.Value.ID {
			time.AfterFunc(seenLabelsRetention, func() { c.seenLabels.CompareAndDelete(seenLabelsKey{name, previousID}, labels) })
		}
	})
}

// sortKeysByRevision returns the keys of revisions, from the oldest.
func sortKeysByRevision(revisions map[string]int64) []string {
	return slices.SortedFunc(maps.Keys(revisions), func(a, b string) int { return cmp.Compare(revisions[a], revisions[b]) })
}

// ReadLabelsAtRevision returns the labels that the channel with name and id had at revision, or its last ones if it had been deleted.
// If mayBeReplaced, the result is valid only if ReclaimReplacedLabels has spared revision until the return.
func (c *Channels) ReadLabelsAtRevision(ctx context.Context, name string, id uint64, revision int64) (labels Labels, mayBeReplaced bool, err error) {
	current, err := c.Get(ctx, name)
	if err != nil || current.Value.ID == id && current.Revision <= revision {
		return current.Value.Settings.Labels, false, err
	}
	labels, err = c.readReplacedLabels(ctx, current, id, revision)
	return labels, true, err
}

// readReplacedLabels takes an entry that was read after revision.
func (c *Channels) readReplacedLabels(ctx context.Context, current Entry[Channel], id uint64, revision int64) (Labels, error) {
	replaced := NewTable[Labels](c.client, path.Join(replacedLabelsTableName, current.Key, formatChannelID(id)))
	revisions, err := replaced.readRevisions(ctx)
	if err != nil {
		return nil, err
	}
	keys := sortKeysByRevision(revisions)
	index := slices.IndexFunc(keys, func(key string) bool { return revisions[key] > revision })
	if index < 0 {
		if current.Value.ID == id {
			return current.Value.Settings.Labels, nil
		}
		if deleted, err := c.GetDeleted(ctx, id); err != nil || deleted.Name == current.Key {
			return deleted.Channel.Settings.Labels, err
		} else if labels, isSeen := c.seenLabels.Load(seenLabelsKey{current.Key, id}); isSeen {
			return *labels.(*Labels), nil
		} else if len(keys) == 0 {
			return nil, nil
		}
		index = len(keys) - 1 // The deletion is older than deletedChannelRetention, or another name has had the ID since.
	}
	entry, err := replaced.Get(ctx, keys[index])
	return entry.Value, err
}

// ReclaimReplacedLabels deletes the replaced labels that ReadLabelsAtRevision does not need. listUsedRevisions returns, for each channel's
// name, all revisions up to maxRevision that may still be read. Later revisions are spared.
func (c *Channels) ReclaimReplacedLabels(ctx context.Context, maxRevision int64, listUsedRevisions func() map[string][]int64) error {
	revisions, err := c.replacedLabels.readRevisions(ctx)
	if err != nil || len(revisions) == 0 {
		return err
	}
	keysByChannel, usedRevisions := map[string][]string{}, listUsedRevisions()
	for _, key := range sortKeysByRevision(revisions) {
		keysByChannel[path.Dir(key)] = append(keysByChannel[path.Dir(key)], key)
	}
	var unusedKeys []string
	for directory, keys := range keysByChannel {
		name, _, _ := strings.Cut(directory, "/")
		isUsed := make([]bool, len(keys))
		for _, revision := range usedRevisions[name] {
			index, _ := slices.BinarySearchFunc(keys, revision+1, func(key string, target int64) int { return cmp.Compare(revisions[key], target) })
			isUsed[min(index, len(keys)-1)] = true
		}
		for index, key := range keys {
			if !isUsed[index] && revisions[key] <= maxRevision {
				unusedKeys = append(unusedKeys, key)
			}
		}
	}
	for batch := range slices.Chunk(unusedKeys, reclaimBatchSize) {
		var others []Clause
		for _, key := range batch[1:] {
			others = append(others, c.replacedLabels.BuildDeletion(key))
		}
		if _, err := c.replacedLabels.CompareAndDelete(ctx, batch[0], revisions[batch[0]], others...); err != nil {
			return err
		}
	}
	return nil
}
