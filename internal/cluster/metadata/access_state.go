package metadata

import (
	"context"
	"maps"
	"slices"
	"time"
)

// AccessState says who may use a channel. It has no secret, and nothing against which a guess of a valid one can be tested.
type AccessState struct {
	// Revision is that of etcd at which the state was written.
	Revision int64 `json:"revision"`
	// Name is empty if it is not known.
	Name string `json:"name,omitempty"`
	// NameReleaseSeconds is Channel.NameReleaseSeconds.
	NameReleaseSeconds int64 `json:"name_release_seconds,omitempty"`
	// DeletedAt is zero while the channel exists.
	DeletedAt   time.Time `json:"deleted_at,omitzero"`
	IsSuspended bool      `json:"suspended,omitempty"`
	IsPublic    bool      `json:"public,omitempty"`
	// KeyTimes identifies the valid stream keys by StreamKey.CreatedAt, in Unix nanoseconds.
	KeyTimes []int64 `json:"key_times,omitempty"`
	// KeyFingerprints is nil if the history had no FingerprintSecret, or if that could not be read.
	KeyFingerprints *KeyFingerprints `json:"key_fingerprints,omitempty"`
	// fingerprintSecret is empty unless SetFingerprintSecret has received that of KeyFingerprints.
	fingerprintSecret FingerprintSecret
	// IsRestored reports that the channel has a BackupOrigin, so it may lack another history's key without having revoked it.
	IsRestored bool `json:"restored,omitempty"`
	// RevokedKeyHashes are those of BackupOrigin.KeyHashes and Channel.RevokedKeys that the channel no longer has.
	RevokedKeyHashes []string        `json:"revoked_key_hashes,omitempty"`
	RevokedViewers   []RevokedViewer `json:"revoked_viewers,omitempty"`
	// OriginTime and Inherited are those of the channel's BackupOrigin. InheritedViewerCount counts the first RevokedViewers.
	OriginTime           time.Time             `json:"origin_time,omitzero"`
	Inherited            InheritedRestrictions `json:"inherited,omitzero"`
	InheritedViewerCount uint                  `json:"inherited_viewer_count,omitempty"`
}

// DescribeAccess returns the state of a channel that exists, without Revision, Name, KeyFingerprints and RevokedViewers.
func (c Channel) DescribeAccess() AccessState {
	state := AccessState{
		IsSuspended: c.Settings.IsSuspended, IsPublic: c.Settings.IsPublic, IsRestored: c.Origin != nil, NameReleaseSeconds: c.NameReleaseSeconds,
	}
	for _, key := range c.StreamKeys {
		state.KeyTimes = append(state.KeyTimes, key.CreatedAt.UnixNano())
	}
	if c.Origin != nil {
		state.OriginTime, state.Inherited = c.Origin.CreatedAt, c.Origin.Inherited
		hashes := slices.Clone(c.Origin.KeyHashes)
		for _, key := range c.RevokedKeys { // A newer backup may have a chosen key that was added after the restore.
			if !slices.Contains(hashes, key.SHA256) {
				hashes = append(hashes, key.SHA256)
			}
		}
		state.RevokedKeyHashes = slices.DeleteFunc(hashes, func(hash string) bool {
			return slices.ContainsFunc(c.StreamKeys, func(key StreamKey) bool { return key.SHA256 == hash })
		})
	}
	return state
}

// SetRevokedViewers takes all revocations of the state's channel, by viewer.
func (s *AccessState) SetRevokedViewers(entries map[string]Entry[RevokedViewer]) {
	var inherited, own []RevokedViewer
	for _, viewerID := range slices.Sorted(maps.Keys(entries)) {
		if entry := entries[viewerID]; entry.Revision <= s.Inherited.ViewerRevision {
			inherited = append(inherited, entry.Value)
		} else {
			own = append(own, entry.Value)
		}
	}
	s.RevokedViewers, s.InheritedViewerCount = slices.Concat(inherited, own), uint(len(inherited))
}

// IsSameVersion reports whether other needs no write in place of s. A readmission changes no revision.
func (s AccessState) IsSameVersion(other AccessState) bool {
	return s.Revision == other.Revision && s.DeletedAt.Equal(other.DeletedAt) && s.InheritedViewerCount == other.InheritedViewerCount &&
		slices.EqualFunc(s.RevokedViewers, other.RevokedViewers, func(a, b RevokedViewer) bool { return a.ViewerID == b.ViewerID && a.ExpiresAt.Equal(b.ExpiresAt) })
}

// DropInherited returns s without the restrictions that it has from a backup which is older than backupTime.
func (s AccessState) DropInherited(backupTime time.Time) AccessState {
	if !s.OriginTime.Before(backupTime) {
		return s
	}
	if s.Inherited.IsSuspended { // Nobody has watched under this name.
		s.IsSuspended, s.Name = false, ""
	}
	s.IsPublic = s.IsPublic || s.Inherited.IsPrivate
	s.RevokedViewers = s.RevokedViewers[min(s.InheritedViewerCount, uint(len(s.RevokedViewers))):]
	return s
}

// maxRevokedKeyCount limits Channel.RevokedKeys.
const maxRevokedKeyCount = 4

// SetStreamKeys replaces the keys. One of RevokedKeys gets its CreatedAt back, so that a recovery without a FingerprintSecret does not take it for revoked.
func (c *Channel) SetStreamKeys(keys []StreamKey) {
	// An earlier release's time has only seconds, so it could make another key of that second valid again.
	revoked := slices.DeleteFunc(slices.Concat(c.RevokedKeys, c.StreamKeys), func(key StreamKey) bool { return key.CreatedAt.Nanosecond() == 0 })
	c.StreamKeys = slices.Clone(keys)
	for keyIndex, key := range keys {
		if index := slices.IndexFunc(revoked, func(other StreamKey) bool { return other.SHA256 == key.SHA256 }); index >= 0 {
			c.StreamKeys[keyIndex] = revoked[index]
			revoked = slices.Delete(revoked, index, index+1)
		}
	}
	c.RevokedKeys = revoked[max(0, len(revoked)-maxRevokedKeyCount):]
}

// IsExpired reports whether the channel is deleted, and etcd would have reclaimed its last state by now.
func (s AccessState) IsExpired(now time.Time) bool {
	return !s.DeletedAt.IsZero() && !s.IsSuspended && now.Sub(s.DeletedAt) > deletedChannelRetention
}

// ListDeletedEntries is ListDeleted with the revisions.
func (c *Channels) ListDeletedEntries(ctx context.Context) ([]Entry[DeletedChannel], error) {
	return c.deleted.List(ctx)
}

// GetDeletedEntry is GetDeleted with the revision.
func (c *Channels) GetDeletedEntry(ctx context.Context, id uint64) (Entry[DeletedChannel], error) {
	return c.deleted.Get(ctx, formatChannelID(id))
}

// applyRestrictions returns channel with the restrictions of all states. It lifts none of channel's own, because the states come
// from a store that less trusted nodes can write. backupKeys are the only keys that the states can have revoked.
func applyRestrictions(channel Channel, backupKeys []StreamKey, states []AccessState) Channel {
	for _, state := range states {
		channel.Settings.IsSuspended = channel.Settings.IsSuspended || state.IsSuspended || !state.DeletedAt.IsZero()
		channel.Settings.IsPublic = channel.Settings.IsPublic && state.IsPublic
		channel.StreamKeys = slices.DeleteFunc(slices.Clone(channel.StreamKeys), func(key StreamKey) bool { return state.hasRevoked(channel.ID, key, backupKeys) })
	}
	return channel
}

// hasRevoked treats the keys with one time together, unless it has fingerprints. Earlier releases stored only its seconds.
func (s AccessState) hasRevoked(channelID uint64, key StreamKey, backupKeys []StreamKey) bool {
	if s.IsRestored {
		return slices.Contains(s.RevokedKeyHashes, key.SHA256)
	}
	if s.fingerprintSecret != "" {
		return slices.ContainsFunc(backupKeys, func(other StreamKey) bool { return other.SHA256 == key.SHA256 }) &&
			!slices.Contains(s.KeyFingerprints.Values, s.fingerprintSecret.computeFingerprint(channelID, key))
	}
	missingCount := 0
	for _, other := range backupKeys {
		if other.CreatedAt.Equal(key.CreatedAt) {
			missingCount++
		}
	}
	for _, keyTime := range s.KeyTimes {
		if keyTime == key.CreatedAt.UnixNano() {
			missingCount--
		}
	}
	return missingCount > 0
}

// hasLostAccess reports whether restricted lacks a key or the public access of channel.
func hasLostAccess(channel, restricted Channel) bool {
	return channel.Settings.IsPublic != restricted.Settings.IsPublic || len(channel.StreamKeys) != len(restricted.StreamKeys)
}
