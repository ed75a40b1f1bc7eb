package metadata

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// restoreBatchSize leaves room within maxOperationCount for two comparisons for each channel, and one for the floor.
	restoreBatchSize = 50
	// restoreConcurrency lets etcd commit several batches with one fsync.
	restoreConcurrency = 16
)

// Restore creates those of channels whose names do not exist, and returns the other names in order. A channel that
// exists costs no request, so a repeated call continues where a failed one stopped.
func (c *Channels) Restore(ctx context.Context, channels map[string]Channel) (existingNames []string, err error) {
	floor, err := c.tombstones.ReadFloor(ctx)
	if err != nil {
		return nil, err
	}
	tombstoneRevisions, err := c.tombstones.readRevisions(ctx)
	if err != nil {
		return nil, err
	}
	channelRevisions, err := c.readRevisions(ctx)
	if err != nil {
		return nil, err
	}
	var missing []restoredChannel
	for _, name := range slices.Sorted(maps.Keys(channels)) {
		if channelRevisions[name] != 0 {
			existingNames = append(existingNames, name)
		} else {
			missing = append(missing, restoredChannel{name: name, channel: channels[name], tombstoneRevision: tombstoneRevisions[name]})
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(restoreConcurrency)
	for batch := range slices.Chunk(missing, restoreBatchSize) {
		group.Go(func() error { return c.createBatch(groupContext, batch, floor.Revision) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, item := range missing {
		if !item.isCreated {
			existingNames = append(existingNames, item.name)
		}
	}
	slices.Sort(existingNames)
	return existingNames, c.client.replaceEmptySuffix(ctx, restoredHistorySuffix)
}

type restoredChannel struct {
	name              string
	channel           Channel
	tombstoneRevision int64
	isCreated         bool
}

// createBatch creates all channels in one transaction, on the conditions of Create, or after a conflict one by one.
func (c *Channels) createBatch(ctx context.Context, batch []restoredChannel, floorRevision int64) error {
	floors, floorKey := c.tombstones.floors()
	clauses := []Clause{floors.BuildCondition(floorKey, floorRevision)}
	for index, item := range batch {
		catalogWrite, err := c.catalog.BuildPut(item.name, item.channel.buildCatalogEntry())
		if err != nil {
			return err
		}
		clauses = append(clauses, catalogWrite, c.tombstones.BuildCondition(item.name, item.tombstoneRevision))
		if index == 0 {
			continue // CompareAndSwap adds the first channel.
		}
		write, err := c.BuildPut(item.name, item.channel)
		if err != nil {
			return err
		}
		clauses = append(clauses, write, c.BuildCondition(item.name, 0))
	}
	_, isSwapped, err := c.CompareAndSwap(ctx, batch[0].name, 0, batch[0].channel, clauses...)
	for index := 0; err == nil && index < len(batch); index++ {
		item := &batch[index]
		if item.isCreated = isSwapped; !isSwapped {
			item.isCreated, err = c.createChannel(ctx, item.name, item.channel, nil)
		}
	}
	return err
}

// readRevisions returns the revision of each key.
func (t *Table[T]) readRevisions(ctx context.Context) (map[string]int64, error) {
	request := t.buildListRequest()
	request.KeysOnly = true
	response, err := t.client.readRange(ctx, request)
	revisions := make(map[string]int64, len(response.GetKvs()))
	for _, pair := range response.GetKvs() {
		revisions[string(pair.Key[len(t.prefix):])] = pair.ModRevision
	}
	return revisions, err
}
