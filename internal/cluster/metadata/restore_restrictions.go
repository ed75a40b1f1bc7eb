package metadata

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

var errChannelReplaced = errors.New("the channel has been deleted or completed during the restore")

// AccessGrants names the restrictions that an operator has lifted.
type AccessGrants struct {
	IsResumed      bool `json:"resumed,omitempty"`
	IsMadePublic   bool `json:"made_public,omitempty"`
	HasReadmission bool `json:"readmission,omitempty"`
	// KeyHashes are those of BackupOrigin.KeyHashes that have been revoked and added again.
	KeyHashes []string `json:"key_hashes,omitempty"`
}

// LacksLaterStatesOf reports whether a restore of backup has created the channel without all of ChannelBackup.LaterStates.
func (c Channel) LacksLaterStatesOf(backup ChannelBackup) bool {
	return c.Origin != nil && c.Origin.LacksLaterStates && c.Origin.CreatedAt.Equal(backup.CreatedAt)
}

// RecordGrants keeps a repeated restore from undoing grants, and reports whether that has changed c.
func (c *Channel) RecordGrants(grants AccessGrants) bool {
	if c.Origin == nil || !c.Origin.LacksLaterStates {
		return false
	}
	origin, previous := *c.Origin, c.Origin.Grants
	origin.Grants = AccessGrants{
		IsResumed: previous.IsResumed || grants.IsResumed, IsMadePublic: previous.IsMadePublic || grants.IsMadePublic,
		HasReadmission: previous.HasReadmission || grants.HasReadmission,
	}
	for _, hash := range origin.KeyHashes {
		if slices.Contains(previous.KeyHashes, hash) || slices.Contains(grants.KeyHashes, hash) {
			origin.Grants.KeyHashes = append(origin.Grants.KeyHashes, hash)
		}
	}
	c.Origin = &origin
	return !reflect.DeepEqual(previous, origin.Grants)
}

// RecordAccessSettings makes the settings that an operator has set this history's own, also if their values are the same.
func (c *Channel) RecordAccessSettings(setsSuspension, setsPrivacy bool) {
	if c.Origin != nil {
		origin := *c.Origin
		origin.Inherited.IsSuspended = origin.Inherited.IsSuspended && !setsSuspension
		origin.Inherited.IsPrivate = origin.Inherited.IsPrivate && !setsPrivacy
		c.Origin = &origin
	}
}

// completeChannel returns a channel for which LacksLaterStatesOf is true with the restrictions that backup now has, and whether its
// grants have prevented one.
func (b ChannelBackup) completeChannel(channel Channel, backupKeys []StreamKey) (_ Channel, hasConflict bool) {
	origin := *channel.Origin
	origin.LacksLaterStates = b.LacksLaterStates
	channel.Origin = &origin
	grants, restricted := origin.Grants, applyRestrictions(channel, backupKeys, b.LaterStates[channel.ID])
	if !grants.IsResumed {
		channel.Settings.IsSuspended = restricted.Settings.IsSuspended
	}
	if !grants.IsMadePublic {
		channel.Settings.IsPublic = restricted.Settings.IsPublic
	}
	channel.StreamKeys = slices.DeleteFunc(slices.Clone(channel.StreamKeys), func(key StreamKey) bool {
		return !slices.Contains(restricted.StreamKeys, key) && !slices.Contains(grants.KeyHashes, key.SHA256)
	})
	return channel, channel.Settings.IsSuspended != restricted.Settings.IsSuspended || hasLostAccess(channel, restricted) ||
		grants.HasReadmission && b.hasLaterViewers(channel.ID)
}

func (b ChannelBackup) hasLaterViewers(id uint64) bool {
	return slices.ContainsFunc(b.LaterStates[id], func(state AccessState) bool { return len(state.RevokedViewers) > 0 })
}

// completeChannels restricts those of entries that an earlier restore of backup has created without all later states, and adds them to outcome.
func (c *Channels) completeChannels(ctx context.Context, entries []Entry[Channel], backup ChannelBackup, outcome *RestoreOutcome) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(restoreConcurrency)
	for _, listed := range entries {
		if !listed.Value.LacksLaterStatesOf(backup) || backup.LacksLaterStates && len(backup.LaterStates[listed.Value.ID]) == 0 {
			continue
		}
		group.Go(func() error {
			var previous, channel Channel
			var hasConflict bool
			_, err := c.Update(ctx, listed.Key, func(entry Entry[Channel]) (Channel, error) {
				if previous = entry.Value; previous.ID != listed.Value.ID || !previous.LacksLaterStatesOf(backup) {
					return previous, errChannelReplaced
				}
				channel, hasConflict = backup.completeChannel(previous, backup.findStreamKeys(listed.Key, previous.ID))
				if channel.RevocationID != 0 || backup.hasLaterViewers(channel.ID) {
					channel.RevocationID = GenerateRevocationID()
				}
				return channel, nil
			})
			if errors.Is(err, errChannelReplaced) {
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			outcome.addRestrictions(listed.Key, previous.Settings.IsSuspended != channel.Settings.IsSuspended, hasLostAccess(previous, channel))
			if hasConflict {
				outcome.ConflictingNames = append(outcome.ConflictingNames, listed.Key)
			}
			return err
		})
	}
	return group.Wait()
}

func (o *RestoreOutcome) addRestrictions(name string, isSuspended, hasLostAccess bool) {
	if isSuspended {
		o.SuspendedNames = append(o.SuspendedNames, name)
	}
	if hasLostAccess {
		o.RestrictedNames = append(o.RestrictedNames, name)
	}
}

// findStreamKeys returns the keys of the channel with id, which usually still has its name.
func (b ChannelBackup) findStreamKeys(name string, id uint64) []StreamKey {
	if channel := b.Channels[name]; channel.ID == id {
		return channel.StreamKeys
	}
	for _, channel := range b.Channels {
		if channel.ID == id {
			return channel.StreamKeys
		}
	}
	return nil
}
