package control

import (
	"cmp"
	"net/http"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
)

func (a *API) updateSettings(request *http.Request, patch admin.SettingsPatch) (admin.Channel, error) {
	if err := a.checkChannelRegion(patch.Region); err != nil {
		return admin.Channel{}, err
	}
	makesPrivate := patch.IsPublic != nil && !*patch.IsPublic
	changesRetention := a.Archive != nil && (patch.RetentionSeconds != nil || patch.ThinningSeconds != nil || patch.ThinnedRung != nil)
	var stored archive.Channel
	var readErr error
	if changesRetention {
		current, err := a.findChannel(request)
		if err != nil {
			return admin.Channel{}, err
		}
		stored, readErr = a.readStoredChannel(request.Context(), current.Value.ID)
	}
	entry, err := a.Channels.Update(request.Context(), request.PathValue("name"), func(entry channelEntry) (metadata.Channel, error) {
		entry.Value.EnforcesTokens = entry.Value.EnforcesTokens || a.TokenKeys != nil
		// Without keys the channel cannot be private, so the request can only undo an earlier "public".
		if makesPrivate && !entry.Value.EnforcesTokens && !entry.Value.Settings.IsPublic {
			return entry.Value, errNoPlaybackKeys
		}
		if !entry.Exists() {
			return entry.Value, newUnknownChannelError(entry.Key)
		}
		entry.Value = mergeStoredChannel(entry, stored)
		settings, revisions := &entry.Value.Settings, &entry.Value.RetentionRevisions
		previous := *settings
		assignIfSet(&settings.Ladder, patch.Ladder)
		assignIfSet(&settings.IsPassThrough, patch.IsPassThrough)
		assignIfSet(&settings.SourceDelaySeconds, patch.SourceDelaySeconds)
		assignIfSet(&settings.IsPublic, patch.IsPublic)
		assignIfSet(&settings.IsHistoryOnly, patch.IsHistoryOnly)
		assignIfSet(&settings.RecordedRungs, patch.RecordedRungs)
		assignWithRevision(&settings.RetentionSeconds, &revisions.Retention, patch.RetentionSeconds, readErr == nil)
		assignWithRevision(&settings.ThinningSeconds, &revisions.Thinning, patch.ThinningSeconds, readErr == nil)
		assignWithRevision(&settings.ThinnedRung, &revisions.ThinnedRung, patch.ThinnedRung, readErr == nil)
		assignIfSet(&settings.IsSuspended, patch.IsSuspended)
		assignIfSet(&settings.Region, patch.Region)
		entry.Value.RecordGrants(metadata.AccessGrants{IsResumed: previous.IsSuspended && !settings.IsSuspended, IsMadePublic: !previous.IsPublic && settings.IsPublic})
		entry.Value.RecordAccessSettings(patch.IsSuspended != nil, patch.IsPublic != nil)
		if patch.Labels != nil {
			state, err := a.readState(request.Context(), entry.Key)
			if err != nil {
				return entry.Value, err
			}
			// Between broadcasts, the limit is the last number that was used.
			entry.Value.ReplaceLabels(*patch.Labels, state.Value.BroadcastID(), cmp.Or(state.Value.FirstSequence, state.Value.SequenceLimit), time.Now())
		}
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
	} else if makesPrivate {
		err = a.confirmPrivacy(request.Context(), entry.Key)
	}
	if err == nil && changesRetention {
		err = a.confirmRetention(request.Context(), entry, readErr)
	}
	channel := a.describeChannel(entry, a.buildTree(entry.Key))
	channel.IsPending = err != nil
	return channel, err
}

// assignWithRevision takes isMerged, which reports that target and revision include the archive's copy. A repetition then keeps its
// revision, so that it is confirmed once an archiver has stored the first attempt.
func assignWithRevision[T comparable](target *T, revision *uint64, value *T, isMerged bool) {
	if value != nil && (*target != *value || *revision == 0 || !isMerged) {
		*target = *value
		*revision++
	}
}

func assignIfSet[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}
