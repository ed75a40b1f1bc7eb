package control

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/transport/wait"
)

const (
	// retentionTimeout bounds each of the two waits for the archive in a change. An archiver stores the settings if one fails.
	retentionTimeout = 2 * time.Second
	// mergeInterval separates the checks for channels that are new in the cache.
	mergeInterval = time.Second
)

var errRetentionUnchanged = errors.New("the channel needs no change")

// readStoredChannel returns the ID 0 if the archive has no usable copy of the channel.
func (a *API) readStoredChannel(ctx context.Context, channelID uint64) (archive.Channel, error) {
	ctx, cancel := context.WithTimeout(ctx, retentionTimeout)
	defer cancel()
	stored, err := a.Archive.ReadChannel(ctx, channelID)
	if errors.Is(err, archive.ErrNotFound) || errors.Is(err, archive.ErrDamaged) {
		return archive.Channel{}, nil
	}
	return stored, err
}

// mergeStoredChannel returns the channel with the settings that apply to its recordings. It ignores the copy of another channel.
func mergeStoredChannel(entry channelEntry, stored archive.Channel) metadata.Channel {
	if stored.ID == entry.Value.ID {
		merged := archive.DescribeChannel(entry).MergeStored(stored)
		entry.Value.Settings.RecordingSettings, entry.Value.RetentionRevisions = merged.Settings, merged.Revisions
	}
	return entry.Value
}

// confirmRetention stores the channel's settings in the archive, where they outlast the channel and the cluster. readErr is that of
// readStoredChannel before the change, whose revisions may then be too low.
func (a *API) confirmRetention(ctx context.Context, entry channelEntry, readErr error) error {
	ctx, cancel := context.WithTimeout(ctx, retentionTimeout)
	defer cancel()
	err := readErr
	if err == nil {
		_, err = a.Archive.UpdateChannel(ctx, archive.DescribeChannel(entry))
	}
	if err != nil {
		return newPendingError("the change is recorded, but the archive lacks it, so a deletion of the channel would undo it: %v", err)
	}
	return nil
}

// MergeStoredRetentions gives each channel that appears in etcd, as by a restore, the settings that archivers apply to its recordings,
// until ctx ends. The archive can have later ones than a backup.
func (a *API) MergeStoredRetentions(ctx context.Context) {
	if a.Archive == nil {
		return
	}
	var mutex sync.Mutex
	pending := map[string]bool{}
	addName := func(name string) {
		mutex.Lock()
		defer mutex.Unlock()
		pending[name] = true
	}
	a.Channels.Subscribe(func(change metadata.Change[metadata.Channel]) {
		if change.Current.Exists() && change.Current.Value.ID != change.Previous.Value.ID {
			addName(change.Current.Key)
		}
	})
	for wait.Sleep(ctx, mergeInterval) {
		mutex.Lock()
		names := slices.Collect(maps.Keys(pending))
		clear(pending)
		mutex.Unlock()
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(concurrentChannelCount)
		for _, name := range names {
			if groupContext.Err() != nil {
				addName(name)
				continue
			}
			group.Go(func() error {
				err := a.mergeStoredRetention(groupContext, name)
				if err != nil {
					addName(name)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			a.Logger.Debug("the archive's retention settings will be read later", "error", err)
		}
	}
}

func (a *API) mergeStoredRetention(ctx context.Context, name string) error {
	cached := a.Channels.Cached(name)
	if !cached.Exists() {
		return nil
	}
	stored, err := a.readStoredChannel(ctx, cached.Value.ID)
	if err != nil {
		return err
	}
	merge := func(entry channelEntry) (metadata.Channel, error) {
		merged := mergeStoredChannel(entry, stored)
		if !entry.Exists() || reflect.DeepEqual(merged, entry.Value) {
			return merged, errRetentionUnchanged
		}
		return merged, nil
	}
	if _, err = merge(cached); err == nil {
		ctx, cancel := context.WithTimeout(ctx, retentionTimeout)
		defer cancel()
		_, err = a.Channels.Update(ctx, name, merge)
	}
	if errors.Is(err, errRetentionUnchanged) {
		return nil
	}
	return err
}
