// Package history is the record of a test run: what encoders sent, what clients requested and received, what the
// stores' files held, and which faults were injected.
//
// A history is a directory with one file per recording process. A file is JSON lines, one Event each, in order of
// time, and is compressed if its name ends in ".zst". Each file has its own clock, so times from different files
// are comparable only up to the difference between the machines' clocks when their processes started.
package history

import "time"

// FormatVersion is the version of the events in this package.
const FormatVersion = 1

// Time is microseconds since the Unix epoch, on a clock that a step of the wall clock does not affect.
type Time int64

var processStartTime = time.Now()

// ConvertTime converts a time that derives from time.Now, and therefore has a monotonic reading.
func ConvertTime(instant time.Time) Time {
	return Time(processStartTime.UnixMicro()).Add(instant.Sub(processStartTime))
}

// Now returns the current time.
func Now() Time { return ConvertTime(time.Now()) }

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns t-other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t-other) * time.Microsecond }

// String returns the time of day in UTC, for comparison with node logs.
func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000") }

// Event is one line of a file. It is of one kind, whose field is set besides Time.
type Event struct {
	// Time is when the event was recorded. The Recorder sets it.
	Time Time `json:"time"`
	// Version is set in the first event of a file.
	Version    int         `json:"version,omitempty"`
	Response   *Response   `json:"response,omitempty"`
	Display    *Display    `json:"display,omitempty"`
	Viewer     *Viewer     `json:"viewer,omitempty"`
	Sent       *Sent       `json:"sent,omitempty"`
	Copy       *Copy       `json:"copy,omitempty"`
	Audit      *Audit      `json:"audit,omitempty"`
	Fault      *Fault      `json:"fault,omitempty"`
	Level      *Level      `json:"level,omitempty"`
	Revocation *Revocation `json:"revocation,omitempty"`
	Cue        *Cue        `json:"cue,omitempty"`
	Caption    *Caption    `json:"caption,omitempty"`
	Replay     *Replay     `json:"replay,omitempty"`
	Summary    *Summary    `json:"summary,omitempty"`
	// DelayStart is set if the recording process did not run from then until Time or, with DelayLoop, if that event
	// loop was behind with its timers.
	DelayStart Time `json:"delay_start,omitempty"`
	DelayLoop  int  `json:"delay_loop,omitempty"`
}

// Response is one HTTP GET and its outcome. Record it when it ends, also if it was cancelled or failed.
type Response struct {
	// Viewer identifies one viewing session of one channel, uniquely within a file.
	Viewer uint64 `json:"viewer"`
	// Connection identifies one of the viewer's connections, or is 0.
	Connection int `json:"connection,omitempty"`
	// Server is the host:port that was asked, and Path includes the query.
	Server string `json:"server"`
	Path   string `json:"path"`
	// SendTime is when the request was written to an established connection. EndTime is when the last byte was read
	// from the socket, before any modelled link, or when the client gave up.
	SendTime Time `json:"send_time"`
	EndTime  Time `json:"end_time"`
	// ArrivalTime, unless it is 0, is a time by which the last byte had reached the client's kernel. Unlike EndTime, it
	// does not depend on when the client ran.
	ArrivalTime Time `json:"arrival_time,omitempty"`
	// WireTime, unless it is 0, is the time from the request's last packet to the response's, as the client's kernel saw them.
	// If the response's packet has no time of its own, it ends when the response was last known to be incomplete.
	WireTime time.Duration `json:"wire_time,omitempty"`
	// HasLinkDelay reports that a shaper delayed the real packets, so that the times do not measure the server.
	HasLinkDelay bool `json:"link_delay,omitempty"`
	// Status is 0 unless a complete response was received.
	Status int `json:"status,omitempty"`
	// IsLastAttempt reports that the client has retried an advertised name for as long as its window lasts.
	IsLastAttempt bool `json:"last_attempt,omitempty"`
	// FailingSince, unless it is 0, is the start of an unbroken series of failed requests for this name at this server.
	FailingSince Time `json:"failing_since,omitempty"`
	// IsAborted reports that the server closed the connection or stream before the response was complete.
	IsAborted bool `json:"aborted,omitempty"`
	// RetryAfter and CacheControl are the response's header values. They are needed only if Status is 503.
	RetryAfter   string `json:"retry_after,omitempty"`
	CacheControl string `json:"cache_control,omitempty"`
	// Text is the decompressed body of a playlist or an error.
	Text string `json:"text,omitempty"`
	// TextID is used only in files, which hold a repeated Text once.
	TextID int `json:"text_id,omitempty"`
	// Media describes the body of a part, segment or init section.
	Media *Media `json:"media,omitempty"`
}

// Media describes received fMP4 bytes. The encoder package computes it.
type Media struct {
	Size int `json:"size"`
	// Checksum is the CRC-32C of the bytes.
	Checksum uint32 `json:"checksum"`
	// Runs lists the frames. It is empty for an init section.
	Runs []FrameRun `json:"runs,omitempty"`
	// HasTone reports that the last audio frame is the synthetic encoder's tone, and not silence.
	HasTone bool `json:"tone,omitempty"`
	// HasSilence reports that any audio frame is silence. A part has neither if its audio arrived late, and follows in the next.
	HasSilence bool `json:"silence,omitempty"`
	// IsPlaceholder reports an init section that the writer has generated for gaps, because it knew no encoder's format.
	IsPlaceholder bool `json:"placeholder,omitempty"`
	// Error is set if the bytes are not what an encoder produced.
	Error string `json:"error,omitempty"`
}

// FrameRun is a sequence of frames with consecutive indexes and decode times.
type FrameRun struct {
	// Channel is the hash of the channel's name.
	Channel    uint64 `json:"channel"`
	Session    uint64 `json:"session"`
	Rung       string `json:"rung"`
	FirstIndex int    `json:"first_index"`
	FrameCount int    `json:"frame_count"`
	// CaptureTime, DecodeTime and IsKeyframe belong to the first frame. DecodeTime and FrameDuration are in 90 kHz ticks.
	CaptureTime   Time  `json:"capture_time"`
	DecodeTime    int64 `json:"decode_time"`
	FrameDuration int   `json:"frame_duration"`
	IsKeyframe    bool  `json:"keyframe,omitempty"`
}

// Display is a piece of one part that a viewer displayed at a constant rate.
type Display struct {
	Viewer   uint64 `json:"viewer"`
	Channel  string `json:"channel"`
	Sequence uint64 `json:"sequence"`
	Part     int    `json:"part"`
	// Offset is the media time from the start of the part, and MediaDuration is the media time covered.
	Offset        time.Duration `json:"offset,omitempty"`
	MediaDuration time.Duration `json:"media_duration"`
	StartTime     Time          `json:"start_time"`
	EndTime       Time          `json:"end_time"`
}

// ClientMinimal is the Viewer.Client of the client that is written from the HLS specification alone.
const ClientMinimal = "minimal"

// Viewer describes a viewing session. Record it before the session's other events.
type Viewer struct {
	ID uint64 `json:"id"`
	// Client names the implementation, such as "player" or ClientMinimal.
	Client string `json:"client"`
	// Loop is the number of the event loop that reads the viewer's sockets, or 0 if a goroutine of its own does.
	Loop int `json:"loop,omitempty"`
	// LeaveTime is the scheduled end, or 0 if there is none.
	LeaveTime Time `json:"leave_time,omitempty"`
	// IsShaped reports that a trace or a shared link limits the viewer.
	IsShaped bool `json:"shaped,omitempty"`
	// IsTransient reports that the viewer follows one short broadcast, so that the channel's silence is no outage.
	IsTransient bool `json:"transient,omitempty"`
	// IsQualityPromised reports that P5 covers the viewer: the default player, unshaped or on the reference traces.
	IsQualityPromised bool `json:"quality_promised,omitempty"`
}

// Sent reports that an encoder session is about to send its frames with indexes below FrameCount.
type Sent struct {
	Channel    string `json:"channel"`
	Session    uint64 `json:"session"`
	FrameCount int    `json:"frame_count"`
	HasAudio   bool   `json:"audio,omitempty"`
	// HiddenDelay is how much longer than usual the source delay of an encoder without a clock is. No server can know it.
	HiddenDelay time.Duration `json:"hidden_delay,omitempty"`
}

// Copy reports an intact record in a store's files.
type Copy struct {
	Node     string `json:"node"`
	Channel  string `json:"channel"`
	Timeline string `json:"timeline"`
	Sequence uint64 `json:"sequence"`
	Part     int    `json:"part"`
	// Checksums holds the CRC-32C of each present rung's bytes in the file, by rung name.
	Checksums map[string]uint32 `json:"checksums,omitempty"`
	// AbsentTime is the latest time at which the files were known not to hold the record, or 0.
	AbsentTime Time `json:"absent_time,omitempty"`
	// PowerLossScanTime is the ScanTime of the Audit with IsAfterPowerLoss that found the record, or 0.
	PowerLossScanTime Time `json:"power_loss_scan_time,omitempty"`
}

// Audit reports that every record which a node's files held at ScanTime has been reported as a Copy.
type Audit struct {
	Node     string `json:"node"`
	ScanTime Time   `json:"scan_time"`
	// SequenceInterval is not 0 if only the records whose sequence number is a multiple of it are reported.
	SequenceInterval uint64 `json:"sequence_interval,omitempty"`
	// IsAfterPowerLoss reports a scan of all files after the loss of the page cache, and before the node's restart.
	IsAfterPowerLoss bool `json:"after_power_loss,omitempty"`
	// DamageTime is the last time at which a fault emptied, replaced or corrupted the files, or 0.
	DamageTime Time `json:"damage_time,omitempty"`
}

// Level is one sample of the resources that a node holds.
type Level struct {
	Node string `json:"node"`
	Role string `json:"role"`
	// Values is keyed by the name of a quantity, such as "open files".
	Values map[string]float64 `json:"values"`
}

// Revocation reports that the admin API has confirmed the end of a broadcast, and that no encoder with a valid key will
// publish to its channel for Duration.
type Revocation struct {
	Channel  string        `json:"channel"`
	Duration time.Duration `json:"duration"`
}

// Cue reports that the admin API has acknowledged the start of a cue, a revision, or its end.
type Cue struct {
	Channel string `json:"channel"`
	ID      string `json:"id"`
	IsEnd   bool   `json:"end,omitempty"`
	// RequestTime is when the start was requested, or 0 if that is unknown.
	RequestTime Time `json:"request_time,omitempty"`
	// Revision is 0 if it is unknown. Price is that attribute of the revision.
	Revision int    `json:"revision,omitempty"`
	Price    string `json:"price,omitempty"`
	// EndTime is set only in a Replay.
	EndTime Time `json:"end_time,omitempty"`
}

// Caption reports that the admin API has acknowledged a caption, whose text no other of its channel has.
type Caption struct {
	Channel string `json:"channel"`
	Text    string `json:"text"`
}

// Fault reports the start of a fault, or its end.
type Fault struct {
	// ID pairs the two events of a fault.
	ID    int  `json:"id"`
	IsEnd bool `json:"end,omitempty"`
	// Label is equal for repetitions of one fault, such as "kill writer". Detail names the nodes.
	Label  string `json:"label,omitempty"`
	Detail string `json:"detail,omitempty"`
	// UnreachableServers lists the host:port of each server that cannot answer viewers during the fault.
	UnreachableServers []string `json:"unreachable_servers,omitempty"`
	// DropsPackets reports that the connections of UnreachableServers enter TCP's retransmission backoff.
	DropsPackets bool `json:"drops_packets,omitempty"`
	// DeletesAllChannels reports that no channel exists during the fault.
	DeletesAllChannels bool `json:"deletes_all_channels,omitempty"`
	// DeletedChannel names a channel that does not exist during the fault.
	DeletedChannel string `json:"deleted_channel,omitempty"`
	// IsBackground reports that the fault concerns only DeletedChannel, and that no effect is attributed to it.
	IsBackground bool `json:"background,omitempty"`
	// UplinkChannel names a channel whose host loses media in the fault. IsTrace reports that the host replays a trace,
	// whose outages explain every later effect on that channel.
	UplinkChannel string `json:"uplink_channel,omitempty"`
	IsTrace       bool   `json:"trace,omitempty"`
	// MayDestroyMedia reports that the fault can destroy every copy of a part, which is more than P1 covers.
	MayDestroyMedia bool `json:"may_destroy_media,omitempty"`
	// RegionChannels names the channels whose writer is in a region that fails. Limits.OtherPartInterval applies to the others.
	RegionChannels []string `json:"region_channels,omitempty"`
	Limits         Limits   `json:"limits,omitzero"`
}

// Limits are the targets for a fault's effect. A zero duration sets no target.
type Limits struct {
	// PartInterval bounds the time between new parts of any channel.
	PartInterval time.Duration `json:"part_interval,omitempty"`
	// OtherPartInterval bounds that time for the channels outside Fault.RegionChannels, which may then lose no frame either.
	OtherPartInterval time.Duration `json:"other_part_interval,omitempty"`
	// ViewerInterval bounds the time between two parts at an unshaped viewer.
	ViewerInterval time.Duration `json:"viewer_interval,omitempty"`
	// Recovery bounds the time from the end of the fault until every channel advances.
	Recovery time.Duration `json:"recovery,omitempty"`
	// IsLossless requires that no frame is lost, and IsStallFree that no unshaped viewer stalls.
	IsLossless  bool `json:"lossless,omitempty"`
	IsStallFree bool `json:"stall_free,omitempty"`
}
