package admin

import (
	"context"
	"net/http"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
)

// SettingsPatch is the body of PATCH /v1/channels/{name}. A nil field leaves its metadata.ChannelSettings field unchanged.
type SettingsPatch struct {
	Ladder             *[]media.RungTarget `json:"ladder,omitempty"`
	IsPassThrough      *bool               `json:"pass_through,omitempty"`
	SourceDelaySeconds *float64            `json:"source_delay,omitempty"`
	IsPublic           *bool               `json:"public,omitempty"`
	IsHistoryOnly      *bool               `json:"history_only,omitempty"`
	RecordedRungs      *[]string           `json:"recorded_rungs,omitempty"`
	RetentionSeconds   *int64              `json:"retention_seconds,omitempty"`
	ThinningSeconds    *int64              `json:"thinning_seconds,omitempty"`
	ThinnedRung        *string             `json:"thinned_rung,omitempty"`
	IsSuspended        *bool               `json:"suspended,omitempty"`
	Region             *string             `json:"region,omitempty"`
	// Labels replaces all labels.
	Labels *metadata.Labels `json:"labels,omitempty"`
}

// UpdateSettings changes a channel's settings, and returns the channel.
func (c *Client) UpdateSettings(ctx context.Context, name string, patch SettingsPatch) (Channel, error) {
	return callAPI[Channel](ctx, c, http.MethodPatch, buildChannelPath(name), patch)
}
