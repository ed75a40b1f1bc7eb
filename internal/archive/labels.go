package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// labelPrefix starts an empty object for each selector and channel that has a matching recording, so that a seller's usage reads no other
// seller's recordings.
const labelPrefix = "v1/labels/"

// formatLabelPrefix takes KEY=VALUE, or KEY for all values. Hashes keep users' text out of paths.
func formatLabelPrefix(selector string) string {
	hash := sha256.Sum256([]byte(selector))
	return fmt.Sprintf("%s%x/", labelPrefix, hash[:8])
}

// SelectLabels returns the first labels that the channel had during a broadcast, however late a node asks. sequence is one of the broadcast's.
func (c Channel) SelectLabels(broadcastID media.TimelineID, sequence uint64) metadata.Labels {
	if labels := c.BroadcastLabels.FindLabels(broadcastID, sequence); labels != nil {
		return labels
	}
	return c.Labels
}

// adoptLabels gives the recording labels unless it has any, so it keeps those that its channel first had during the broadcast.
func (r *Recording) adoptLabels(ctx context.Context, labels metadata.Labels) error {
	if len(r.Labels) > 0 {
		return nil
	}
	r.Labels = labels
	return r.archive.indexLabels(ctx, r.ID.ChannelID, labels)
}

func (a *Archive) indexLabels(ctx context.Context, channelID uint64, labels metadata.Labels) error {
	var group errgroup.Group
	for key, value := range labels {
		for _, selector := range []string{key, key + "=" + value} {
			group.Go(func() error {
				return a.store.Put(ctx, fmt.Sprintf("%s%016x", formatLabelPrefix(selector), channelID))
			})
		}
	}
	return group.Wait()
}

func getLastLabelsKey(channelID uint64) string { return fmt.Sprintf("v1/last-labels/%016x", channelID) }

// ReadLastLabels returns the labels of the last StoreLastLabels, or nil.
func (a *Archive) ReadLastLabels(ctx context.Context, channelID uint64) (labels metadata.Labels, err error) {
	data, _, err := a.store.Get(ctx, getLastLabelsKey(channelID))
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err == nil {
		err = decodeObject(data, func(f *codec.Fields) { VisitLabels(f, 1, &labels) })
	}
	return labels, err
}

// StoreLastLabels keeps the labels of a channel that the archive has. They stand for those of a recording that has none, once etcd has
// forgotten the channel.
func (a *Archive) StoreLastLabels(ctx context.Context, channel Channel) error {
	stored, err := a.ReadLastLabels(ctx, channel.ID)
	if !errors.Is(err, ErrDamaged) && (err != nil || maps.Equal(stored, channel.Labels)) {
		return err
	}
	if _, _, err := a.store.Get(ctx, getChannelKey(channel.ID)); errors.Is(err, ErrNotFound) {
		return nil
	}
	if err := a.indexLabels(ctx, channel.ID, channel.Labels); err != nil {
		return err
	}
	return a.store.Put(ctx, getLastLabelsKey(channel.ID), encodeObject(func(f *codec.Fields) { VisitLabels(f, 1, &channel.Labels) }))
}

// FindLabeledChannels returns the IDs of the channels that may have a recording which matches selector.
func (a *Archive) FindLabeledChannels(ctx context.Context, selector string) (map[uint64]bool, error) {
	ids := map[uint64]bool{}
	for entry, err := range a.store.List(ctx, formatLabelPrefix(selector), "") {
		if err != nil {
			return nil, err
		}
		if id, err := strconv.ParseUint(path.Base(entry.Key), 16, 64); err == nil {
			ids[id] = true
		}
	}
	return ids, nil
}

// VisitLabels defines the encoding of labels as a list of KEY=VALUE.
func VisitLabels(f *codec.Fields, number int, labels *metadata.Labels) {
	var texts []string
	for _, key := range slices.Sorted(maps.Keys(*labels)) {
		texts = append(texts, key+"="+(*labels)[key])
	}
	if f.TextList(number, &texts); f.IsDecoding() && len(texts) > 0 {
		*labels = metadata.Labels{}
		for _, text := range texts {
			key, value, _ := strings.Cut(text, "=")
			(*labels)[key] = value
		}
	}
}
