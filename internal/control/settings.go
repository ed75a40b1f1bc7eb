package control

import (
	"context"
	"net/http"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
)

// retentionTimeout bounds the wait for the archive. An archiver stores the settings if that fails.
const retentionTimeout = 2 * time.Second

func (a *API) updateSettings(request *http.Request, patch admin.SettingsPatch) (admin.Channel, error) {
	if err := a.checkChannelRegion(patch.Region); err != nil {
		return admin.Channel{}, err
	}
	makesPrivate := patch.IsPublic != nil && !*patch.IsPublic
	entry, err := a.Channels.Update(request.Context(), request.PathValue("name"), func(entry channelEntry) (metadata.Channel, error) {
		entry.Value.EnforcesTokens = entry.Value.EnforcesTokens || a.TokenKeys != nil
		// Without keys the channel cannot be private, so the request can only undo an earlier "public".
		if makesPrivate && !entry.Value.EnforcesTokens && !entry.Value.Settings.IsPublic {
			return entry.Value, errNoPlaybackKeys
		}
		if !entry.Exists() {
			return entry.Value, newUnknownChannelError(entry.Key)
		}
		settings := &entry.Value.Settings
		assignIfSet(&settings.Ladder, patch.Ladder)
		assignIfSet(&settings.IsPassThrough, patch.IsPassThrough)
		assignIfSet(&settings.SourceDelaySeconds, patch.SourceDelaySeconds)
		assignIfSet(&settings.IsPublic, patch.IsPublic)
		assignIfSet(&settings.IsHistoryOnly, patch.IsHistoryOnly)
		assignIfSet(&settings.RecordedRungs, patch.RecordedRungs)
		assignIfSet(&settings.RetentionSeconds, patch.RetentionSeconds)
		assignIfSet(&settings.ThinningSeconds, patch.ThinningSeconds)
		assignIfSet(&settings.ThinnedRung, patch.ThinnedRung)
		assignIfSet(&settings.IsSuspended, patch.IsSuspended)
		assignIfSet(&settings.Region, patch.Region)
		assignIfSet(&settings.Labels, patch.Labels)
		if err := settings.Validate(); err != nil {
			return entry.Value, newError(http.StatusBadRequest, "%v", err)
		}
		return entry.Value, nil
	})
	if err != nil {
		return admin.Channel{}, err
	}
	if patch.IsSuspended != nil && *patch.IsSuspended {
		err = a.confirmSuspension(request.Context(), entry.Key)
	} else if makesPrivate && entry.Value.RequiresToken() {
		err = a.confirmRestriction(request.Context(), entry.Key)
	}
	if err == nil && a.Archive != nil && (patch.RetentionSeconds != nil || patch.ThinningSeconds != nil || patch.ThinnedRung != nil) {
		err = a.confirmRetention(request.Context(), entry)
	}
	channel := a.describeChannel(entry, a.buildTrees(entry.Key)[entry.Key])
	channel.IsPending = err != nil
	return channel, err
}

// confirmRetention stores the channel's settings in the archive, where they outlast the channel and the cluster.
func (a *API) confirmRetention(ctx context.Context, entry channelEntry) error {
	ctx, cancel := context.WithTimeout(ctx, retentionTimeout)
	defer cancel()
	channel := archive.Channel{ID: entry.Value.ID, Name: entry.Key, Settings: entry.Value.Settings.RecordingSettings}
	if err := a.Archive.UpdateChannel(ctx, channel); err != nil {
		return newPendingError("the change is recorded, but the archive lacks it, so a deletion of the channel would undo it: %v", err)
	}
	return nil
}

func assignIfSet[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}
