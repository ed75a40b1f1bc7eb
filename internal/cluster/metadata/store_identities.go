package metadata

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"vaselka/internal/cluster/topology"
)

// noLegacyStoreKey is the entry of a cluster that has never recorded in a store without an identity. No URL has this hash.
const noLegacyStoreKey, noLegacyStoreValue = "no-legacy-store", "true"

var errLegacyStore = errors.New("an earlier release may have recorded in a store that no node has registered yet")

// StoreIdentities has the identity of each store of recordings that the cluster has used, by the hash of its URL. While it has no entry,
// the cluster may have a store of an earlier release.
type StoreIdentities struct {
	*Table[string]
}

// NewStoreIdentities returns the table, which needs no cache.
func NewStoreIdentities(client *Client) StoreIdentities {
	return StoreIdentities{NewTable[string](client, "store-identities")}
}

// ReadAll returns the table for a backup.
func (s StoreIdentities) ReadAll(ctx context.Context) (map[string]string, error) {
	entries, err := s.List(ctx)
	identities := map[string]string{}
	for _, entry := range entries {
		identities[entry.Key] = entry.Value
	}
	return identities, err
}

// Restore creates those of the entries of ReadAll that the table lacks.
func (s StoreIdentities) Restore(ctx context.Context, identities map[string]string) error {
	for key, identity := range identities {
		if identity == "" {
			continue
		}
		if _, err := (StoreRegistry{s, key}).RegisterIdentity(ctx, identity); err != nil {
			return err
		}
	}
	return nil
}

// MarkNoLegacyStore records that the cluster has no store of an earlier release, unless the table has an entry.
func (s StoreIdentities) MarkNoLegacyStore(ctx context.Context) error {
	entries, err := s.List(ctx)
	if err == nil && len(entries) == 0 {
		_, _, err = s.CompareAndSwap(ctx, noLegacyStoreKey, 0, noLegacyStoreValue)
	}
	return err
}

// StoreRegistry is the entry of one store.
type StoreRegistry struct {
	table StoreIdentities
	key   string
}

// SelectStore returns the entry of the store at url.
func (s StoreIdentities) SelectStore(url string) StoreRegistry {
	return StoreRegistry{s, hashSecret(strings.TrimRight(url, "/"))}
}

// ReadIdentity returns "" if the store has no entry, as with control nodes of the previous release, which refuse the table.
func (r StoreRegistry) ReadIdentity(ctx context.Context) (string, error) {
	entry, err := r.table.Get(ctx, r.key)
	if status.Code(err) == codes.PermissionDenied && strings.Contains(err.Error(), r.table.prefix) {
		return "", nil
	}
	return entry.Value, err
}

// RegisterIdentity creates the entry unless it exists, and returns its value.
func (r StoreRegistry) RegisterIdentity(ctx context.Context, identity string) (string, error) {
	entry, _, err := r.table.CompareAndSwap(ctx, r.key, 0, identity)
	return entry.Value, err
}

// CheckCreation fails while a restore may still bring the entry.
func (r StoreRegistry) CheckCreation(ctx context.Context) error {
	return NewChannels(r.table.client).CheckPopulated(ctx)
}

// CheckNoLegacyStore fails until the table has an entry, and while control nodes of the previous release refuse it.
func (r StoreRegistry) CheckNoLegacyStore(ctx context.Context) error {
	entries, err := r.table.List(ctx)
	if len(entries) == 0 {
		return errors.Join(err, errLegacyStore)
	}
	return nil
}

// FindNewestUse returns the registered node with the latest StoreUseTime. useTime is zero if none has one.
func (r StoreRegistry) FindNewestUse(ctx context.Context) (nodeName string, useTime time.Time, err error) {
	entries, err := NewTable[topology.Node](r.table.client, otherTableName).List(ctx)
	for _, entry := range entries {
		if seenTime := time.Unix(0, entry.Value.StoreUseTime); entry.Value.StoreUseTime != 0 && seenTime.After(useTime) {
			nodeName, useTime = entry.Key, seenTime
		}
	}
	return nodeName, useTime, err
}
