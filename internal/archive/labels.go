package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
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

// adoptLabels gives the recording labels unless it has any, so it keeps those that its channel first had during the broadcast.
func (r *Recording) adoptLabels(ctx context.Context, labels metadata.Labels) error {
	if len(r.Labels) > 0 {
		return nil
	}
	var group errgroup.Group
	for key, value := range labels {
		for _, selector := range []string{key, key + "=" + value} {
			group.Go(func() error {
				return r.archive.store.Put(ctx, fmt.Sprintf("%s%016x", formatLabelPrefix(selector), r.ID.ChannelID))
			})
		}
	}
	r.Labels = labels
	return group.Wait()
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
