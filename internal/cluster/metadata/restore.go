package metadata

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// restoreBatchSize leaves room within maxOperationCount for three comparisons for each channel, and one for the floor.
	restoreBatchSize = 40
	// recreationBatchSize leaves room for the fourth write of each channel that has been deleted.
	recreationBatchSize = 30
	// maxRestoreBatchBytes leaves room for one more channel within etcd's limit of 1.5 MiB on a request.
	maxRestoreBatchBytes = 1 << 20
	// restoreConcurrency lets etcd commit several batches with one fsync.
	restoreConcurrency = 16
)

// ChannelBackup is the input of Restore.
type ChannelBackup struct {
	Channels map[string]Channel
	// CreatedAt is zero if it is not known.
	CreatedAt time.Time
	// IsOfThisHistory reports that this etcd had the channels, so each that it lacks has been deleted since.
	IsOfThisHistory bool
	// EnforcesTokens sets that field of each restored channel.
	EnforcesTokens bool
	// LaterStates has, by ID, the states that followed the backup. The restored channels get their restrictions.
	LaterStates map[uint64][]AccessState
	// LacksLaterStates reports that some could not be read. A later call then restricts the channels that this one has created.
	LacksLaterStates bool
	// ReleasedNames has the names of the channels that were deleted or lost.
	ReleasedNames map[string]ReleasedName
}

// RestoreOutcome names, in order, the channels that Restore has not simply created.
type RestoreOutcome struct {
	ExistingNames []string
	// RenamedNames were not created, because a channel of another name has their ID.
	RenamedNames []string
	// SuspendedNames have been suspended, which they are not in the backup.
	SuspendedNames []string
	// RestrictedNames have been made private, or have lost a stream key, by ChannelBackup.LaterStates.
	RestrictedNames []string
	// ConflictingNames lack some restriction of ChannelBackup.LaterStates, because of BackupOrigin.Grants.
	ConflictingNames []string
}

// Restore creates those of backup's channels whose names and IDs do not exist. One that has been deleted returns as it was then,
// or suspended if that is no longer known. A channel that exists costs no request, so a repeated call continues where a failed one stopped.
func (c *Channels) Restore(ctx context.Context, backup ChannelBackup) (outcome RestoreOutcome, _ error) {
	for createdNames := map[string]bool{}; ; {
		state, err := c.readRestoreState(ctx)
		if err != nil {
			return RestoreOutcome{}, err
		}
		var missing []*restoredChannel
		missing, outcome.ExistingNames, outcome.RenamedNames = state.selectMissing(backup)
		outcome.ExistingNames = slices.DeleteFunc(outcome.ExistingNames, func(name string) bool { return createdNames[name] })
		missing = slices.DeleteFunc(missing, func(item *restoredChannel) bool { return createdNames[item.name] })
		if err := c.createBatches(ctx, missing, state); err != nil {
			return RestoreOutcome{}, err
		}
		for _, item := range missing {
			createdNames[item.name] = item.isCreated
			if item.isCreated {
				outcome.addRestrictions(item.name, item.channel.Settings.IsSuspended && !backup.Channels[item.name].Settings.IsSuspended, item.hasLostAccess)
			}
		}
		if !slices.ContainsFunc(missing, func(item *restoredChannel) bool { return !item.isCreated }) {
			if err := c.completeChannels(ctx, state.channels, backup, &outcome); err != nil {
				return RestoreOutcome{}, err
			}
			slices.Sort(outcome.SuspendedNames)
			slices.Sort(outcome.RestrictedNames)
			slices.Sort(outcome.ConflictingNames)
			if err := c.client.replaceEmptySuffix(ctx, restoredHistorySuffix); err != nil {
				return outcome, err
			}
			// These come last, because no show waits for them.
			return outcome, c.restoreReleasedNames(ctx, backup.ReleasedNames, state.releasedNames)
		}
	}
}

// BackupOrigin describes the backup of another history from which a channel derives. Backups omit it.
type BackupOrigin struct {
	CreatedAt time.Time `json:"created_at"`
	// KeyHashes are those of the stream keys that the channel has got from it.
	KeyHashes []string `json:"key_hashes,omitempty"`
	// IsChanged reports that the channel has been written since its restore. Only a deletion sets it.
	IsChanged bool `json:"changed,omitempty"`
	// LacksLaterStates is ChannelBackup.LacksLaterStates of the backup's last restore.
	LacksLaterStates bool `json:"lacks_later_states,omitempty"`
	// Grants has what an operator has granted while LacksLaterStates was set. That is newer than those states.
	Grants AccessGrants `json:"grants,omitzero"`
	// Inherited has the restrictions that the restore has given the channel, and that no operator has set since.
	Inherited InheritedRestrictions `json:"inherited,omitzero"`
}

// InheritedRestrictions were made before a backup, or in a history whose states a recovery reads itself. A recovery from a newer backup ignores them.
type InheritedRestrictions struct {
	IsSuspended bool `json:"suspended,omitempty"`
	IsPrivate   bool `json:"private,omitempty"`
	// ViewerRevision is the highest revision of the restored revocations of viewers.
	ViewerRevision int64 `json:"viewer_revision,omitempty"`
}

func newBackupOrigin(channel Channel, createdAt time.Time) *BackupOrigin {
	origin := &BackupOrigin{CreatedAt: createdAt}
	for _, key := range channel.StreamKeys {
		origin.KeyHashes = append(origin.KeyHashes, key.SHA256)
	}
	return origin
}

// mergeRestrictions returns a deleted channel with the restrictions of newer, whose origin follows its own. Once the deleted one has
// been changed, it gains no key: it may have had that key, and revoked it.
func mergeRestrictions(deleted, newer Channel) Channel {
	merged := newer
	if origin := *deleted.Origin; origin.IsChanged {
		origin.CreatedAt, origin.Inherited = newer.Origin.CreatedAt, InheritedRestrictions{}
		merged = deleted
		merged.Origin = &origin
		merged.StreamKeys = slices.DeleteFunc(slices.Clone(deleted.StreamKeys), func(key StreamKey) bool {
			return slices.Contains(origin.KeyHashes, key.SHA256) && !slices.Contains(newer.Origin.KeyHashes, key.SHA256)
		})
	}
	merged.Settings.IsSuspended = newer.Settings.IsSuspended || deleted.Settings.IsSuspended
	merged.Settings.IsPublic = newer.Settings.IsPublic && deleted.Settings.IsPublic
	merged.EnforcesTokens = newer.EnforcesTokens || deleted.EnforcesTokens
	return merged
}

type restoredChannel struct {
	name          string
	channel       Channel
	isCreated     bool
	hasLostAccess bool
}

// restoreState is what a restore has read of etcd.
type restoreState struct {
	floorRevision      int64
	tombstoneRevisions map[string]int64
	channels           []Entry[Channel]
	deleted            map[uint64]DeletedChannel
	// lastForgottenTime is that of the last deletion that deleted lacks.
	lastForgottenTime time.Time
	revokedViewers    []Entry[RevokedViewer]
	releasedNames     map[string]Entry[ReleasedName]
}

// readRestoreState reads the tombstones first, so that a creation or deletion which a later read misses fails a batch's conditions.
func (c *Channels) readRestoreState(ctx context.Context) (state restoreState, err error) {
	floor, err := c.tombstones.ReadFloor(ctx)
	if state.floorRevision = floor.Revision; err != nil {
		return state, err
	}
	if state.tombstoneRevisions, err = c.tombstones.readRevisions(ctx); err != nil {
		return state, err
	}
	if state.channels, err = c.List(ctx); err != nil {
		return state, err
	}
	if state.deleted, err = c.ListDeleted(ctx); err != nil {
		return state, err
	}
	if state.revokedViewers, err = c.SelectRevokedViewers(0).List(ctx); err != nil {
		return state, err
	}
	if state.releasedNames, err = c.ListReleasedNames(ctx); err != nil {
		return state, err
	}
	forgotten, err := c.deleted.ReadFloor(ctx)
	state.lastForgottenTime = forgotten.Value.DeletedAt
	return state, err
}

// selectMissing returns the channels to create, and the names of the others in order.
func (s restoreState) selectMissing(backup ChannelBackup) (missing []*restoredChannel, existingNames, renamedNames []string) {
	isNameUsed, isIDUsed, viewerRevisions := map[string]bool{}, map[uint64]bool{}, map[uint64]int64{}
	for _, entry := range s.channels {
		isNameUsed[entry.Key], isIDUsed[entry.Value.ID] = true, true
	}
	for _, viewer := range s.revokedViewers {
		viewerRevisions[viewer.Value.ChannelID] = max(viewerRevisions[viewer.Value.ChannelID], viewer.Revision)
	}
	mayHaveBeenDeleted := backup.IsOfThisHistory || !s.lastForgottenTime.IsZero() && !s.lastForgottenTime.Before(backup.CreatedAt)
	// If the backup itself has an ID twice, the later channel is the renamed one, and keeps it.
	for _, name := range slices.SortedFunc(maps.Keys(backup.Channels), func(a, b string) int {
		return cmp.Or(backup.Channels[b].CreatedAt.Compare(backup.Channels[a].CreatedAt), cmp.Compare(a, b))
	}) {
		channel := backup.Channels[name]
		if isNameUsed[name] {
			existingNames = append(existingNames, name)
			continue
		}
		if isIDUsed[channel.ID] {
			renamedNames = append(renamedNames, name)
			continue
		}
		isIDUsed[channel.ID] = true
		channel = applyRestrictions(channel, channel.StreamKeys, backup.LaterStates[channel.ID])
		item := &restoredChannel{name: name, hasLostAccess: hasLostAccess(backup.Channels[name], channel)}
		if channel.Origin = nil; !backup.IsOfThisHistory {
			channel.Origin = newBackupOrigin(channel, backup.CreatedAt)
			channel.Origin.LacksLaterStates = backup.LacksLaterStates
		}
		deleted, isDeleted := s.deleted[channel.ID]
		switch origin := deleted.Channel.Origin; {
		case origin != nil && channel.Origin != nil && backup.CreatedAt.After(origin.CreatedAt):
			channel = mergeRestrictions(deleted.Channel, channel)
		case deleted.HasState():
			channel = deleted.Channel
		case isDeleted || mayHaveBeenDeleted:
			channel.Settings.IsSuspended = true
		case channel.Origin != nil:
			channel.Origin.Inherited = InheritedRestrictions{channel.Settings.IsSuspended, !channel.Settings.IsPublic, viewerRevisions[channel.ID]}
		}
		if channel.LacksLaterStatesOf(backup) {
			channel, _ = backup.completeChannel(channel, backup.Channels[name].StreamKeys)
		}
		if viewerRevisions[channel.ID] != 0 {
			channel.RevocationID = GenerateRevocationID()
		}
		channel.EnforcesTokens = channel.EnforcesTokens || backup.EnforcesTokens
		item.channel = s.releasedNames[name].Value.Merge(backup.ReleasedNames[name]).markReuse(channel)
		missing = append(missing, item)
	}
	slices.Sort(existingNames)
	slices.Sort(renamedNames)
	return missing, existingNames, renamedNames
}

// createBatches sets isCreated of the channels whose batch had no conflict.
func (c *Channels) createBatches(ctx context.Context, channels []*restoredChannel, state restoreState) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(restoreConcurrency)
	for len(channels) > 0 && ctx.Err() == nil {
		count, maxCount := 0, min(len(channels), restoreBatchSize)
		if slices.ContainsFunc(channels[:maxCount], func(item *restoredChannel) bool { return state.deleted[item.channel.ID].HasState() }) {
			maxCount = min(maxCount, recreationBatchSize)
		}
		for byteCount := 0; count < maxCount && byteCount < maxRestoreBatchBytes; count++ {
			data, _ := json.Marshal(channels[count].channel) // createBatch reports the error.
			byteCount += len(data)
		}
		batch := channels[:count]
		channels = channels[count:]
		group.Go(func() error { return c.createBatch(ctx, batch, state) })
	}
	cancelErr := ctx.Err()
	return cmp.Or(group.Wait(), cancelErr)
}

// createBatch creates all channels in one transaction, on the conditions of CreateWithUsedID, or does nothing.
func (c *Channels) createBatch(ctx context.Context, batch []*restoredChannel, state restoreState) error {
	floors, floorKey := c.tombstones.floors()
	clauses := []Clause{floors.BuildCondition(floorKey, state.floorRevision)}
	for index, item := range batch {
		idKey := formatIDTombstoneKey(item.channel.ID)
		catalogWrite, catalogErr := c.catalog.BuildPut(item.name, item.channel.buildCatalogEntry())
		idWrite, idErr := c.tombstones.BuildPut(idKey, struct{}{})
		outdatedWrites, outdatedErr := c.buildOutdatedPuts(state.deleted[item.channel.ID])
		write, err := c.BuildPut(item.name, item.channel)
		if err := cmp.Or(catalogErr, idErr, outdatedErr, err); err != nil {
			return err
		}
		clauses = append(clauses, outdatedWrites...)
		clauses = append(clauses, catalogWrite, idWrite,
			c.tombstones.BuildCondition(item.name, state.tombstoneRevisions[item.name]), c.tombstones.BuildCondition(idKey, state.tombstoneRevisions[idKey]))
		if index > 0 { // CompareAndSwap adds the first channel.
			clauses = append(clauses, write, c.BuildCondition(item.name, 0))
		}
	}
	_, isSwapped, err := c.CompareAndSwap(ctx, batch[0].name, 0, batch[0].channel, clauses...)
	for _, item := range batch {
		item.isCreated = isSwapped
	}
	return err
}

// readRevisions returns the revision of each key.
func (t *Table[T]) readRevisions(ctx context.Context) (map[string]int64, error) {
	request := t.buildListRequest()
	request.KeysOnly = true
	response, err := t.client.readRange(ctx, request)
	revisions := make(map[string]int64, len(response.GetKvs()))
	for _, pair := range response.GetKvs() {
		revisions[string(pair.Key[len(t.prefix):])] = pair.ModRevision
	}
	return revisions, err
}
