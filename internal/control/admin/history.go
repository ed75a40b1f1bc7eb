package admin

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"vaselka/internal/cluster/metadata"
)

// Usage is what broadcasts have consumed and delivered.
type Usage struct {
	BroadcastSeconds  float64 `json:"broadcast_seconds"`
	ViewerSeconds     float64 `json:"viewer_seconds"`
	PeakViewerCount   int     `json:"peak_viewer_count"`
	TranscodedSeconds float64 `json:"transcoded_seconds"`
	// DealReach is estimated from the players' reports, and is nil without any.
	DealReach *float64 `json:"deal_reach"`
}

// Broadcast is an entry of a channel's history.
type Broadcast struct {
	ID        string    `json:"id"`
	StartDate time.Time `json:"start_date"`
	// EndDate and EndReason are nil until the broadcast has ended.
	EndDate   *time.Time `json:"end_date"`
	EndReason *string    `json:"end_reason"`
	// Cues has each revision of each cue.
	Cues []Cue `json:"cues"`
	// Only a control node sets CompressedCues, which it sends as the elements of an empty Cues. They are JSON, in the format of compress/flate.
	CompressedCues     []byte `json:"-"`
	CompressedCueCount int    `json:"-"`
	Usage
	// Rungs names those of which the archive has media.
	Rungs []string `json:"rungs"`
	// MissingSegmentCount counts the segments that were broadcast, and are gaps in the recording.
	MissingSegmentCount int  `json:"missing_segment_count"`
	IsHeld              bool `json:"held"`
	IsExpired           bool `json:"expired"`
}

// BroadcastList is the response of GET /v1/channels/{name}/broadcasts.
type BroadcastList struct {
	Broadcasts []Broadcast `json:"broadcasts"`
	// DamagedIDs names the broadcasts that this page lacks, or whose cues it lacks, because of a damaged object in the store.
	DamagedIDs []string `json:"damaged_ids,omitempty"`
	// NextAfter is the parameter after of the next page. It is empty on the last one.
	NextAfter string `json:"next_after,omitempty"`
	Staleness
}

// BroadcastPatch is the body of PATCH /v1/channels/{name}/broadcasts/{id}.
type BroadcastPatch struct {
	IsHeld *bool `json:"held"`
}

// ChannelUsage is the usage of one channel in one period.
type ChannelUsage struct {
	ChannelName string `json:"channel"`
	ChannelID   uint64 `json:"channel_id,string"`
	// Labels are those that all of the row's broadcasts had.
	Labels metadata.Labels `json:"labels,omitempty"`
	// PeriodStartDate is set if the request has a period.
	PeriodStartDate time.Time `json:"period_start_date,omitzero"`
	Usage
	// ReplayViewerSeconds is the duration of the recorded media that edges have served in the period, of any broadcast.
	ReplayViewerSeconds float64 `json:"replay_viewer_seconds"`
	// IsIncomplete reports that the store has a damaged object of the channel, whose usage the row may lack.
	IsIncomplete bool `json:"incomplete,omitempty"`
}

// UsageList is the response of GET /v1/usage.
type UsageList struct {
	Usage     []ChannelUsage `json:"usage"`
	NextAfter string         `json:"next_after,omitempty"`
	Staleness
}

// ArchivedChannel is a channel that has a history.
type ArchivedChannel struct {
	ID   uint64 `json:"id,string"`
	Name string `json:"name"`
	// Exists reports that the cluster has a channel with this ID.
	Exists   bool                       `json:"exists"`
	Settings metadata.RecordingSettings `json:"settings"`
}

// ArchivedChannelList is the response of GET /v1/archive/channels.
type ArchivedChannelList struct {
	Channels  []ArchivedChannel `json:"channels"`
	NextAfter string            `json:"next_after,omitempty"`
	Staleness
}

// ListBroadcasts returns a page of a channel's history, newest first. query may have limit and after.
func (c *Client) ListBroadcasts(ctx context.Context, name string, query url.Values) (BroadcastList, error) {
	return callAPI[BroadcastList](ctx, c, http.MethodGet, buildChannelPath(name)+"/broadcasts?"+query.Encode(), nil)
}

// GetBroadcast returns one entry of a channel's history.
func (c *Client) GetBroadcast(ctx context.Context, name, broadcastID string) (Broadcast, error) {
	return callAPI[Broadcast](ctx, c, http.MethodGet, buildBroadcastPath(name, broadcastID), nil)
}

// SetHold prevents or allows the thinning, expiry and deletion of a recording. query may have cues.
func (c *Client) SetHold(ctx context.Context, name, broadcastID string, isHeld bool, query url.Values) (Broadcast, error) {
	return callAPI[Broadcast](ctx, c, http.MethodPatch, buildBroadcastPath(name, broadcastID)+"?"+query.Encode(), BroadcastPatch{IsHeld: &isHeld})
}

// DeleteBroadcast removes an ended broadcast's recording, and its entry in the history. Its usage stays.
func (c *Client) DeleteBroadcast(ctx context.Context, name, broadcastID string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodDelete, buildBroadcastPath(name, broadcastID), nil)
	return err
}

// ListUsage returns all pages. query may have start_date, end_date, period, channel and label.
func (c *Client) ListUsage(ctx context.Context, query url.Values) (UsageList, error) {
	all := UsageList{Usage: []ChannelUsage{}}
	for {
		page, err := callAPI[UsageList](ctx, c, http.MethodGet, "/v1/usage?"+query.Encode()+"&after="+all.NextAfter, nil)
		if all = (UsageList{append(all.Usage, page.Usage...), page.NextAfter, Staleness{all.IsStale || page.IsStale}}); err != nil || all.NextAfter == "" {
			return all, err
		}
	}
}

// ListArchivedChannels returns all channels that have a history, also those that no longer exist.
func (c *Client) ListArchivedChannels(ctx context.Context) (ArchivedChannelList, error) {
	all := ArchivedChannelList{Channels: []ArchivedChannel{}}
	for {
		page, err := callAPI[ArchivedChannelList](ctx, c, http.MethodGet, "/v1/archive/channels?after="+all.NextAfter, nil)
		if all = (ArchivedChannelList{append(all.Channels, page.Channels...), page.NextAfter, Staleness{all.IsStale || page.IsStale}}); err != nil || all.NextAfter == "" {
			return all, err
		}
	}
}

func buildBroadcastPath(name, broadcastID string) string {
	return buildChannelPath(name) + "/broadcasts/" + url.PathEscape(broadcastID)
}
