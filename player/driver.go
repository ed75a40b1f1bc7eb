package player

import (
	"math"
	"time"

	"vaselka/internal/media"
)

// Never is the wake time of a player that needs no timer.
const Never = time.Duration(math.MaxInt64)

// Position is a media sequence number and a part number.
type Position = media.Position

// TimelineID identifies one unbroken numbering of a channel.
type TimelineID = media.TimelineID

// Cue is an application event, such as a deal announcement, that belongs to one frame.
type Cue = media.Cue

// ConnectionID identifies a connection. A player counts from 1 and never reuses a value.
type ConnectionID uint32

// RequestID identifies a request. A player counts from 1 and never reuses a value.
type RequestID uint32

// Driver performs a player's actions. Its methods must not block, and must not call the player: results are
// reported by later calls. The player ignores events for a request that it cancelled or a connection that it closed.
type Driver interface {
	// Connect opens an HTTP/2 connection to server, which is "scheme://host:port". The result is HandleConnected or
	// HandleDisconnected. A player has at most MaxConnectionCount connections.
	Connect(connection ConnectionID, server string)
	// Close resets a connection or abandons its handshake, which ends its requests.
	Close(connection ConnectionID)
	// Send issues a GET on an established connection. The result is HandleResponse and, for status 200, the
	// completion event of the request's kind; or HandleFailure. At most MaxRequestCount requests are outstanding.
	Send(request Request)
	// Cancel resets the stream of a request.
	Cancel(request RequestID)
	// ReportInterval reports media that has been displayed. Intervals are in order and never overlap; the time
	// between two of them is a stall. They are reported at the first event after their end, or by Player.Stop.
	ReportInterval(interval Interval)
	// ReportCue is called when playback enters a revision of a cue, and again, with EndReason, at its early end. Each
	// waits for playback only until the deadline, and an early end only until the player leaves the channel.
	ReportCue(cue Cue)
}

// Decoder is a Driver that renders media. It keeps each received body until Decode or Cancel names its request.
type Decoder interface {
	// Decode is called for each init section and part that has become playable, in decoding order. A rung's init
	// section comes once, and not at every switch, unless a new ladder changes the rungs' indexes. After a refetch on a
	// lower rung, positions repeat.
	Decode(media Media)
}

// Media describes the body of a RequestInit or a RequestPart, or one part of a RequestSegment.
type Media struct {
	Request RequestID
	Kind    RequestKind
	// Part is, for an init section, the first part that needs it.
	Part Part
	Rung int
}

// MaxConnectionCount bounds a player's open and opening connections for one channel. Up to three more may be idle.
const MaxConnectionCount = 4

// MaxRequestCount bounds a player's outstanding requests for one channel.
const MaxRequestCount = 24

// Interval is a piece of one part that was displayed at a constant rate.
type Interval struct {
	// Start and End are on the driver's clock.
	Start, End time.Duration
	Position   Position
	Timeline   TimelineID
	// Rung indexes Multivariant.Rungs, and Bitrate is that rung's nominal rate in bit/s.
	Rung    int
	Bitrate int
	// Offset is the media time from the start of the part to the start of the interval, and MediaDuration is the
	// media time that the interval covers. The playback rate is MediaDuration / (End - Start).
	Offset, MediaDuration time.Duration
	// CaptureDate is the program date of the media at Start.
	CaptureDate time.Time
}

// State is the phase of playback.
type State uint8

const (
	// StateStarting lasts until the first frame.
	StateStarting State = iota
	// StatePlaying means that the playhead advances.
	StatePlaying
	// StateStalled means that the player waits for media.
	StateStalled
	// StateEnded means that the broadcast has been played to its end, or that Stop was called.
	StateEnded
)

// String returns the state's name in lower case.
func (s State) String() string { return [...]string{"starting", "playing", "stalled", "ended"}[s] }

// Status describes a player at one instant. A renderer displays the frame at Offset in the part at Position, on Rung.
type Status struct {
	State    State
	Position Position
	Offset   time.Duration
	Rung     int
	// Rate is the playback rate, 0 unless State is StatePlaying.
	Rate float64
	// Buffer is the playable media ahead of the playhead.
	Buffer time.Duration
	// Latency is the player's estimate of the time since the displayed frame was captured.
	Latency time.Duration
	// IsSourceDelayMeasured reports that Latency rests on the encoder's clock, and not on a setting.
	IsSourceDelayMeasured bool
	// CaptureDate is the program date of the displayed frame.
	CaptureDate time.Time
	// Throughput is the estimated link rate in bit/s.
	Throughput float64
	// Server is the edge in use.
	Server string
	// IsHostAway reports that the broadcast continues, but that its host sends no media.
	IsHostAway bool
	// CueDate is CaptureDate, or the date of the frame that was captured 3 s ago if that is later, as during a stall or
	// the host's absence.
	CueDate time.Time
	// Cues lists the running and the recently ended cues. Cue.IsActiveAt(CueDate) selects those to display. It omits
	// those that ended between CaptureDate and CueDate. It is empty while the newest playlist is over 3 s old, because
	// they may have changed since.
	Cues []Cue
	// RefusalStatus is the HTTP status with which a playlist was refused since the last new part, or 0. The player
	// keeps retrying, so it is for the application to stop on 403 or 404.
	RefusalStatus int
}
