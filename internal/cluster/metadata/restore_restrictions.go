package metadata

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

var (
	errChannelReplaced = errors.New("the channel has been deleted or completed during the restore")
	errChannelHasGrant = errors.New("access to the channel has been granted since its restore")
)

// LacksLaterStatesOf reports whether a restore of backup has created the channel without all of ChannelBackup.LaterStates.
func (c Channel) LacksLaterStatesOf(backup ChannelBackup) bool {
	return c.Origin != nil && c.Origin.LacksLaterStates && c.Origin.CreatedAt.Equal(backup.CreatedAt)
}

// RecordGrant keeps a repeated restore from undoing a grant of access, and reports whether that has changed c.
func (c *Channel) RecordGrant() bool {
	if c.Origin == nil || !c.Origin.LacksLaterStates || c.Origin.HasGrant {
		return false
	}
	origin := *c.Origin
	origin.HasGrant = true
	c.Origin = &origin
	return true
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

// completeChannel returns a channel for which LacksLaterStatesOf is true with the restrictions that backup now has.
func (b ChannelBackup) completeChannel(channel Channel, backupKeys []StreamKey) Channel {
	origin := *channel.Origin
	origin.LacksLaterStates = b.LacksLaterStates
	channel.Origin = &origin
	return applyRestrictions(channel, backupKeys, b.LaterStates[channel.ID])
}

// completeChannels restricts those of entries that an earlier restore of backup has created without all later states, and adds them to outcome.
// It only names one with BackupOrigin.HasGrant.
func (c *Channels) completeChannels(ctx context.Context, entries []Entry[Channel], backup ChannelBackup, outcome *RestoreOutcome) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(restoreConcurrency)
	for _, listed := range entries {
		states := backup.LaterStates[listed.Value.ID]
		if !listed.Value.LacksLaterStatesOf(backup) || backup.LacksLaterStates && len(states) == 0 {
			continue
		}
		group.Go(func() error {
			var previous, channel Channel
			hasRevokedViewers := slices.ContainsFunc(states, func(state AccessState) bool { return len(state.RevokedViewers) > 0 })
			_, err := c.Update(ctx, listed.Key, func(entry Entry[Channel]) (Channel, error) {
				if previous = entry.Value; previous.ID != listed.Value.ID || !previous.LacksLaterStatesOf(backup) {
					return previous, errChannelReplaced
				}
				channel = backup.completeChannel(previous, backup.findStreamKeys(listed.Key, previous.ID))
				if previous.Origin.HasGrant {
					return previous, errChannelHasGrant
				}
				if channel.RevocationID != 0 || hasRevokedViewers {
					channel.RevocationID = GenerateRevocationID()
				}
				return channel, nil
			})
			if errors.Is(err, errChannelReplaced) {
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			isSuspended, isRestricted := previous.Settings.IsSuspended != channel.Settings.IsSuspended, hasLostAccess(previous, channel)
			if !errors.Is(err, errChannelHasGrant) {
				outcome.addRestrictions(listed.Key, isSuspended, isRestricted)
				return err
			}
			if isSuspended || isRestricted || hasRevokedViewers {
				outcome.ConflictingNames = append(outcome.ConflictingNames, listed.Key)
			}
			return nil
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
