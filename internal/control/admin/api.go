// Package admin defines the messages of the admin API, and its client. docs/openapi.yaml is the reference.
package admin

import (
	"errors"
	"net/http"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

// Channel is the configuration and the current state of a channel.
type Channel struct {
	Name string `json:"name"`
	// ID distinguishes the channel from a deleted or later one of its name. A playback token can name it.
	ID         uint64      `json:"id,string"`
	CreatedAt  time.Time   `json:"created_at"`
	StreamKeys []StreamKey `json:"stream_keys"`

	Settings metadata.ChannelSettings `json:"settings"`
	// IsLive reports that the channel has a broadcast that has not ended.
	IsLive bool           `json:"live"`
	State  BroadcastState `json:"state"`
	// RequiresToken reports that playback needs a token.
	RequiresToken bool `json:"requires_token"`
	// Region is that of the writer. It is empty without a broadcast, and in a cluster of one region.
	Region string `json:"region,omitempty"`
	// Writer and Stores are node names. They are empty while the channel has no broadcast.
	Writer      string       `json:"writer"`
	Stores      []string     `json:"stores"`
	Ladder      media.Ladder `json:"ladder,omitempty"`
	ViewerCount int          `json:"viewer_count"`
	Health      Health       `json:"health"`
	// DealReach is estimated from the players' reports, and is nil without any.
	DealReach            *float64 `json:"deal_reach,omitempty"`
	UnstartedViewerCount int      `json:"unstarted_viewer_count"`
	// Tree lists the nodes that carry the channel. Only the request for a single channel fills it.
	Tree []TreeNode `json:"tree,omitempty"`
	// IsPending reports that the channel has been made private or suspended, but that some node may not follow that yet.
	IsPending bool `json:"pending,omitempty"`
	Staleness
}

// BroadcastState describes a channel's newest broadcast.
type BroadcastState string

// The broadcast states. A broadcast is away while no media arrives, until the idle timeout ends it.
const (
	BroadcastOffline BroadcastState = "offline"
	BroadcastLive    BroadcastState = "live"
	BroadcastAway    BroadcastState = "away"
	BroadcastEnded   BroadcastState = "ended"
)

// Health says whether a channel has a problem, and whose it is.
type Health struct {
	State  HealthState `json:"state"`
	Reason string      `json:"reason,omitempty"`
	// Backup is empty for a show with one encoder.
	Backup BackupState `json:"backup,omitempty"`
}

// BackupState describes the redundancy of a show's host.
type BackupState string

// The backup states. In the first two the primary encoder is on the air.
const (
	BackupReady BackupState = "ready"
	// BackupNotReady means that the backup is connected, but that its video does not arrive.
	BackupNotReady BackupState = "not_ready"
	// BackupOnAir has no encoder to fall back to, and BackupOnAirWithStandby has the primary.
	BackupOnAir            BackupState = "on_air"
	BackupOnAirWithStandby BackupState = "on_air_with_standby"
)

// HealthState locates a problem at the first stage of the pipeline that shows it.
type HealthState string

// The health states.
const (
	HealthOffline HealthState = "offline"
	HealthOK      HealthState = "ok"
	HealthHost    HealthState = "host"
	HealthCluster HealthState = "cluster"
	HealthNetwork HealthState = "network"
	// HealthUnknown means that the channel has a problem, and that no node has recorded its cause.
	HealthUnknown HealthState = "unknown"
)

// TreeNode is one node of a channel's fan-out tree.
type TreeNode struct {
	Name string        `json:"name"`
	Role topology.Role `json:"role"`
	status.Channel
}

// ChannelList is the response of GET /v1/channels.
type ChannelList struct {
	Channels []Channel `json:"channels"`
	// NextAfter is the After of the next page. It is empty on the last one.
	NextAfter string `json:"next_after,omitempty"`
	Staleness
}

// ChannelQuery selects a page of channels. The zero value selects all.
type ChannelQuery struct {
	// After excludes the names up to and including it.
	After  string
	Limit  int
	IsLive *bool
	// Labels are selectors of the form KEY=VALUE or KEY, which must all match.
	Labels      []string
	IsSuspended *bool
}

// CreateChannelRequest is the body of POST /v1/channels.
type CreateChannelRequest struct {
	Name string `json:"name"`
	// StreamKey is generated if it is empty.
	StreamKey string `json:"stream_key,omitempty"`
	// ArchivedID, unless it is 0, is that of an ArchivedChannel whose history and recording settings the new channel takes over.
	ArchivedID uint64          `json:"archived_id,string,omitempty"`
	Labels     metadata.Labels `json:"labels,omitempty"`
}

// StreamKey identifies one of a channel's stream keys.
type StreamKey struct {
	ID        string    `json:"id"`
	CreatedAt time.Time `json:"created_at"`
}

// CreateKeyRequest is the body of POST /v1/channels/{name}/keys.
type CreateKeyRequest struct {
	// StreamKey is generated if it is empty.
	StreamKey string `json:"stream_key,omitempty"`
	// RevokesOthers makes the new key the channel's only one.
	RevokesOthers bool `json:"revoke_others,omitempty"`
}

// IssuedKey is the only message that contains a stream key itself.
type IssuedKey struct {
	// ChannelID is Channel.ID. Only the creation of a channel sets it.
	ChannelID   uint64 `json:"channel_id,string,omitempty"`
	ChannelName string `json:"name"`
	KeyID       string `json:"key_id"`
	StreamKey   string `json:"stream_key"`
	// IsPending reports that the other keys are revoked, but that a broadcast may still be using one. For a new
	// channel, it reports that a router or edge would serve it without a token.
	IsPending bool `json:"pending,omitempty"`
}

// TokenRequest is the body of POST /v1/channels/{name}/tokens.
type TokenRequest struct {
	// LifetimeSeconds is 3,600 if it is 0.
	LifetimeSeconds int `json:"lifetime_seconds,omitempty"`
	// ViewerID names the viewer, who can then be revoked.
	ViewerID string `json:"viewer_id,omitempty"`
	// Scope is empty or "moderator".
	Scope string `json:"scope,omitempty"`
}

// Token is a signed playback token.
type Token struct {
	Token     string    `json:"token"`
	ExpiresAt time.Time `json:"expires_at"`
}

// Node is the registration and the load of a node.
type Node struct {
	topology.Node
	State NodeState `json:"state"`
	// IsReporting is false if this control node receives no status reports from the node.
	IsReporting    bool    `json:"reporting"`
	CPUCores       float64 `json:"cpu_cores"`
	ChannelCount   int     `json:"channel_count"`
	ViewerCount    int     `json:"viewer_count"`
	ViewerCapacity int     `json:"viewer_capacity"`
}

// NodeList is the response of GET /v1/nodes.
type NodeList struct {
	Nodes []Node `json:"nodes"`
	// IsCurrent is false while etcd is unavailable, when the list is the last one known.
	IsCurrent bool `json:"current"`
}

// Backup holds the state that cannot be recomputed.
type Backup struct {
	CreatedAt time.Time `json:"created_at,omitzero"`
	// DiscontinuityLimit is at least the discontinuity sequence number of every channel, unless that has restarted.
	DiscontinuityLimit uint64 `json:"discontinuity_limit,omitempty"`
	// SequenceLimit is at least the media sequence number of every channel.
	SequenceLimit uint64                      `json:"sequence_limit"`
	Version       int                         `json:"version"`
	Channels      map[string]metadata.Channel `json:"channels"`
	ScopedTokens  map[string]StoredToken      `json:"admin_tokens,omitempty"`
	// RevokedTokenNames keeps an older backup from bringing those tokens back after a recovery.
	RevokedTokenNames []string `json:"revoked_admin_tokens,omitempty"`
	// RevokedTokenHashes lists, by name, the tokens that a restore revokes if an older backup has created them.
	RevokedTokenHashes  map[string][]string      `json:"revoked_admin_token_hashes,omitempty"`
	RevokedViewers      []metadata.RevokedViewer `json:"revoked_viewers,omitempty"`
	RevokedCertificates []pki.Revocation         `json:"revoked_certificates,omitempty"`
	OmittedOutputs      []OmittedOutput          `json:"omitted_outputs,omitempty"`
	// PathwayWeights has those that an operator has set.
	PathwayWeights metadata.PathwayWeights `json:"pathway_weights,omitempty"`
	DrainedRegions []string                `json:"drained_regions,omitempty"`
	// AuthorityIDs identifies the authorities that the cluster trusted. RevokedCertificates says nothing about those of others.
	AuthorityIDs []string `json:"authority_ids,omitempty"`
	// SuspendedDeletedIDs has the IDs of the channels that were suspended when they were deleted.
	SuspendedDeletedIDs []string `json:"suspended_deleted_ids,omitempty"`
	// ReleasedNames has the names of recently deleted channels, whose tokens must not play a later channel.
	ReleasedNames map[string]metadata.ReleasedName `json:"released_names,omitempty"`
	// StoreIdentities is the content of metadata.StoreIdentities.
	StoreIdentities map[string]string `json:"store_identities,omitempty"`
	// HistoryID identifies the etcd cluster. A recovery changes it.
	HistoryID string `json:"history_id,omitempty"`
	// Revision is that of etcd at which the channels and the admin tokens were read.
	Revision int64 `json:"revision,omitempty"`
	// FingerprintSecret lets a recovery recognize the stream keys in the archive's copy of access.
	FingerprintSecret metadata.FingerprintSecret `json:"fingerprint_secret,omitempty"`
	// NodeRoles has, by name, the control nodes, for which revocations of admin tokens wait. After a recovery they are down until they register.
	NodeRoles map[string]topology.Role `json:"node_roles,omitempty"`
}

// RestoreResult is the response of POST /v1/restore.
type RestoreResult struct {
	RestoredCount int `json:"restored_count"`
	// ExistingNames lists the channels that were not created because they exist.
	ExistingNames []string `json:"existing_names"`
	// RenamedNames lists the channels that were not restored because a channel of another name has their ID.
	RenamedNames []string `json:"renamed_names,omitempty"`
	// SuspendedNames lists the restored channels that were, or may have been, suspended after the backup, and so are suspended.
	SuspendedNames []string `json:"suspended_names,omitempty"`
	// RestrictedNames lists the channels that were made private, or lost a stream key, after the backup, and so have now.
	RestrictedNames []string `json:"restricted_names,omitempty"`
	// NamesWithRevokedViewers lists the channels in which a viewer was revoked after the backup, and so is now.
	NamesWithRevokedViewers []string `json:"names_with_revoked_viewers,omitempty"`
	// ConflictingNames lists the channels that lack restrictions from after the backup, because access has been granted since their restore.
	ConflictingNames []string `json:"conflicting_names,omitempty"`
	// DrainedRegions lists the regions that a recovery has left drained.
	DrainedRegions []string `json:"drained_regions,omitempty"`
	// SkippedRevocationCount counts the revoked certificates that were not restored because another authority has issued them, or
	// because their copy in the archive has no valid signature.
	SkippedRevocationCount int `json:"skipped_revocation_count,omitempty"`
	// AccessLogError says why the archive has not supplied all suspensions and revocations that followed the backup.
	AccessLogError string `json:"access_log_error,omitempty"`
	// MissingOutputs lists those of Backup.OmittedOutputs that their channels lack.
	MissingOutputs []OmittedOutput `json:"missing_outputs,omitempty"`
}

// Event is the body of a webhook.
type Event struct {
	// ID is the same in every repetition of the event.
	ID          string `json:"id"`
	Type        string `json:"type"`
	ChannelName string `json:"channel"`
	// BroadcastID is the same in all events of a broadcast.
	BroadcastID string    `json:"broadcast_id"`
	Time        time.Time `json:"time"`
	// Labels are those that the channel had when the event was queued.
	Labels metadata.Labels `json:"labels,omitempty"`
	// Output is set in the events of an output.
	Output *Output `json:"output,omitempty"`
	// Cue is set in the events of a cue.
	Cue *Cue `json:"cue,omitempty"`
	// SourceDelaySeconds is set in EventHostLate. It is the time from capture to the writer.
	SourceDelaySeconds float64 `json:"source_delay_seconds,omitempty"`
	// EndReason and Usage are set in EventEnded, unless the archive is off or unavailable.
	EndReason string `json:"end_reason,omitempty"`
	*Usage
}

// The values of Event.Type.
const (
	EventStarted      = "broadcast.started"
	EventEnded        = media.EventEnded
	EventHostAway     = media.EventHostAway
	EventHostReturned = media.EventHostReturned
	EventHostLate     = media.EventHostLate
	EventHostOnTime   = media.EventHostOnTime
	EventOnBackup     = media.EventOnBackup
	EventOnPrimary    = media.EventOnPrimary
	EventCueStarted   = media.EventCueStarted
	EventCueUpdated   = media.EventCueUpdated
	EventCueEnded     = media.EventCueEnded
)

// Error is the body of every response with a status of 400 or above.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
	// IsPending reports that a change has been made, but may not hold everywhere or outlast a failure yet.
	IsPending bool `json:"pending,omitempty"`
	// IsStarting reports that the control node has not processed the request, so that another one may.
	IsStarting bool `json:"starting,omitempty"`
}

// ErrPending is the error that accompanies the result of a pending change.
var ErrPending error = &Error{StatusCode: http.StatusAccepted, Message: "pending: the change is made, but not yet confirmed; repeat the request", IsPending: true}

// IsPending reports whether err is an Error with IsPending.
func IsPending(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.IsPending
}

// Error returns the message.
func (e *Error) Error() string { return e.Message }
