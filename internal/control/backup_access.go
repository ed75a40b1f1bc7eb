package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
)

// fingerprintSecretTimeout bounds the delay of a backup by an etcd that is slow to write.
const fingerprintSecretTimeout = 2 * time.Second

// prepareFingerprintSecret must precede the read of a backup's channels, so that every later state has fingerprints. It returns ""
// after an error, because a backup must also succeed while etcd refuses writes. A recovery then identifies keys by their times.
func (a *API) prepareFingerprintSecret(ctx context.Context) metadata.FingerprintSecret {
	if a.Archive == nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, fingerprintSecretTimeout)
	defer cancel()
	secret, err := a.Channels.ReadOrCreateFingerprintSecret(ctx)
	if err != nil {
		a.Logger.Warn("the backup lacks fingerprint_secret, so a recovery may drop a stream key that is revoked and added again", "error", err)
		return ""
	}
	return secret
}

// readLaterAccess returns the shards of backup's etcd and of each later one that is lost. With an error, it returns those that it has read.
func (a *API) readLaterAccess(ctx context.Context, backup admin.Backup) ([]archive.AccessShard, error) {
	historyID := a.Channels.GetHistoryID()
	if a.Archive == nil || backup.HistoryID == historyID {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	return a.Archive.ReadAccessShards(ctx, metadata.ParseHistoryTime(backup.HistoryID), metadata.ParseHistoryTime(historyID))
}

// selectLaterStates returns, by ID, the states that followed backup. It takes a channel that a shard may have forgotten for one that is deleted, private and without keys.
func selectLaterStates(backup admin.Backup, shards []archive.AccessShard) map[uint64][]metadata.AccessState {
	states, backupIDs := map[uint64][]metadata.AccessState{}, map[uint64][]uint64{}
	for _, channel := range backup.Channels {
		index := channel.ID % archive.AccessShardCount
		backupIDs[index] = append(backupIDs[index], channel.ID)
	}
	for _, shard := range shards {
		isOfBackup, afterRevision := shard.HistoryTime == metadata.ParseHistoryTime(backup.HistoryID), int64(0)
		if isOfBackup {
			afterRevision = backup.Revision
		}
		for id, state := range shard.Channels {
			if state.Revision > afterRevision {
				if isOfBackup {
					state.IsRestored = false // The backup's own history has had all of its keys.
					state.SetFingerprintSecret(backup.FingerprintSecret)
				} else {
					state = state.DropInherited(backup.CreatedAt)
				}
				states[id] = append(states[id], state)
			}
		}
		for _, id := range backupIDs[shard.Index] {
			if _, isKnown := shard.Channels[id]; !isKnown && shard.ForgottenRevision > afterRevision {
				states[id] = append(states[id], metadata.AccessState{DeletedAt: time.Now()})
			}
		}
	}
	return states
}

func addLaterRevokedTokens(backup *admin.Backup, shards []archive.AccessShard) {
	if backup.RevokedTokenHashes == nil {
		backup.RevokedTokenHashes = map[string][]string{}
	}
	for _, shard := range shards {
		for name, hashes := range shard.RevokedTokenHashes {
			backup.RevokedTokenHashes[name] = append(backup.RevokedTokenHashes[name], hashes...)
		}
	}
}

func listLaterRevokedViewers(states map[uint64][]metadata.AccessState) (viewers []metadata.RevokedViewer) {
	for _, channelStates := range states {
		for _, state := range channelStates {
			for _, viewer := range state.RevokedViewers {
				if media.ValidateViewerID(viewer.ViewerID) == nil {
					viewers = append(viewers, viewer)
				}
			}
		}
	}
	return viewers
}

// listLaterSuspendedIDs returns the IDs that backup lacks and that a later state has suspended. archived_id can bring those back.
func listLaterSuspendedIDs(backup admin.Backup, states map[uint64][]metadata.AccessState) []uint64 {
	states = maps.Clone(states)
	for _, channel := range backup.Channels {
		delete(states, channel.ID)
	}
	maps.DeleteFunc(states, func(_ uint64, states []metadata.AccessState) bool {
		return !slices.ContainsFunc(states, func(state metadata.AccessState) bool { return state.IsSuspended })
	})
	return slices.Sorted(maps.Keys(states))
}
