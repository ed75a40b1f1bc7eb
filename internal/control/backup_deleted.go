package control

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
)

// A suspension outlasts its channel, because the ID, and so the recordings, can return by a restore or by archived_id.

// listSuspendedDeletedIDs returns, in order, the IDs that were suspended at their deletion, and that none of channels has.
func (a *API) listSuspendedDeletedIDs(ctx context.Context, channels map[string]metadata.Channel) (ids []string, _ error) {
	deleted, err := a.Channels.ListDeleted(ctx)
	for _, channel := range channels {
		delete(deleted, channel.ID)
	}
	for id, last := range deleted {
		if last.Channel.Settings.IsSuspended {
			ids = append(ids, strconv.FormatUint(id, 10))
		}
	}
	slices.Sort(ids)
	return ids, err
}

func parseSuspendedDeletedIDs(backup admin.Backup) (ids []uint64, _ error) {
	for _, text := range backup.SuspendedDeletedIDs {
		id, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, newError(http.StatusBadRequest, "backup: suspended_deleted_ids has %.40q, expected a channel's id", text)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

func (a *API) readReleasedNames(ctx context.Context) (map[string]metadata.ReleasedName, error) {
	entries, err := a.Channels.ListReleasedNames(ctx)
	names := make(map[string]metadata.ReleasedName, len(entries))
	for name, entry := range entries {
		names[name] = entry.Value
	}
	return names, err
}

// collectReleasedNames returns the names of backup and of states. A channel that backup lacks was lost at the start of this history.
func (a *API) collectReleasedNames(backup admin.Backup, states map[uint64][]metadata.AccessState) map[string]metadata.ReleasedName {
	names := map[string]metadata.ReleasedName{}
	maps.Copy(names, backup.ReleasedNames)
	lossTime := time.Unix(0, cmp.Or(metadata.ParseHistoryTime(a.Channels.GetHistoryID()), time.Now().UnixNano()))
	for id, channelStates := range states {
		for _, state := range channelStates {
			channel := backup.Channels[state.Name]
			if media.ValidateChannelName(state.Name) == nil && (channel.ID != id || channel.NameReleaseSeconds < state.NameReleaseSeconds) {
				released := metadata.ReleasedName{ChannelID: id, DeletionSeconds: cmp.Or(state.DeletedAt, lossTime).Unix(), EarlierSeconds: state.NameReleaseSeconds}
				names[state.Name] = names[state.Name].Merge(released)
			}
		}
	}
	return names
}
