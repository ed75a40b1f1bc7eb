// Package status carries each node's load and health to the nodes that need them: routers, to size a channel's set
// of edges, and control nodes, for the admin API. Reports change with every viewer, so they never pass through etcd.
package status

import (
	"time"

	"vaselka/internal/media"
)

// Report is a snapshot of one node. Ages are measured on the reporting node's monotonic clock.
type Report struct {
	// CPUCores is the process's CPU time per second since its previous report.
	CPUCores float64 `json:"cpu_cores"`
	// ViewerCount and ViewerCapacity are an edge's current viewers and the most that it serves at full bitrate.
	ViewerCount    int `json:"viewer_count,omitempty"`
	ViewerCapacity int `json:"viewer_capacity,omitempty"`
	// CDNViewerCount counts the viewers who report to an edge through CDNs. They are not in ViewerCount.
	CDNViewerCount int `json:"cdn_viewer_count,omitempty"`
	// IsMemoryFull reports that an edge refuses the channels that it does not carry yet.
	IsMemoryFull bool `json:"memory_full,omitempty"`
	// IsIsolated reports that an ingest node is cut off from the origins, and so disconnects and refuses hosts.
	IsIsolated bool `json:"isolated,omitempty"`
	// DiskFault completes "the disk ..." if an origin's last write failed, or does not return.
	DiskFault string `json:"disk_fault,omitempty"`
	// BootID is that of the reporting process, which may not have registered yet.
	BootID uint64 `json:"boot_id,string"`
	// WallTime is the node's clock when it made the report. An earlier release omits it.
	WallTime time.Time `json:"wall_time,omitzero"`
	// CacheRevision is an etcd revision up to which all of the node's caches reflect every write.
	CacheRevision int64 `json:"cache_revision,omitempty"`
	// HasSharedCertificate and CertificateNotBefore describe the certificate of the node's new connections.
	HasSharedCertificate bool      `json:"shared_certificate,omitempty"`
	CertificateNotBefore time.Time `json:"certificate_not_before,omitzero"`
	// LacksPlaybackKeys is set by an edge that cannot verify tokens, and so refuses private channels.
	LacksPlaybackKeys bool `json:"lacks_playback_keys,omitempty"`
	// Channels has an entry, keyed by name, for each channel that the node writes, relays or serves. A collector with DefersChannels
	// leaves it nil, so the readers of its reports use FindChannel, SelectChannels and CountChannels.
	Channels map[string]Channel `json:"channels,omitempty"`
	// ReplayCounters has those of an edge that have grown lately.
	ReplayCounters []ReplayCounter `json:"replay_counters,omitempty"`
	// Outputs has those that a relay sends, keyed by FormatOutputKey.
	Outputs map[string]Output `json:"outputs,omitempty"`
	// Thumbnails holds the new JPEG images of a ThumbnailService, keyed by channel name.
	Thumbnails map[string][]byte `json:"thumbnails,omitempty"`
	// ThumbnailChannelIDs has the same keys, and the ID of the channel that each image shows.
	ThumbnailChannelIDs map[string]uint64 `json:"thumbnail_channel_ids,omitempty"`
	// AudienceTokens maps the token of each WHIP host to its channel, in the reports of a ThumbnailService.
	AudienceTokens map[string]string `json:"audience_tokens,omitempty"`

	// channelLines is nil, or the encoding of Channels.
	channelLines  []byte
	channelFilter keyFilter
}

// Channel describes one channel on one node. Each component sets the fields that it knows.
type Channel struct {
	// ViewerCount includes the viewers who report to the edge through a CDN. The counts of all edges add up.
	ViewerCount int `json:"viewer_count,omitempty"`
	// ViewerSeconds is the time that those viewers have watched. It restarts at 0 when the edge subscribes again.
	ViewerSeconds float64 `json:"viewer_seconds,omitempty"`
	// Parent is the name of the node that this one receives the channel from. It is empty on the writer.
	Parent     string `json:"parent,omitempty"`
	ChildCount int    `json:"child_count,omitempty"`
	// IsStale reports that the node cannot confirm that its window is current.
	IsStale bool `json:"stale,omitempty"`
	// IsWriterBusy reports that a stale edge still hears from the writer, which lacks CPU time. It is encoded only in a Load.
	IsWriterBusy bool `json:"-"`
	// Audience is set by edges and routers.
	Audience
	// Writer is set only by the channel's writer.
	Writer *Writer `json:"writer,omitempty"`
	// IsHostWaiting is set by an origin that holds the channel's encoder back because it lacks CPU time.
	IsHostWaiting bool `json:"host_waiting,omitempty"`
	// Ingest is set only by the node that an RTMP, SRT or MP4 host is connected to.
	Ingest *Ingest `json:"ingest,omitempty"`
	// StandbyIngest takes its place for a stream that is not on the air, because the channel's other encoder is.
	StandbyIngest *Ingest `json:"standby_ingest,omitempty"`
}

// Standby describes the encoder that takes over if the one on the air fails.
type Standby struct {
	// NodeName is the node to which it is connected.
	NodeName string `json:"node"`
	// IsBackup is false for a primary encoder that has returned after a switch.
	IsBackup bool `json:"backup"`
	// IsReady reports that its video arrives.
	IsReady bool `json:"ready"`
}

// Writer describes the input and the commits of a channel's writer.
type Writer struct {
	HasEncoder bool `json:"has_encoder"`
	// IsSuspended reports that the writer takes no frames because it lacks CPU time.
	IsSuspended bool              `json:"suspended,omitempty"`
	Session     media.HostSession `json:"session,omitzero"`
	Standby     *Standby          `json:"standby,omitempty"`
	// FrameAgeSeconds is the time since the last frame arrived from the encoder.
	FrameAgeSeconds float64 `json:"frame_age_seconds"`
	// LongestFrameIntervalSeconds is the longest recent time between the arrivals of two frames.
	LongestFrameIntervalSeconds float64 `json:"longest_frame_interval_seconds"`
	// IngestBitrate is the recent rate of all rungs together, in bit/s.
	IngestBitrate int `json:"ingest_bitrate"`
	// CommitDelaySeconds is the age of the oldest uncommitted record, or the duration of the last commit if greater.
	CommitDelaySeconds float64 `json:"commit_delay_seconds"`
	// SourceDelaySeconds is the time from capture to the writer, for the last committed record. It is 0 for a gap.
	SourceDelaySeconds float64 `json:"source_delay_seconds"`
	// GapCount is the number of gap segments that this writer has committed.
	GapCount int `json:"gap_count"`
}

// UpdateChannel applies update to the named channel's entry, which it creates if necessary.
func (r *Report) UpdateChannel(name string, update func(*Channel)) {
	if r.Channels == nil {
		r.Channels = make(map[string]Channel)
	}
	channel := r.Channels[name]
	update(&channel)
	r.Channels[name] = channel
}

// Source is a component that contributes to its node's report.
type Source interface {
	// FillReport sets the fields that the component knows. It is called twice a second, and must not block.
	FillReport(report *Report)
}
