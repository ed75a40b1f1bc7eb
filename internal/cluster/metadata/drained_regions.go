package metadata

import (
	"context"
	"slices"
)

const drainedRegionsKey = "drained"

// DrainedRegions names the regions that an operator has taken out of service. One key holds them all, so that two drains cannot
// each count on the other's region.
type DrainedRegions struct {
	*Table[[]string]
}

// NewDrainedRegions returns the table. The caller runs it.
func NewDrainedRegions(client *Client) DrainedRegions {
	return DrainedRegions{NewTable[[]string](client, "regions")}
}

// ListCachedNames returns a slice that the caller must not modify.
func (r DrainedRegions) ListCachedNames() []string { return r.Cached(drainedRegionsKey).Value }

// UpdateNames stores the result of modify, which may change its argument.
func (r DrainedRegions) UpdateNames(ctx context.Context, modify func([]string) ([]string, error)) error {
	_, err := r.Update(ctx, drainedRegionsKey, func(entry Entry[[]string]) ([]string, error) { return modify(slices.Clone(entry.Value)) })
	return err
}

// ReadNames reads the names from etcd.
func (r DrainedRegions) ReadNames(ctx context.Context) ([]string, error) {
	entry, err := r.Get(ctx, drainedRegionsKey)
	return entry.Value, err
}

// RestoreNames stores names unless an operator has ever drained a region of this cluster, and returns the names that are stored.
func (r DrainedRegions) RestoreNames(ctx context.Context, names []string) ([]string, error) {
	entry, _, err := r.CompareAndSwap(ctx, drainedRegionsKey, 0, names)
	return entry.Value, err
}
