package control

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"vaselka/internal/archive"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/control/admin"
	"vaselka/internal/transport/wait"
)

// Every control node makes the archive's copy of access equal to etcd, at its start and after each change. Nothing waits in a queue, so a
// restart loses nothing. See journal/bugs/security-601-recovery-lifts-later-restrictions.md.

const (
	accessCopyRetryInterval = time.Second
	accessCopyTimeout       = 10 * time.Second
	// accessCopyIdleFactor is the pause after a shard's update as a multiple of its duration, so that a burst of changes shares few writes.
	accessCopyIdleFactor = 4
)

type (
	deletedEntry = metadata.Entry[metadata.DeletedChannel]
	viewerEntry  = metadata.Entry[metadata.RevokedViewer]
)

// accessShardCopier keeps one archive.AccessShard current.
type accessShardCopier struct {
	*API
	index uint64
	// allViewers is the cache that fills viewers.
	allViewers *metadata.Table[metadata.RevokedViewer]
	// changed has a capacity of one.
	changed chan struct{}

	mutex sync.Mutex
	// channels has, by ID, the cached channels of the shard.
	channels map[uint64]channelEntry
	// deletions has the IDs whose deletion the shard may lack. An entry that does not exist must be read.
	deletions map[uint64]deletedEntry
	// viewers has the cached revocations, by channel ID and viewer.
	viewers map[uint64]map[string]viewerEntry
}

// RunAccessCopier keeps the archive's copy of access current, until ctx ends.
func (a *API) RunAccessCopier(ctx context.Context) {
	if a.Archive == nil {
		return
	}
	var copiers [archive.AccessShardCount]*accessShardCopier
	allViewers := a.Channels.SelectRevokedViewers(0)
	for index := range copiers {
		copiers[index] = &accessShardCopier{
			API: a, index: uint64(index), changed: make(chan struct{}, 1), channels: map[uint64]channelEntry{}, deletions: map[uint64]deletedEntry{},
			allViewers: allViewers, viewers: map[uint64]map[string]viewerEntry{},
		}
	}
	a.Channels.Subscribe(func(change metadata.Change[metadata.Channel]) {
		if previous := change.Previous; previous.Exists() && previous.Value.ID != change.Current.Value.ID {
			copiers[previous.Value.ID%archive.AccessShardCount].removeChannel(previous)
		}
		if change.Current.Exists() {
			copiers[change.Current.Value.ID%archive.AccessShardCount].setChannel(change.Current)
		}
	})
	allViewers.Subscribe(func(change metadata.Change[metadata.RevokedViewer]) {
		if viewer := cmp.Or(change.Current.Value, change.Previous.Value); viewer.ChannelID != 0 {
			copiers[viewer.ChannelID%archive.AccessShardCount].setViewer(viewer, change.Current)
		}
	})
	a.ScopedTokens.Subscribe(func(metadata.Change[admin.StoredToken]) { copiers[0].requestUpdate() })
	a.RevokedCertificates.Subscribe(func(metadata.Change[pki.Revocation]) { copiers[0].requestUpdate() })
	// An earlier process may have stored neither the creation nor the deletion of a channel.
	deletions, err := a.Channels.ListDeletedEntries(ctx)
	for ; err != nil; deletions, err = a.Channels.ListDeletedEntries(ctx) {
		if !wait.Sleep(ctx, accessCopyRetryInterval) {
			return
		}
	}
	for _, entry := range deletions {
		copiers[entry.Value.Channel.ID%archive.AccessShardCount].addEarlierDeletion(entry)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { allViewers.Run(ctx) })
	warnings := &rate.Sometimes{Interval: time.Minute}
	for _, copier := range copiers {
		tasks.Go(func() { copier.run(ctx, warnings) })
	}
	tasks.Wait()
}

func (c *accessShardCopier) requestUpdate() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *accessShardCopier) setChannel(entry channelEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.channels[entry.Value.ID] = entry
	c.requestUpdate()
}

// setViewer removes viewer unless entry exists.
func (c *accessShardCopier) setViewer(viewer metadata.RevokedViewer, entry viewerEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.viewers[viewer.ChannelID] == nil {
		c.viewers[viewer.ChannelID] = map[string]viewerEntry{}
	}
	if viewers := c.viewers[viewer.ChannelID]; entry.Exists() {
		viewers[viewer.ViewerID] = entry
	} else if delete(viewers, viewer.ViewerID); len(viewers) == 0 {
		delete(c.viewers, viewer.ChannelID)
	}
	c.requestUpdate()
}

// removeChannel spares a channel that has the ID under another name, which a reloaded cache may report first.
func (c *accessShardCopier) removeChannel(entry channelEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if id := entry.Value.ID; c.channels[id].Key == entry.Key {
		delete(c.channels, id)
		c.deletions[id] = deletedEntry{}
		c.requestUpdate()
	}
}

func (c *accessShardCopier) addEarlierDeletion(entry deletedEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isAdded := c.deletions[entry.Value.Channel.ID]; !isAdded {
		c.deletions[entry.Value.Channel.ID] = entry
	}
}

func (c *accessShardCopier) run(ctx context.Context, warnings *rate.Sometimes) {
	for ctx.Err() == nil {
		startTime := time.Now()
		err := c.updateShard(ctx)
		pause := min(accessCopyIdleFactor*time.Since(startTime), accessCopyRetryInterval)
		if err != nil {
			c.requestUpdate()
			if !errors.Is(err, objectstore.ErrConflict) && ctx.Err() == nil {
				pause = accessCopyRetryInterval
				warnings.Do(func() {
					c.Logger.Warn("changes of access cannot be copied to the archive now, so a recovery would lift them", "error", err)
				})
			}
		}
		wait.Sleep(ctx, pause)
		select {
		case <-c.changed:
		case <-ctx.Done():
		}
	}
}

// updateShard has etcd confirm the caches after it has read the shard, so it never replaces another node's write with an older state.
func (c *accessShardCopier) updateShard(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, accessCopyTimeout)
	defer cancel()
	historyID, deletions := c.Channels.GetHistoryID(), map[uint64]deletedEntry{}
	err := c.Archive.UpdateAccessShard(ctx, metadata.ParseHistoryTime(historyID), c.index, func(shard *archive.AccessShard) (isChanged bool, err error) {
		var viewersConfirmation errgroup.Group
		viewersConfirmation.Go(func() error { return c.allViewers.WaitUntilConfirmed(ctx) })
		if err := cmp.Or(c.Channels.WaitUntilConfirmed(ctx), viewersConfirmation.Wait()); err != nil {
			return false, err
		}
		c.mutex.Lock()
		channels := maps.Clone(c.channels)
		deletions, c.deletions = c.deletions, deletions
		c.mutex.Unlock()
		if isChanged, err = c.copyChannels(ctx, shard, channels, deletions); err == nil && c.index == 0 {
			areTokensChanged, tokenErr := c.copyRevokedTokens(ctx, shard)
			areCertificatesChanged, certificateErr := c.copyRevokedCertificates(ctx, shard)
			isChanged, err = isChanged || areTokensChanged || areCertificatesChanged, cmp.Or(tokenErr, certificateErr)
		}
		if err == nil && c.Channels.GetHistoryID() != historyID {
			err = errors.New("etcd has been replaced")
		}
		return isChanged, err
	})
	if err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		maps.Copy(deletions, c.deletions)
		c.deletions = deletions
	}
	return err
}

func (c *accessShardCopier) copyChannels(ctx context.Context, shard *archive.AccessShard, channels map[uint64]channelEntry, deletions map[uint64]deletedEntry) (isChanged bool, err error) {
	states, now := map[uint64]metadata.AccessState{}, c.GetEarliestTime()
	// The read follows the confirmation of the channels, so it finds the secret of each backup that precedes their states.
	readSecret := sync.OnceValue(func() metadata.FingerprintSecret {
		// An error must not keep a restriction from the store. KeyTimes then identifies the keys.
		secret, _ := c.Channels.ReadFingerprintSecret(ctx)
		return secret
	})
	for id, entry := range channels {
		state := entry.Value.DescribeAccess()
		state.Revision, state.Name = entry.Revision, entry.Key
		states[id] = state
	}
	for id, stored := range shard.Channels {
		if stored.DeletedAt.IsZero() && !channels[id].Exists() {
			deletions[id] = deletedEntry{}
		}
	}
	for id, deletion := range deletions {
		if !channels[id].Exists() {
			if states[id], err = c.describeDeletion(ctx, id, deletion, shard.Channels[id], readSecret); err != nil {
				return false, err
			}
		}
	}
	for id, state := range states {
		c.mutex.Lock()
		viewers := maps.Clone(c.viewers[id])
		c.mutex.Unlock()
		// An equal state is stored again with its revision, because a backup may have one that lay between the two.
		if state.SetRevokedViewers(viewers); !shard.Channels[id].IsSameVersion(state) {
			if entry := channels[id]; entry.Exists() {
				state.KeyFingerprints = readSecret().ComputeKeyFingerprints(entry.Value)
			}
			shard.Channels[id], isChanged = state, true
		}
	}
	for id, state := range shard.Channels {
		if state.IsExpired(now) {
			delete(shard.Channels, id)
			shard.ForgottenRevision, isChanged = max(shard.ForgottenRevision, state.Revision), true
		}
	}
	return isChanged, nil
}

// describeDeletion returns the state of an ID that no channel has. If etcd has not kept its last one, that is private and without keys.
func (c *accessShardCopier) describeDeletion(
	ctx context.Context, id uint64, deletion deletedEntry, stored metadata.AccessState, readSecret func() metadata.FingerprintSecret,
) (state metadata.AccessState, err error) {
	if !deletion.Exists() {
		if deletion, err = c.Channels.GetDeletedEntry(ctx, id); err != nil {
			return state, err
		}
	}
	switch {
	case deletion.Value.HasState() && deletion.Revision >= stored.Revision:
		state = deletion.Value.Channel.DescribeAccess()
		state.Revision, state.Name, state.DeletedAt = deletion.Revision, deletion.Value.Name, deletion.Value.DeletedAt
		state.KeyFingerprints = readSecret().ComputeKeyFingerprints(deletion.Value.Channel)
		return state, nil
	case !stored.DeletedAt.IsZero() && deletion.Revision <= stored.Revision:
		return stored, nil
	}
	return metadata.AccessState{
		Revision: cmp.Or(c.Channels.Revision(), math.MaxInt64), DeletedAt: c.GetRestrictionTime(), Name: stored.Name, NameReleaseSeconds: stored.NameReleaseSeconds,
		IsSuspended: stored.IsSuspended || stored.Revision < deletion.Revision && deletion.Value.Channel.Settings.IsSuspended,
	}, nil
}

func (c *accessShardCopier) copyRevokedTokens(ctx context.Context, shard *archive.AccessShard) (isChanged bool, _ error) {
	tokens, err := c.ScopedTokens.List(ctx)
	hashes := map[string][]string{}
	for _, entry := range tokens {
		if len(entry.Value.RevokedHashes) > 0 {
			hashes[entry.Key] = entry.Value.RevokedHashes
		}
	}
	isChanged, shard.RevokedTokenHashes = !maps.EqualFunc(hashes, shard.RevokedTokenHashes, slices.Equal), hashes
	return isChanged, err
}

// copyRevokedCertificates also replaces a list whose signer has been revoked, or is no longer trusted.
func (c *accessShardCopier) copyRevokedCertificates(ctx context.Context, shard *archive.AccessShard) (isChanged bool, _ error) {
	revocations, err := c.readRevocations(ctx)
	if err != nil || len(revocations) == 0 || c.Credentials == nil {
		return false, err
	}
	if stored := shard.RevokedCertificates; stored != nil && reflect.DeepEqual(stored.Revocations, revocations) && c.Credentials.VerifyRevocations(*stored, revocations) == nil {
		return false, nil
	}
	signed, err := c.Credentials.SignRevocations(revocations)
	if err != nil || c.Credentials.VerifyRevocations(signed, revocations) != nil { // A revoked node leaves the list to the others.
		return false, err
	}
	shard.RevokedCertificates = &signed
	return true, nil
}
