package metadata

import (
	"cmp"
	"fmt"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

const maxSourceDelaySeconds = 10

// ChannelSettings holds what an operator can change about a channel. The zero value of each field is its default.
type ChannelSettings struct {
	// Ladder replaces the default ladder of ingest nodes.
	Ladder []media.RungTarget `json:"ladder,omitempty"`
	// IsPassThrough publishes a host's single rendition without transcoding.
	IsPassThrough bool `json:"pass_through,omitempty"`
	// SourceDelaySeconds is the time from capture to ingest, for a stream without a clock. With 0 it is estimated.
	SourceDelaySeconds float64 `json:"source_delay,omitempty"`
	// IsPublic lets the channel play without a token in a cluster that has playback keys.
	IsPublic bool `json:"public,omitempty"`
	// IsSuspended takes the channel down: it accepts no host, and only moderators get its recordings.
	IsSuspended bool   `json:"suspended,omitempty"`
	Labels      Labels `json:"labels,omitempty"`
	// Region is where the channel's broadcasts are written and stored while that is possible. By default it is the host's.
	Region string `json:"region,omitempty"`
	RecordingSettings
}

// Validate checks settings that come from outside the cluster.
func (s ChannelSettings) Validate() error {
	if s.SourceDelaySeconds < 0 || s.SourceDelaySeconds > maxSourceDelaySeconds {
		return fmt.Errorf("source_delay is %v, expected 0 to %d seconds", s.SourceDelaySeconds, maxSourceDelaySeconds)
	}
	if s.Region != "" && !topology.IsValidLabel(s.Region) {
		return fmt.Errorf(`region is %.200q, expected 1 to 128 letters, digits, ".", "-" and "_"`, s.Region)
	}
	if err := cmp.Or(s.validate(), s.Labels.Validate()); err != nil {
		return err
	}
	return media.ValidateRungTargets(s.Ladder)
}
