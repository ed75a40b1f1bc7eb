package metadata

import (
	"context"
	"strings"

	"vaselka/internal/media"
)

// deletedEntriesName is the directory of the catalog that has the last entry of each lately deleted channel, for the caches that load after
// the deletion. It starts no channel name, and sorts before all.
const deletedEntriesName = ".deleted"

func (c Catalog) selectDeletedEntries() *Table[CatalogEntry] {
	return NewTable[CatalogEntry](c.client, "catalog/"+deletedEntriesName)
}

// ReclaimDeletedEntries removes each last entry once its channel's final playlist has expired, until ctx ends.
func (c *Channels) ReclaimDeletedEntries(ctx context.Context) {
	c.catalog.selectDeletedEntries().RunReclaimer(ctx, media.Retention+media.MaxListingDelay,
		func(CatalogEntry) bool { return true }, func(floor, _ CatalogEntry) CatalogEntry { return floor })
}

// SubscribeToDeletions calls onDeletion with the last entry of each deleted channel and the revision of its deletion, also if that has preceded
// the cache's load by a short time. It must be called before Run.
func (c Catalog) SubscribeToDeletions(onDeletion func(last Entry[CatalogEntry], revision int64)) {
	const prefix = deletedEntriesName + "/"
	c.Subscribe(func(change Change[CatalogEntry]) {
		current := change.Current
		if name, isLastEntry := strings.CutPrefix(current.Key, prefix); isLastEntry && current.Exists() {
			last := c.Cached(name)
			if last.Key, last.Value = name, current.Value; !last.Exists() {
				last.Revision = current.Revision
			}
			if last.Revision <= current.Revision {
				onDeletion(last, current.Revision)
			}
		} else if !current.Exists() && !strings.HasPrefix(current.Key, ".") && c.Cached(prefix+current.Key).Revision < change.Previous.Revision {
			onDeletion(change.Previous, c.GetChangeRevision()) // A control node of the fifth release writes no last entry, or it has been reclaimed.
		}
	})
}
