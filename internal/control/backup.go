package control

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog/replication"
)

const (
	// Version 1 has no time and no sequence limit.
	backupVersion = 2
	// maxSequenceLimit keeps media times, which follow sequence numbers, exact in JavaScript.
	maxSequenceLimit uint64 = 1 << 36
	// restoreConcurrency lets etcd commit many channels with one fsync.
	restoreConcurrency = 32
)

// backup leaves out log states, which describe broadcasts in progress and are obsolete within seconds.
func (a *API) backup(request *http.Request, _ noBody) (admin.Backup, error) {
	entries, err := a.Channels.List(request.Context())
	if err != nil {
		return admin.Backup{}, err
	}
	backup := admin.Backup{Version: backupVersion, Channels: make(map[string]metadata.Channel, len(entries))}
	for _, entry := range entries {
		backup.Channels[entry.Key] = entry.Value
	}
	backup.CreatedAt = time.Now().UTC().Truncate(time.Second)
	if backup.SequenceLimit, err = replication.ReadSequenceLimit(request.Context(), a.States); err != nil {
		return admin.Backup{}, err
	}
	tokens, err := a.listValidTokens(request)
	backup.ScopedTokens = make(map[string]admin.StoredToken, len(tokens))
	for _, entry := range tokens {
		backup.ScopedTokens[entry.Key] = entry.Value
	}
	return backup, err
}

// restoreBackup never overwrites a channel, so it cannot bring back one of its revoked keys, and can be repeated
// after a failure.
func (a *API) restoreBackup(request *http.Request, backup admin.Backup) (admin.RestoreResult, error) {
	if backup.Version < 1 || backup.Version > backupVersion {
		return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup has version %d, expected 1 to %d", backup.Version, backupVersion)
	}
	if backup.SequenceLimit > maxSequenceLimit {
		return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup has sequence_limit %d, expected at most %d", backup.SequenceLimit, maxSequenceLimit)
	}
	names := slices.Sorted(maps.Keys(backup.Channels))
	for _, name := range names {
		if err := backup.Channels[name].Validate(name); err != nil {
			return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup: %v", err)
		}
	}
	for name, stored := range backup.ScopedTokens {
		if err := validateScopedToken(name, stored.Scopes); err != nil {
			return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup: %v", err)
		}
	}
	for name, stored := range backup.ScopedTokens {
		if _, _, err := a.ScopedTokens.CompareAndSwap(request.Context(), name, 0, stored); err != nil {
			return admin.RestoreResult{}, err
		}
	}
	if err := replication.RestoreSequenceLimit(request.Context(), a.States, backup.SequenceLimit, estimateBackupTime(backup)); err != nil {
		return admin.RestoreResult{}, err
	}
	return a.createChannels(request.Context(), names, backup.Channels)
}

// estimateBackupTime returns the latest time that a backup mentions, or the present if it mentions none.
func estimateBackupTime(backup admin.Backup) time.Time {
	latest := backup.CreatedAt
	for _, channel := range backup.Channels {
		if channel.CreatedAt.After(latest) {
			latest = channel.CreatedAt
		}
	}
	if latest.IsZero() {
		return time.Now()
	}
	return latest
}

func (a *API) createChannels(ctx context.Context, names []string, channels map[string]metadata.Channel) (admin.RestoreResult, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(restoreConcurrency)
	isCreated := make([]bool, len(names))
	for index, name := range names {
		group.Go(func() (err error) {
			isCreated[index], err = a.Channels.Create(ctx, name, channels[name])
			return err
		})
	}
	err := group.Wait()
	result := admin.RestoreResult{ExistingNames: []string{}}
	for index, name := range names {
		if isCreated[index] {
			result.RestoredCount++
		} else {
			result.ExistingNames = append(result.ExistingNames, name)
		}
	}
	return result, err
}
