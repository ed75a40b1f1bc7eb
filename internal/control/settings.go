package control

import (
	"net/http"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
)

func (a *API) updateSettings(request *http.Request, patch admin.SettingsPatch) (admin.Channel, error) {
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
		if err := settings.Validate(); err != nil {
			return entry.Value, newError(http.StatusBadRequest, "%v", err)
		}
		return entry.Value, nil
	})
	if err != nil {
		return admin.Channel{}, err
	}
	if makesPrivate && entry.Value.RequiresToken() {
		err = a.confirmPrivacy(request.Context(), entry.Key)
	}
	channel := a.describeChannel(entry, a.buildTrees(entry.Key)[entry.Key])
	channel.IsPending = err != nil
	return channel, err
}

func assignIfSet[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}
