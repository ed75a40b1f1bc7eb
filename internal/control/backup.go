package control

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
)

const (
	backupVersion = 1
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
	if backup.Version != backupVersion {
		return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup has version %d, expected %d", backup.Version, backupVersion)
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
	return a.createChannels(request.Context(), names, backup.Channels)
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
