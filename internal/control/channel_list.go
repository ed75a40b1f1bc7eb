package control

import (
	"context"
	"math"
	"net/http"
	"net/url"
	"strconv"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog"
)

func (a *API) listChannels(request *http.Request, _ noBody) (admin.ChannelList, error) {
	query, err := parseChannelQuery(request.URL.Query())
	if err != nil {
		return admin.ChannelList{}, err
	}
	if err := a.refreshChannelCache(request.Context()); err != nil {
		return admin.ChannelList{}, err
	}
	list := admin.ChannelList{Channels: []admin.Channel{}}
	var entries []channelEntry
	var names []string
	for entry := range a.Channels.ListCachedAfter(query.After) {
		if query.IsLive != nil && *query.IsLive != a.state(entry).IsLive() ||
			query.IsSuspended != nil && *query.IsSuspended != entry.Value.Settings.IsSuspended || !entry.Value.Settings.Labels.MatchesAll(query.Labels) {
			continue
		}
		if len(entries) == query.Limit {
			list.NextAfter = names[len(names)-1]
			break
		}
		entries, names = append(entries, entry), append(names, entry.Key)
	}
	trees := a.buildTrees(status.NewChannelSelection(names...))
	for _, entry := range entries {
		list.Channels = append(list.Channels, a.describeChannel(entry, trees[entry.Key]))
	}
	return list, nil
}

// refreshChannelCache fails only if etcd has never confirmed the cache.
func (a *API) refreshChannelCache(ctx context.Context) error {
	if err := waitUntilConfirmed(ctx, a.Channels.Table); a.Channels.ConfirmationTime().IsZero() {
		return err
	}
	return nil
}

// waitUntilConfirmed waits up to readTimeout for the cache to hold every earlier write, through any control node.
func waitUntilConfirmed[T any](ctx context.Context, table *metadata.Table[T]) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	err := table.WaitUntilConfirmed(ctx)
	if err != nil {
		recordStaleRead(ctx)
	}
	return err
}

func parseChannelQuery(values url.Values) (query admin.ChannelQuery, err error) {
	query.Limit = math.MaxInt
	for name := range values {
		switch value := values.Get(name); name {
		case "after":
			query.After = value
		case "limit":
			if query.Limit, err = strconv.Atoi(value); err != nil || query.Limit < 1 {
				return query, newError(http.StatusBadRequest, "limit is %.40q, expected an integer of at least 1", value)
			}
		case "live":
			query.IsLive, err = parseBoolParameter(name, value)
		case "suspended":
			query.IsSuspended, err = parseBoolParameter(name, value)
		case "label":
			query.Labels, err = parseLabelParameters(values)
		}
		if err != nil {
			return query, err
		}
	}
	return query, nil
}

func parseBoolParameter(name, text string) (*bool, error) {
	value, err := strconv.ParseBool(text)
	if err != nil {
		return nil, newError(http.StatusBadRequest, "%s is %.40q, expected true or false", name, text)
	}
	return &value, nil
}

func parseLabelParameters(values url.Values) (selectors []string, err error) {
	for _, selector := range values["label"] {
		if err := metadata.ValidateLabelSelector(selector); err != nil {
			return nil, newError(http.StatusBadRequest, "%v", err)
		}
	}
	return values["label"], nil
}

// classifyBroadcast takes a result of API.state.
func classifyBroadcast(state partlog.State) admin.BroadcastState {
	switch {
	case state.IsLive() && state.IsHostAway:
		return admin.BroadcastAway
	case state.IsLive():
		return admin.BroadcastLive
	case state.ChannelID == 0, state.IsOpen():
		return admin.BroadcastOffline
	}
	return admin.BroadcastEnded
}
