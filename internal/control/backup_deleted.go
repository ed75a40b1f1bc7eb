package control

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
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
