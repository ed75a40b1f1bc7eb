package control

import (
	"cmp"
	"context"
	"net/http"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

func (a *API) updateSettings(request *http.Request, patch admin.SettingsPatch) (admin.Channel, error) {
	makesPrivate := patch.IsPublic != nil && !*patch.IsPublic
	entry, err := a.Channels.Update(request.Context(), request.PathValue("name"), func(entry channelEntry) (metadata.Channel, error) {
		// Without keys no channel is private, so the request can only undo an earlier "public".
		if makesPrivate && a.TokenKeys == nil && !entry.Value.Settings.IsPublic {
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
		if err := settings.Validate(); err != nil {
			return entry.Value, newError(http.StatusBadRequest, "%v", err)
		}
		return entry.Value, nil
	})
	if err != nil {
		return admin.Channel{}, err
	}
	if makesPrivate {
		err = a.waitForRoutersAndEdges(request.Context(), entry.Revision)
		err = cmp.Or(a.checkPlaybackKeys(entry.Key), err)
	}
	channel := a.describeChannel(entry, a.buildTrees(entry.Key)[entry.Key])
	channel.IsPending = err != nil
	return channel, err
}

// waitForRegistrations gives the nodes that have run through a recovery time to register. Its only error is a pending one.
func (a *API) waitForRegistrations(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if err := a.Channels.WaitUntilSettled(ctx); err != nil {
		return newPendingError("the change is recorded, but nodes may not have registered since the restore: %v", err)
	}
	return nil
}

func (a *API) waitForRoutersAndEdges(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if err := a.waitForRegistrations(ctx); err != nil {
		return err
	}
	return a.waitForCaches(ctx, revision, topology.RoleRouter, topology.RoleEdge)
}

// checkPlaybackKeys returns a pending error while a node would serve the private channel without a token.
func (a *API) checkPlaybackKeys(channelName string) error {
	for node, report := range a.listReports(topology.RoleRouter, topology.RoleEdge) {
		if report.LacksPlaybackKeys && a.TokenKeys != nil {
			err := newPendingError("the change is recorded, but %s has no --playback-key-file", node.Name)
			a.Logger.Warn("a private channel plays without a token", "channel", channelName, "error", err)
			return err
		}
	}
	return nil
}

func assignIfSet[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}
