package metadata

import (
	"cmp"
	"slices"
)

// Position orders the revisions of all histories.
type Position struct {
	HistoryTime int64 `json:"history_time"`
	Revision    int64 `json:"revision"`
}

// NewPosition returns the position of a revision of the etcd with historyID, which may be empty.
func NewPosition(historyID string, revision int64) Position {
	return Position{parseHistoryTime(historyID), revision}
}

// Compare returns a negative number if p precedes other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.HistoryTime, other.HistoryTime), cmp.Compare(p.Revision, other.Revision))
}

// AccessChange is a change of who may use a channel or the admin API. It has no secret, and no hash of one that is still valid.
type AccessChange struct {
	Position  Position `json:"position"`
	ChannelID uint64   `json:"channel_id,string,omitempty"`
	IsDeleted bool     `json:"deleted,omitempty"`
	// IsSuspended and IsPublic are nil unless they have changed.
	IsSuspended    *bool           `json:"suspended,omitempty"`
	IsPublic       *bool           `json:"public,omitempty"`
	RevokedKeyIDs  []string        `json:"revoked_key_ids,omitempty"`
	RevokedViewers []RevokedViewer `json:"revoked_viewers,omitempty"`
	// RevokedTokenHash is that of an admin token with the name TokenName.
	RevokedTokenHash string `json:"revoked_token_hash,omitempty"`
	TokenName        string `json:"token_name,omitempty"`
}

// DescribeAccessChange compares two states of one channel. It sets neither Position nor RevokedViewers.
func DescribeAccessChange(previous, current Channel) (change AccessChange, isChanged bool) {
	change.ChannelID = current.ID
	if previous.Settings.IsSuspended != current.Settings.IsSuspended {
		change.IsSuspended = new(current.Settings.IsSuspended)
	}
	if previous.Settings.IsPublic != current.Settings.IsPublic {
		change.IsPublic = new(current.Settings.IsPublic)
	}
	for _, key := range previous.StreamKeys {
		if !slices.ContainsFunc(current.StreamKeys, func(other StreamKey) bool { return other.SHA256 == key.SHA256 }) {
			change.RevokedKeyIDs = append(change.RevokedKeyIDs, key.ID())
		}
	}
	return change, change.IsSuspended != nil || change.IsPublic != nil || len(change.RevokedKeyIDs) > 0 || previous.RevocationID != current.RevocationID
}

// applyRestrictions returns channel with the restrictions that its changes, in their order, have left in force. It lifts none of
// channel's own, because the changes come from a store that less trusted nodes can write. A channel that was deleted is suspended. If its ID was used
// again, its privacy and keys from then are not known, so it is private and has none.
func applyRestrictions(channel Channel, changes []AccessChange) Channel {
	if index := slices.IndexFunc(changes, func(change AccessChange) bool { return change.IsDeleted }); index >= 0 {
		if channel.Settings.IsSuspended = true; slices.ContainsFunc(changes[index:], func(change AccessChange) bool { return !change.IsDeleted }) {
			channel.Settings.IsPublic, channel.StreamKeys = false, []StreamKey{}
		}
	}
	isSuspended, isPublic := false, true
	for _, change := range changes {
		isSuspended, isPublic = *cmp.Or(change.IsSuspended, &isSuspended), *cmp.Or(change.IsPublic, &isPublic)
		channel.StreamKeys = slices.DeleteFunc(slices.Clone(channel.StreamKeys), func(key StreamKey) bool { return slices.Contains(change.RevokedKeyIDs, key.ID()) })
	}
	channel.Settings.IsSuspended = channel.Settings.IsSuspended || isSuspended
	channel.Settings.IsPublic = channel.Settings.IsPublic && isPublic
	return channel
}
