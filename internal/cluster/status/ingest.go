package status

// Ingest describes a host's stream on the node that ends its connection.
type Ingest struct {
	// Protocol is "rtmp", "srt" or "mp4".
	Protocol     string `json:"protocol"`
	IsTranscoded bool   `json:"transcoded"`
	// Problem says why the channel does not get the ladder that it should.
	Problem                string  `json:"problem,omitempty"`
	TranscoderDelaySeconds float64 `json:"transcoder_delay_seconds,omitempty"`
	// TranscoderNode names the node that runs ffmpeg, if that is another.
	TranscoderNode string `json:"transcoder_node,omitempty"`
	// TranscoderDroppedShare is the recent share of the decodable pictures that the transcoder should have output and did not.
	TranscoderDroppedShare float64 `json:"transcoder_dropped_share,omitempty"`
	// UndecodableShare is the recent share of the host's pictures that are damaged, or refer to a missing one.
	UndecodableShare float64 `json:"undecodable_share,omitempty"`
	// Incompatibility names what phones may not play in a stream that is passed through.
	Incompatibility string `json:"incompatibility,omitempty"`
	// RepairProblem says why a stream that is passed through has lost video that transcoding would have kept.
	RepairProblem string `json:"repair_problem,omitempty"`
	// IsFormatUnsupported reports that the format of the host's stream causes Problem.
	IsFormatUnsupported bool `json:"format_unsupported,omitempty"`

	KeyframeIntervalSeconds float64 `json:"keyframe_interval_seconds"`
	HasReordering           bool    `json:"has_reordering"`
	// LookaheadSeconds is the video that the host's encoder holds, if it declares that.
	LookaheadSeconds float64 `json:"lookahead_seconds,omitempty"`
	// UplinkDelaySeconds is the time for which the newest frame was queued before it arrived.
	UplinkDelaySeconds float64 `json:"uplink_delay_seconds"`
	// SRTLatencySeconds is the longest time for which the stream waits for a lost packet.
	SRTLatencySeconds float64 `json:"srt_latency_seconds,omitempty"`
	// FrameAgeSeconds is the time since the newest frame arrived.
	FrameAgeSeconds float64 `json:"frame_age_seconds"`
	// PictureAgeSeconds is the time since the host's newest usable picture arrived.
	PictureAgeSeconds float64 `json:"picture_age_seconds"`
	// These are the longest recent times between two such pictures, and between two frames that the node sent to the writer.
	LongestInputIntervalSeconds  float64 `json:"longest_input_interval_seconds"`
	LongestOutputIntervalSeconds float64 `json:"longest_output_interval_seconds"`
	// WasSuspended reports that the node's process did not run for a part of the time that those two cover.
	WasSuspended bool `json:"was_suspended,omitempty"`
	// LossCount counts the losses of video that the transport has reported. LossAgeSeconds is the time since video last
	// waited for a keyframe after one.
	LossCount      int     `json:"loss_count"`
	LossAgeSeconds float64 `json:"loss_age_seconds,omitempty"`
	// SourceDelaySeconds is the time from capture to the writer for a frame that is not queued.
	SourceDelaySeconds    float64 `json:"source_delay_seconds"`
	IsSourceDelayMeasured bool    `json:"source_delay_measured"`
}
