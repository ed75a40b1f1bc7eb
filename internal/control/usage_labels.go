package control

import (
	"context"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
)

// usageLabels has what a request for usage knows of channels' labels before it reads their recordings.
type usageLabels struct {
	selectors []string
	// latest has those of each channel that exists, or that etcd remembers.
	latest map[uint64]metadata.Labels
	// isRecorded has the channels that may have a recording which matches the first selector.
	isRecorded map[uint64]bool
}

// readUsageLabels fails for a filter unless etcd answers, because a bill would silently lack channels.
func (a *API) readUsageLabels(ctx context.Context, selectors []string) (labels usageLabels, err error) {
	labels = usageLabels{selectors: selectors, latest: map[uint64]metadata.Labels{}}
	var deleted map[uint64]metadata.DeletedChannel
	err = waitUntilConfirmed(ctx, a.Channels.Table)
	channels := a.Channels.ListCached()
	if err == nil {
		deleted, err = a.Channels.ListDeleted(ctx)
	}
	for id, last := range deleted {
		if last.HasState() {
			labels.latest[id] = last.Channel.Settings.Labels
		}
	}
	for _, entry := range channels {
		labels.latest[entry.Value.ID] = entry.Value.Settings.Labels
	}
	if len(selectors) == 0 {
		return labels, nil
	} else if err == nil {
		labels.isRecorded, err = a.Archive.FindLabeledChannels(ctx, selectors[0])
	}
	return labels, err
}

func (l usageLabels) mayMatch(channelID uint64) bool {
	return l.isRecorded[channelID] || l.latest[channelID].MatchesAll(l.selectors)
}

// readLatest returns the labels that stand for those of a recording that has none.
func (l usageLabels) readLatest(ctx context.Context, source *archive.Archive, channelID uint64) (metadata.Labels, error) {
	if labels, isKnown := l.latest[channelID]; isKnown {
		return labels, nil
	}
	return source.ReadLastLabels(ctx, channelID)
}

// selectLabels returns latest for a recording of an earlier release, or of a channel that got its labels afterwards.
func selectLabels(recording *archive.Recording, latest metadata.Labels) metadata.Labels {
	if len(recording.Labels) > 0 {
		return recording.Labels
	}
	return latest
}
