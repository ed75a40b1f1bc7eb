package control

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/transport/wait"
)

// Every control node copies the changes of access to the archive, from which a recovery takes those that followed its backup.
// See journal/bugs/security-601-recovery-lifts-later-restrictions.md.

const (
	// maxQueuedAccessChangeCount bounds the changes that wait for the archive or etcd. Further ones are dropped, and logged.
	maxQueuedAccessChangeCount = 100_000
	maxAccessBatchCount        = 1000
	accessLogRetryInterval     = time.Second
)

// queuedAccessChange lacks the viewers that were revoked after viewersAfterRevision, unless that is 0.
type queuedAccessChange struct {
	metadata.AccessChange
	viewersAfterRevision int64
}

// RunAccessLog copies the changes that the caches see to the archive, until ctx ends.
func (a *API) RunAccessLog(ctx context.Context) {
	if a.Archive == nil {
		return
	}
	spool := newAccessSpool(a.Archive, a.Channels.GetClient())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { spool.run(ctx, a.Logger) })
	queue := make(chan *queuedAccessChange, maxQueuedAccessChangeCount)
	a.subscribeToAccessChanges(func(change queuedAccessChange, revision int64) {
		change.Position = metadata.NewPosition(a.Channels.GetHistoryID(), revision)
		select {
		case queue <- &change:
		default:
			a.Logger.Error("a change of access is not copied to the archive, so take a backup", "revision", revision, "queued_count", len(queue))
		}
	})
	for pending := []*queuedAccessChange(nil); ; {
		if len(pending) == 0 {
			select {
			case change := <-queue:
				pending = append(pending, change)
			case <-ctx.Done():
				return
			}
		}
		for len(pending) < maxAccessBatchCount && len(queue) > 0 {
			pending = append(pending, <-queue)
		}
		var err error
		if pending, err = a.storeAccessChanges(ctx, spool, pending); err != nil {
			a.Logger.Debug("changes of access will be copied to the archive later", "error", err)
			if !wait.Sleep(ctx, accessLogRetryInterval) {
				return
			}
		}
	}
}

func (a *API) subscribeToAccessChanges(enqueue func(change queuedAccessChange, revision int64)) {
	a.Channels.Subscribe(func(change metadata.Change[metadata.Channel]) {
		previous, current := change.Previous, change.Current
		if !previous.Exists() {
			return
		}
		if previous.Value.ID != current.Value.ID {
			enqueue(queuedAccessChange{AccessChange: metadata.AccessChange{ChannelID: previous.Value.ID, IsDeleted: true}}, a.Channels.GetChangeRevision())
			return
		}
		if described, isChanged := metadata.DescribeAccessChange(previous.Value, current.Value); isChanged {
			queued := queuedAccessChange{AccessChange: described}
			if previous.Value.RevocationID != current.Value.RevocationID {
				queued.viewersAfterRevision = previous.Revision
			}
			enqueue(queued, current.Revision)
		}
	})
	a.ScopedTokens.Subscribe(func(change metadata.Change[admin.StoredToken]) {
		if hash := change.Previous.Value.SHA256; hash != "" && slices.Contains(change.Current.Value.RevokedHashes, hash) {
			enqueue(queuedAccessChange{AccessChange: metadata.AccessChange{TokenName: change.Current.Key, RevokedTokenHash: hash}}, change.Current.Revision)
		}
	})
}

// storeAccessChanges returns the changes that must be stored again. One that needs etcd does not hold back the others.
func (a *API) storeAccessChanges(ctx context.Context, spool *accessSpool, pending []*queuedAccessChange) (remaining []*queuedAccessChange, _ error) {
	readErr := a.addRevokedViewers(ctx, pending)
	changes := make([]metadata.AccessChange, len(pending))
	for index, change := range pending {
		if changes[index] = change.AccessChange; change.viewersAfterRevision != 0 {
			remaining = append(remaining, change)
		}
	}
	if err := spool.appendChanges(ctx, changes); err != nil {
		return pending, errors.Join(readErr, err)
	}
	return remaining, readErr
}

// addRevokedViewers completes the changes until a read of etcd fails. It reads each channel's viewers once.
func (a *API) addRevokedViewers(ctx context.Context, pending []*queuedAccessChange) (err error) {
	viewers := map[uint64][]metadata.Entry[metadata.RevokedViewer]{}
	for _, change := range pending {
		if change.viewersAfterRevision == 0 {
			continue
		}
		if _, isRead := viewers[change.ChannelID]; !isRead {
			readContext, cancel := context.WithTimeout(ctx, retentionTimeout)
			viewers[change.ChannelID], err = a.Channels.SelectRevokedViewers(change.ChannelID).List(readContext)
			if cancel(); err != nil {
				return err
			}
		}
		for _, entry := range viewers[change.ChannelID] {
			if entry.Revision > change.viewersAfterRevision && entry.Revision <= change.Position.Revision {
				change.RevokedViewers = append(change.RevokedViewers, entry.Value)
			}
		}
		change.viewersAfterRevision = 0
	}
	return nil
}

// readLaterAccessChanges returns the changes that followed backup in an etcd that is lost. With an error, it returns those that it has read.
func (a *API) readLaterAccessChanges(ctx context.Context, backup admin.Backup) ([]metadata.AccessChange, error) {
	historyID := a.Channels.GetHistoryID()
	if a.Archive == nil || backup.HistoryID == historyID {
		return nil, nil
	}
	changes, err := a.Archive.ReadAccessChanges(ctx, metadata.NewPosition(backup.HistoryID, backup.Revision))
	ownTime := metadata.NewPosition(historyID, 0).HistoryTime
	return slices.DeleteFunc(changes, func(change metadata.AccessChange) bool { return change.Position.HistoryTime == ownTime }), err
}

// addLaterRevocations adds to backup the admin tokens and the viewers that changes revoke.
func addLaterRevocations(backup *admin.Backup, changes []metadata.AccessChange) {
	if backup.RevokedTokenHashes == nil {
		backup.RevokedTokenHashes = map[string][]string{}
	}
	for _, change := range changes {
		if change.RevokedTokenHash != "" {
			backup.RevokedTokenHashes[change.TokenName] = append(backup.RevokedTokenHashes[change.TokenName], change.RevokedTokenHash)
		}
		for _, viewer := range change.RevokedViewers {
			if media.ValidateViewerID(viewer.ViewerID) == nil {
				backup.RevokedViewers = append(backup.RevokedViewers, viewer)
			}
		}
	}
}

// listLaterSuspendedIDs returns the IDs that backup lacks and that changes leave suspended. archived_id can bring those back.
func listLaterSuspendedIDs(backup admin.Backup, changes []metadata.AccessChange) []uint64 {
	isSuspended := map[uint64]bool{}
	for _, change := range changes {
		if change.IsSuspended != nil {
			isSuspended[change.ChannelID] = *change.IsSuspended
		}
	}
	for _, channel := range backup.Channels {
		delete(isSuspended, channel.ID)
	}
	maps.DeleteFunc(isSuspended, func(_ uint64, isSuspended bool) bool { return !isSuspended })
	return slices.Sorted(maps.Keys(isSuspended))
}
