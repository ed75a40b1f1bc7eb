package control

import (
	"context"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
)

const (
	// Version 1 has no time and no sequence limit, and version 2 no revoked tokens.
	backupVersion = 3
	// maxSequenceLimit keeps media times, which follow sequence numbers, exact in JavaScript.
	maxSequenceLimit uint64 = 1 << 36
)

// isEarlierCommand recognizes the commands that decode a backup and print only the fields that they know. They name no release,
// but are Go clients that declare a body in a GET.
func isEarlierCommand(request *http.Request) bool {
	return strings.HasPrefix(request.UserAgent(), "Go-http-client/") && request.Header.Get("Content-Type") != ""
}

// backup leaves out log states, which describe broadcasts in progress and are obsolete within seconds.
func (a *API) backup(request *http.Request, _ noBody) (admin.Backup, error) {
	if isEarlierCommand(request) {
		return admin.Backup{}, newError(http.StatusBadRequest,
			`the "vaselka channel backup" of an earlier release would omit parts of the backup, expected that of this release; any other program must send its own User-Agent`)
	}
	if err := a.Channels.CheckPopulated(request.Context()); err != nil {
		return admin.Backup{}, err // An empty backup could replace the one that the cluster waits for.
	}
	secret := a.prepareFingerprintSecret(request.Context())
	entries, revision, err := a.Channels.ListAtRevision(request.Context(), 0)
	if err != nil {
		return admin.Backup{}, err
	}
	backup := admin.Backup{Version: backupVersion, Revision: revision, FingerprintSecret: secret, Channels: make(map[string]metadata.Channel, len(entries))}
	for _, entry := range entries {
		entry.Value.Origin, entry.Value.RevokedKeys = nil, nil
		backup.Channels[entry.Key] = entry.Value
	}
	backup.HistoryID, backup.RevokedTokenHashes = a.Channels.GetHistoryID(), map[string][]string{}
	backup.CreatedAt = time.Now().UTC().Truncate(time.Second)
	if backup.SequenceLimit, backup.DiscontinuityLimit, err = replication.ReadSequenceLimit(request.Context(), a.States); err != nil {
		return admin.Backup{}, err
	}
	if backup.NodeRoles, err = a.readNodeRoles(request.Context(), revision); err != nil {
		return admin.Backup{}, err
	}
	if backup.PathwayWeights, err = a.Pathways.ReadWeights(request.Context()); err != nil {
		return admin.Backup{}, err
	}
	if backup.DrainedRegions, err = a.DrainedRegions.ReadNames(request.Context()); err != nil {
		return admin.Backup{}, err
	}
	if backup.SuspendedDeletedIDs, err = a.listSuspendedDeletedIDs(request.Context(), backup.Channels); err != nil {
		return admin.Backup{}, err
	}
	if backup.ReleasedNames, err = a.readReleasedNames(request.Context()); err != nil {
		return admin.Backup{}, err
	}
	if backup.StoreIdentities, err = metadata.NewStoreIdentities(a.Channels.GetClient()).ReadAll(request.Context()); err != nil {
		return admin.Backup{}, err
	}
	if a.Credentials != nil {
		backup.AuthorityIDs = a.Credentials.ListAuthorityIDs()
	}
	if backup.RevokedCertificates, err = a.readRevocations(request.Context()); err != nil {
		return admin.Backup{}, err
	}
	if backup.OmittedOutputs, err = a.listOmittedOutputs(request.Context(), revision, backup.Channels); err != nil {
		return admin.Backup{}, err
	}
	// This read follows that of the channels, so it has every revocation that their RevocationID stands for.
	if backup.RevokedViewers, err = a.Channels.ListRevokedViewers(request.Context(), 0); err != nil {
		return admin.Backup{}, err
	}
	tokens, _, err := a.ScopedTokens.ListAtRevision(request.Context(), revision)
	backup.ScopedTokens = make(map[string]admin.StoredToken, len(tokens))
	for _, entry := range tokens {
		if hashes := entry.Value.RevokedHashes; len(hashes) > 0 {
			backup.RevokedTokenHashes[entry.Key], entry.Value.RevokedHashes = hashes, nil
		}
		if entry.Value.SHA256 == "" {
			backup.RevokedTokenNames = append(backup.RevokedTokenNames, entry.Key)
		} else {
			backup.ScopedTokens[entry.Key] = entry.Value
		}
	}
	return backup, err
}

// restoreBackup only ever restricts a channel that exists, so it cannot bring back one of its revoked keys, and can be repeated
// after a failure.
func (a *API) restoreBackup(request *http.Request, backup admin.Backup) (admin.RestoreResult, error) {
	if backup.Version < 1 || backup.Version > backupVersion {
		return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup has version %d, expected 1 to %d", backup.Version, backupVersion)
	}
	if backup.SequenceLimit > maxSequenceLimit {
		return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup has sequence_limit %d, expected at most %d", backup.SequenceLimit, maxSequenceLimit)
	}
	for _, name := range slices.Sorted(maps.Keys(backup.Channels)) {
		if err := backup.Channels[name].Validate(name); err != nil {
			return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup: %v", err)
		}
	}
	for name := range backup.ReleasedNames {
		if err := media.ValidateChannelName(name); err != nil {
			return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup: released_names: %v", err)
		}
	}
	for name, stored := range backup.ScopedTokens {
		if err := validateScopedToken(name, stored.Scopes); err != nil {
			return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup: %v", err)
		}
	}
	for _, viewer := range backup.RevokedViewers {
		if err := media.ValidateViewerID(viewer.ViewerID); err != nil {
			return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup: revoked_viewers: %v", err)
		}
	}
	for _, revocation := range backup.RevokedCertificates {
		if err := revocation.Validate(); err != nil {
			return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup: revoked_certificates: %v", err)
		}
	}
	if index := slices.IndexFunc(backup.DrainedRegions, func(name string) bool { return !topology.IsValidLabel(name) }); index >= 0 {
		return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup: drained_regions has %.200q, expected a region's name", backup.DrainedRegions[index])
	}
	suspendedIDs, err := parseSuspendedDeletedIDs(backup)
	if err != nil {
		return admin.RestoreResult{}, err
	}
	if err := validateNodeRoles(backup.NodeRoles); err != nil {
		return admin.RestoreResult{}, err
	}
	if err := backup.PathwayWeights.Validate(); err != nil {
		return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup: %v", err)
	}
	tokens := map[string]admin.StoredToken{}
	maps.Copy(tokens, backup.ScopedTokens)
	for _, name := range backup.RevokedTokenNames {
		if tokens[name] = (admin.StoredToken{}); !tokenNamePattern.MatchString(name) {
			return admin.RestoreResult{}, newError(http.StatusBadRequest, "backup: revoked_admin_tokens has %.80q, expected a token's name", name)
		}
	}
	if err := metadata.NewStoreIdentities(a.Channels.GetClient()).Restore(request.Context(), backup.StoreIdentities); err != nil {
		return admin.RestoreResult{}, err
	}
	shards, accessLogErr := a.readLaterAccess(request.Context(), backup)
	laterStates := selectLaterStates(backup, shards)
	addLaterRevokedTokens(&backup, shards)
	channelBackup := metadata.ChannelBackup{
		Channels: backup.Channels, CreatedAt: backup.CreatedAt, EnforcesTokens: a.TokenKeys != nil, LaterStates: laterStates, LacksLaterStates: accessLogErr != nil,
		IsOfThisHistory: backup.HistoryID != "" && backup.HistoryID == a.Channels.GetHistoryID(), ReleasedNames: a.collectReleasedNames(backup, laterStates),
	}
	for name, stored := range tokens {
		if err := a.restoreToken(request.Context(), name, stored, backup); err != nil {
			return admin.RestoreResult{}, err
		}
	}
	skippedRevocationCount, err := a.restoreRevocations(request.Context(), backup, shards)
	if err != nil {
		return admin.RestoreResult{}, err
	}
	if err := a.restoreSequenceLimit(request.Context(), backup); err != nil {
		return admin.RestoreResult{}, err
	}
	if err := a.restoreRoster(request.Context(), backup); err != nil {
		return admin.RestoreResult{}, err
	}
	drainedRegions, err := a.restoreClusterSettings(request.Context(), backup)
	if err != nil {
		return admin.RestoreResult{}, err
	}
	if err := a.Channels.RestoreSuspendedIDs(request.Context(), append(suspendedIDs, listLaterSuspendedIDs(backup, laterStates)...)); err != nil {
		return admin.RestoreResult{}, err
	}
	namesWithRevokedViewers, err := a.restoreRevokedViewers(request.Context(), backup.RevokedViewers, listLaterRevokedViewers(laterStates), channelBackup)
	if err != nil {
		return admin.RestoreResult{}, err
	}
	missingOutputs, err := a.selectMissingOutputs(request.Context(), backup)
	if err != nil {
		return admin.RestoreResult{}, err
	}
	outcome, err := a.Channels.Restore(request.Context(), channelBackup)
	result := admin.RestoreResult{
		RestoredCount: len(backup.Channels) - len(outcome.ExistingNames) - len(outcome.RenamedNames), ExistingNames: append([]string{}, outcome.ExistingNames...),
		RenamedNames: outcome.RenamedNames, SuspendedNames: outcome.SuspendedNames, DrainedRegions: drainedRegions, MissingOutputs: missingOutputs,
		RestrictedNames: outcome.RestrictedNames, ConflictingNames: outcome.ConflictingNames, SkippedRevocationCount: skippedRevocationCount,
		NamesWithRevokedViewers: namesWithRevokedViewers,
	}
	if accessLogErr != nil {
		result.AccessLogError = accessLogErr.Error()
	}
	return result, err
}

// restoreClusterSettings applies only to a recovery, because a running cluster has newer settings. It returns the regions that
// stay drained as in the backup.
func (a *API) restoreClusterSettings(ctx context.Context, backup admin.Backup) (drainedRegions []string, _ error) {
	deleted, err := a.Channels.ListDeleted(ctx)
	if err != nil || a.continuesBackup(backup) {
		return nil, err
	}
	for _, channel := range backup.Channels {
		if !deleted[channel.ID].DeletedAt.IsZero() {
			return nil, nil
		}
	}
	if err := a.restorePathwayWeights(ctx, backup.PathwayWeights); err != nil || len(backup.DrainedRegions) == 0 {
		return nil, err
	}
	return a.DrainedRegions.RestoreNames(ctx, backup.DrainedRegions)
}

// mergeToken returns a name's value after the restore of restored, from a backup of backupTime. Hashes need no order
// among backups, and spare an unrelated token of the same name.
func mergeToken(existing, restored admin.StoredToken, backupTime time.Time) admin.StoredToken {
	merged := addRevocations(existing, restored.RevokedHashes...)
	// A backup that has all of the name's revocations was made after them.
	isSuccessor := existing.SHA256 == "" && len(existing.RevokedHashes) > 0 &&
		!slices.ContainsFunc(existing.RevokedHashes, func(hash string) bool { return !slices.Contains(restored.RevokedHashes, hash) })
	switch {
	case isSuccessor, merged.SHA256 != existing.SHA256:
		return addRevocations(restored, merged.RevokedHashes...)
	case restored.SHA256 == "" && len(restored.RevokedHashes) == 0 && existing.CreatedAt.Before(backupTime):
		return addRevocations(existing, existing.SHA256) // A revocation by the third release has no hash.
	}
	return merged
}

// restoreToken creates a token unless its name exists, and otherwise applies mergeToken.
func (a *API) restoreToken(ctx context.Context, name string, stored admin.StoredToken, backup admin.Backup) error {
	stored = addRevocations(stored, backup.RevokedTokenHashes[name]...)
	existing, isCreated, err := a.ScopedTokens.CompareAndSwap(ctx, name, 0, stored)
	if err != nil || isCreated || reflect.DeepEqual(mergeToken(existing.Value, stored, backup.CreatedAt), addRevocations(existing.Value)) {
		return err
	}
	entry, err := a.ScopedTokens.Update(ctx, name, func(entry tokenEntry) (admin.StoredToken, error) {
		return mergeToken(entry.Value, stored, backup.CreatedAt), nil
	})
	if err == nil && entry.Value.SHA256 != existing.Value.SHA256 {
		_ = a.waitForCaches(ctx, entry.Revision, topology.RoleControl) // A control node that is down must not fail a recovery.
	}
	return err
}

// restoreSequenceLimit adds no margin to a cluster that still has the backup's numbers, and its etcd or one of its channels.
// Other backups
// would not cover that margin, so a recovery from one of them would lower the numbers.
func (a *API) restoreSequenceLimit(ctx context.Context, backup admin.Backup) error {
	limit, _, err := replication.ReadSequenceLimit(ctx, a.States)
	if err != nil {
		return err
	}
	if a.continuesBackup(backup) && partlog.CanSequenceLimitFollow(limit, backup.SequenceLimit) {
		return nil
	}
	return replication.RestoreSequenceLimit(ctx, a.States, backup.SequenceLimit, backup.DiscontinuityLimit, estimateBackupTime(backup))
}

// continuesBackup reports whether the cluster has the backup's etcd or one of its channels, so that its restore is no recovery.
func (a *API) continuesBackup(backup admin.Backup) bool {
	hasChannel := slices.ContainsFunc(a.Channels.ListCached(), func(entry metadata.Entry[metadata.Channel]) bool {
		return entry.Value.ID == backup.Channels[entry.Key].ID
	})
	return hasChannel || backup.HistoryID == a.Channels.GetHistoryID() && backup.HistoryID != ""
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
