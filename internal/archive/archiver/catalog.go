package archiver

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
)

const (
	// maxSyncCount bounds the channels that are compared with the archive at once.
	maxSyncCount = 8
	// maxSyncFailureCount leaves the rest to the next pass, so that an outage of the store does not cost a request per channel.
	maxSyncFailureCount = 32
	// syncTimeout bounds the requests for one channel, which can schedule a review of each of its recordings.
	syncTimeout = 2 * time.Minute
)

// catalog has etcd's channels, and stores the settings and labels of those whose janitor is this node. No review waits for that,
// because each syncs its own channel. Its work follows the changes, except for one scan of the stored channels after a start or a
// change of the archivers.
type catalog struct {
	*Archiver
	// assignments and scannedIDs belong to runPass. scannedIDs are the channels that a scan has yet to sync. They yield to changedIDs.
	assignments assigner
	scannedIDs  []uint64
	isScanDue   bool

	mutex sync.Mutex
	// isLoaded reports that channels has had the whole catalog. Only later changes count as such.
	isLoaded  bool
	channels  map[uint64]catalogEntry
	idsByName map[string]uint64
	// changedIDs are the channels that have changed since the last pass, or whose sync has failed.
	changedIDs map[uint64]bool
}

type catalogEntry struct {
	archive.Channel
	// isSynced reports that this node has compared Channel with the archive.
	isSynced bool
}

func newCatalog(a *Archiver) *catalog {
	return &catalog{Archiver: a, channels: map[uint64]catalogEntry{}, idsByName: map[string]uint64{}, changedIDs: map[uint64]bool{}}
}

// applyChanges reports whether etcd has lately confirmed the channels.
func (c *catalog) applyChanges() (isCurrent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	changes, isCurrent := c.TakeChannelChanges()
	for name, channel := range changes {
		if previousID := c.idsByName[name]; previousID != channel.ID && c.channels[previousID].Name == name {
			delete(c.channels, previousID)
		}
		if channel.ID == 0 {
			delete(c.idsByName, name)
		} else if c.idsByName[name] = channel.ID; !reflect.DeepEqual(c.channels[channel.ID].Channel, channel) {
			if c.channels[channel.ID] = (catalogEntry{Channel: channel}); c.isLoaded {
				c.changedIDs[channel.ID] = true
			}
		}
	}
	c.isLoaded = c.isLoaded || isCurrent
	return isCurrent
}

func (c *catalog) findEntry(channelID uint64) catalogEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.channels[channelID]
}

// runPass syncs the changed channels, and continues a scan for janitorInterval.
func (c *catalog) runPass(ctx context.Context) error {
	if !c.applyChanges() {
		return nil
	}
	c.isScanDue = c.assignments.setNodes(c.Self, c.Directory.ListNodes(topology.RoleArchiver)) || c.isScanDue
	c.mutex.Lock()
	changedIDs := c.changedIDs
	c.changedIDs = map[uint64]bool{}
	c.mutex.Unlock()
	var group errgroup.Group
	var failureCount atomic.Int64
	group.SetLimit(maxSyncCount)
	startSync := func(channelID uint64) {
		if entry := c.findEntry(channelID); entry.ID == 0 || entry.isSynced || !c.assignments.isJanitor(channelID) {
			return
		} else if failureCount.Load() >= maxSyncFailureCount {
			c.markUnsynced(channelID)
			return
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, syncTimeout)
			defer cancel()
			if _, err := c.syncChannel(ctx, channelID); err != nil && !errors.Is(err, archive.ErrNotFound) {
				failureCount.Add(1)
				c.markUnsynced(channelID)
				return err
			}
			return nil
		})
	}
	for channelID := range changedIDs {
		startSync(channelID)
	}
	var scanErr error
	if c.isScanDue {
		c.scannedIDs, scanErr = c.listUnsyncedChannels(ctx)
		c.isScanDue = scanErr != nil
	}
	for endTime := time.Now().Add(janitorInterval); len(c.scannedIDs) > 0 && time.Now().Before(endTime) && failureCount.Load() < maxSyncFailureCount; c.scannedIDs = c.scannedIDs[1:] {
		startSync(c.scannedIDs[0])
	}
	return errors.Join(scanErr, group.Wait())
}

// listUnsyncedChannels omits those for which a sync would store nothing: the archive lacks them, and their retention has never changed.
func (c *catalog) listUnsyncedChannels(ctx context.Context) (channelIDs []uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	isStored := map[uint64]bool{}
	for channelID, err := range c.Archive.ListChannelIDs(ctx, 0) {
		if err != nil {
			return nil, err
		}
		isStored[channelID] = true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for channelID, entry := range c.channels {
		if !entry.isSynced && (isStored[channelID] || hasOwnRetention(entry.Channel)) {
			channelIDs = append(channelIDs, channelID)
		}
	}
	return channelIDs, nil
}

func hasOwnRetention(channel archive.Channel) bool {
	return channel.Revisions != metadata.RetentionRevisions{}
}

func (c *catalog) markUnsynced(channelID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry, isListed := c.channels[channelID]; isListed {
		c.channels[channelID], c.changedIDs[channelID] = catalogEntry{Channel: entry.Channel}, true
	}
}

// markSynced repeats the sync of a channel that has changed meanwhile, because its writes may have followed those of a later one.
func (c *catalog) markSynced(synced archive.Channel) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry, isListed := c.channels[synced.ID]; isListed {
		entry.isSynced = reflect.DeepEqual(entry.Channel, synced)
		if c.channels[synced.ID] = entry; !entry.isSynced {
			c.changedIDs[synced.ID] = true
		}
	}
}

// syncChannel stores what is new in etcd's copy of a channel, if there is one, and returns the settings that apply.
func (c *catalog) syncChannel(ctx context.Context, channelID uint64) (archive.Channel, error) {
	// A pass can be long, so the entry only gives the name.
	entry := c.findEntry(channelID)
	current := c.FindChannel(entry.Name)
	if current.ID != channelID {
		return c.Archive.ReadChannel(ctx, channelID)
	}
	merged, err := c.Archive.UpdateChannel(ctx, current)
	if err != nil {
		return merged, err
	}
	isNew := !entry.isSynced || !reflect.DeepEqual(entry.Channel, current)
	if isNew && hasOwnRetention(current) { // This node or a control node has scheduled the recordings.
		c.reviews.requestListing()
	}
	if isNew || len(current.Labels) > 0 { // The channel's first recording can follow its last change.
		if err := c.Archive.StoreLastLabels(ctx, current); err != nil {
			return merged, err
		}
	}
	c.markSynced(current)
	return merged, nil
}
