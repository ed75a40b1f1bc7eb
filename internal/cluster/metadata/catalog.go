package metadata

import (
	"context"
	"maps"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// completionKey is no channel name. It exists once RepairCatalog has run, before which no absence is proven.
const completionKey = ".complete"

// CatalogEntry is what routers and edges, which must not read stream keys, know about a channel that exists.
type CatalogEntry struct {
	// ID is Channel.ID. It is 0 in the entry of an earlier release, until RepairCatalog has run.
	ID       uint64 `json:"id,string,omitempty"`
	IsPublic bool   `json:"public,omitempty"`
	// RequiresToken is Channel.RequiresToken. Without it and IsPublic, only a node that has playback keys asks for a token.
	RequiresToken bool `json:"requires_token,omitempty"`
	IsSuspended   bool `json:"suspended,omitempty"`
	// RevocationID is Channel.RevocationID.
	RevocationID uint64 `json:"revocation_id,string,omitempty"`
	// NameReleaseSeconds is Channel.NameReleaseSeconds.
	NameReleaseSeconds int64 `json:"name_release_seconds,omitempty"`
}

// Catalog has one entry per channel name. It changes in the same transaction as Channels. Its keys below
// revokedViewersPrefix are RevokedViewers, and those below deletedEntriesName name no existing channel.
type Catalog struct {
	*Table[CatalogEntry]
}

// NewCatalog returns the catalog. The caller runs it.
func NewCatalog(client *Client) Catalog { return Catalog{NewTable[CatalogEntry](client, "catalog")} }

// IsPublic reports whether the cache has the channel as one that plays without a token. That is not known for a name
// that the cache lacks before it is loaded, or before etcd is populated.
func (c Catalog) IsPublic(name string) (isPublic, isKnown bool) {
	isComplete := c.client.IsPopulated() && !c.ConfirmationTime().IsZero()
	entry := c.Cached(name)
	return entry.Value.IsPublic, entry.Exists() || isComplete
}

// FindEntry returns the cached entry. If a current and complete cache lacks it, absentAt is a time at which, or after
// which, no channel had the name.
func (c Catalog) FindEntry(name string) (entry Entry[CatalogEntry], absentAt time.Time) {
	if entry = c.Cached(name); entry.Exists() || !c.client.IsPopulated() || !c.Cached(completionKey).Exists() || !c.IsCurrent() {
		return entry, time.Time{}
	}
	confirmedAt := c.ConfirmationTime()
	if entry = c.Cached(name); entry.Exists() {
		return entry, time.Time{}
	}
	return entry, confirmedAt
}

// FindID returns the cached ID of a channel, or 0, and whether the cache is current and has reached minRevision.
// The revisions of another historyID, which a recovery has replaced, count as reached. historyID may be a prefix.
func (c Catalog) FindID(name, historyID string, minRevision int64) (id uint64, isCurrent bool) {
	isCurrent = c.IsCurrent() && (c.Revision() >= minRevision || !strings.HasPrefix(c.client.GetHistoryID(), historyID))
	return c.Cached(name).Value.ID, isCurrent
}

// HasChannel accepts from the cache, and has etcd confirm the cache before it reports an absence. It fails until
// etcd is populated, because the caller would report that the channel has no broadcast.
func (c Catalog) HasChannel(ctx context.Context, name string) (bool, error) {
	if c.Cached(name).Exists() && c.client.IsPopulated() {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	err := c.confirmAbsences(ctx)
	return c.Cached(name).Exists() || !c.Cached(completionKey).Exists(), err
}

func (c Channel) buildCatalogEntry() CatalogEntry {
	return CatalogEntry{
		ID: c.ID, IsPublic: c.Settings.IsPublic, RequiresToken: c.RequiresToken(), IsSuspended: c.Settings.IsSuspended, RevocationID: c.RevocationID,
		NameReleaseSeconds: c.NameReleaseSeconds,
	}
}

// Update is Table.Update, and also writes the channel's catalog entry and the labels that it replaces.
func (c *Channels) Update(ctx context.Context, name string, modify func(Entry[Channel]) (Channel, error)) (Entry[Channel], error) {
	return c.updateWith(ctx, name, modify, func(previous Entry[Channel], channel Channel) ([]Clause, error) {
		write, err := c.catalog.BuildPut(name, channel.buildCatalogEntry())
		if err != nil || !previous.Exists() || maps.Equal(previous.Value.Settings.Labels, channel.Settings.Labels) {
			return []Clause{write}, err
		}
		labelsWrite, err := c.buildReplacedLabelsPut(previous)
		return []Clause{write, labelsWrite}, err
	})
}

// RepairCatalog brings the catalog up to date with the writes of releases that had none. It retries until it has
// succeeded or ctx ends.
func (c *Channels) RepairCatalog(ctx context.Context) {
	delays := backoff.NewExponentialBackOff()
	delays.MaxInterval = 5 * time.Second
	repair := func() (struct{}, error) { return struct{}{}, c.repairCatalog(ctx) }
	_, _ = backoff.Retry(ctx, repair, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(0)) // It fails only with ctx.
}

func (c *Channels) repairCatalog(ctx context.Context) error {
	entries, err := c.catalog.List(ctx)
	if err != nil {
		return err
	}
	channels, err := c.List(ctx)
	if err != nil {
		return err
	}
	unmatched := make(map[string]CatalogEntry, len(entries))
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Key, revokedViewersPrefix) && !strings.HasPrefix(entry.Key, deletedEntriesName) {
			unmatched[entry.Key] = entry.Value
		}
	}
	// Each write depends on the channel's revision. A later change has written the entry itself.
	commit := func(name string, revision int64, write Clause) error {
		_, _, err := c.client.commitTransaction(ctx, c.buildTransaction(name, revision, []Clause{write}))
		return err
	}
	for _, channel := range channels {
		entry, isListed := unmatched[channel.Key]
		delete(unmatched, channel.Key)
		if isListed && entry == channel.Value.buildCatalogEntry() {
			continue
		}
		write, err := c.catalog.BuildPut(channel.Key, channel.Value.buildCatalogEntry())
		if err != nil {
			return err
		}
		if err := commit(channel.Key, channel.Revision, write); err != nil {
			return err
		}
	}
	delete(unmatched, completionKey)
	for name := range unmatched {
		if err := commit(name, 0, c.catalog.BuildDeletion(name)); err != nil {
			return err
		}
	}
	_, _, err = c.catalog.CompareAndSwap(ctx, completionKey, 0, CatalogEntry{})
	return err
}
