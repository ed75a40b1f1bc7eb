// Package native carries frames from an encoder to the origin that writes its channel.
//
// The native protocol is a preface followed by wire messages. A session is a sequence of entries (frames and cue
// marks), numbered from 0, that outlives connections: a Publisher keeps each entry until the writer acknowledges it,
// and sends it again to a replacement writer. Package ingest adapts the protocols of hosts to it.
package native

import (
	"cmp"
	"errors"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wire"
)

// preface starts a connection to the ingest port. Its last byte is the protocol version.
const preface = "VASELKA\x01"

// The peer services on which an origin accepts sessions: from the adapters of any origin, and forwarded ones.
const (
	adapterService = "ingest"
	forwardService = "ingest-forward"
)

const (
	// From the encoder.
	typeHello wire.MessageType = iota + 1
	typeBatch
	typeFinish
	// From the writer.
	typeAcceptance
	typeAcknowledgement
	typeRefusal
	typeFinished
	// typeNotice may precede the acceptance, and any later message.
	typeNotice
	// typeStandby precedes the acceptance of a session that waits for another encoder's failure. That session sends typeOffer meanwhile.
	typeStandby
	typeOffer
	// typeRegions answers Hello.RequestsRegions, and precedes every other answer. It is sent again when the list changes.
	typeRegions
)

const (
	// writerHeartbeatInterval lets an encoder detect a paused or partitioned writer within minSilenceTimeout.
	writerHeartbeatInterval = 50 * time.Millisecond
	minSilenceTimeout       = 300 * time.Millisecond
	// An origin closes a silent encoder's connection only to release it, so this need not be short.
	encoderSilenceTimeout = 3 * time.Second

	// maxBatchSize is the payload size above which a Publisher starts a new batch.
	maxBatchSize          = 1 << 20
	maxMessageSize        = media.MaxFrameSize + 2*maxBatchSize
	maxControlMessageSize = 64 << 10
)

// encoderOptions configures the encoder's end of a connection.
var encoderOptions = wire.Options{
	MaxMessageSize:    maxControlMessageSize,
	HeartbeatInterval: encoderSilenceTimeout / 6,
	SilenceTimeout:    minSilenceTimeout,
}

// Hello is the first message of a connection.
type Hello struct {
	Channel   string
	StreamKey string
	// SessionID is random for each run of an encoder, and Attempt counts the session's connections from 1.
	SessionID uint64
	Attempt   uint64
	Format    media.Format
	// HasDates reports that a node has dated the frames: the CaptureTime of each video frame is final, and the SourceDelay
	// of a batch is the whole time since the capture of its last frame. It is ignored on a public port.
	HasDates bool
	Identity
	// ConnectionAge is the time since the host connected, or 0 if that is unknown.
	ConnectionAge time.Duration
	// Date is the present on the clock of the frames' dates, or zero. It is ignored on a public port.
	Date time.Time
	// IsEndRequest asks the writer to end the broadcast instead of starting the session. With a HostSession.EndCause, it
	// only asks it to record that.
	IsEndRequest bool
	// IsBackup is PublisherConfig.IsBackup.
	IsBackup bool
	// CanStandBy reports that the encoder knows typeStandby and ReasonIsolated.
	CanStandBy bool
	// RequestsRegions asks the node at the public port for typeRegions.
	RequestsRegions bool
	// HostRegion is that of the node to which the host has connected. That node sets it.
	HostRegion string
	// IsRetry reports that an attempt has failed since the end of the last connection that committed anything.
	IsRetry bool

	// forwardingDelay is the longest time that the hello can have spent at its forwarders.
	forwardingDelay time.Duration
	// silenceTimeout is the encoder's, which a forwarder applies to the writer.
	silenceTimeout time.Duration
	// acceptsNotices reports that the encoder knows typeNotice and ReasonSuspended.
	acceptsNotices bool
	// awaitsAcknowledgements reports that the encoder applies Acknowledgement.getSilenceExtension.
	awaitsAcknowledgements bool
}

// Acceptance is the writer's answer to a Hello.
type Acceptance struct {
	// IsResumed reports that the log knows the session. Otherwise the encoder must not repeat an entry that it sent
	// to an earlier writer, which may have committed it.
	IsResumed bool
	// NextEntry is as in an Acknowledgement. The writer holds the entries below ResumeEntry, so they are not sent
	// again, although the encoder keeps them until they are acknowledged.
	NextEntry   uint64
	ResumeEntry uint64
	// IsLossMarked reports that the channel is listing gaps, so that a backlog is of no use.
	IsLossMarked bool
	// WriterAddress is the writer's own ingest address.
	WriterAddress string
	// BroadcastID is for Identity.BroadcastID.
	BroadcastID media.TimelineID

	isForwarded bool
}

// Acknowledgement reports one committed record.
type Acknowledgement struct {
	// NextEntry is the number of the first entry that is neither committed nor dropped.
	NextEntry uint64
	Timeline  media.TimelineID
	Position  media.Position
	// The record holds the video frames with StartTime <= DecodeTime < EndTime, on the rungs that it does not mark
	// absent. The two are equal for a gap. Frames that no record covers were dropped.
	StartTime int64
	EndTime   int64
	// HoldDuration, unless it is 0, is that of the next part in ticks. The encoder may hold the frames that cannot complete it.
	HoldDuration int64
	// IsUrgent reports that viewers wait for the parts. Only an encoder whose link carries a whole part in a few milliseconds may then hold frames.
	IsUrgent bool
	// CommitDelay is the time from the arrival of the record's last frame at the writer to this acknowledgement.
	CommitDelay time.Duration
	// SuccessorAddress is the ingest address of the origin to try first if this connection fails. It is sent only when it changes.
	SuccessorAddress string
}

// Acknowledgements take the place of heartbeats. After one, the next heartbeat follows 210 ms later, when the next acknowledgement is
// overdue, and the encoder waits for 430 ms. While viewers wait, those times are 155 and 370 ms, so that a pause is noticed as soon as
// with heartbeats throughout. See journal/channel-cost.md.

func (a *Acknowledgement) getHeartbeatExtension() time.Duration {
	if a.IsUrgent {
		return media.PartTarget + 5*time.Millisecond - 2*writerHeartbeatInterval
	}
	return media.PartTarget + 10*time.Millisecond - writerHeartbeatInterval
}

func (a *Acknowledgement) getSilenceExtension() time.Duration {
	if a.IsUrgent {
		return 70 * time.Millisecond
	}
	return 130 * time.Millisecond
}

func (h *Hello) marshal() []byte {
	var encoder codec.Encoder
	encoder.Text(h.Channel)
	encoder.Text(h.StreamKey)
	encoder.Uint(h.SessionID)
	encoder.Uint(h.Attempt)
	h.Format.Encode(&encoder)
	encoder.Bool(h.ContinuesBroadcast)
	encoder.Int(int64(h.silenceTimeout))
	encoder.Bool(h.HasDates)
	h.encode(&encoder)
	encoder.Int(h.ConnectionAge.Microseconds())
	encoder.Bool(h.IsEndRequest)
	encoder.Int(h.Date.UnixMilli())
	h.Format.EncodeDisplays(&encoder)
	return codec.Marshal(encoder.Buffer, h.visitExtension)
}

// visitExtension defines the fields that released encoders do not send.
func (h *Hello) visitExtension(f *codec.Fields) {
	f.Bool(1, &h.acceptsNotices)
	f.Message(2, h.HostSession.VisitFields)
	f.Duration(3, &h.forwardingDelay, time.Microsecond)
	f.Bool(4, &h.awaitsAcknowledgements)
	h.visitTranscoding(f, 5)
	f.Bool(6, &h.IsBackup)
	f.Bool(7, &h.CanStandBy)
	f.Bool(8, &h.RequestsRegions)
	codec.Text(f, 9, &h.HostRegion)
	f.Bool(10, &h.IsRetry)
}

func unmarshalHello(body []byte) (Hello, error) {
	decoder := codec.NewDecoder(body)
	hello := Hello{
		Channel:   decoder.Text(),
		StreamKey: decoder.Text(),
		SessionID: decoder.Uint(),
		Attempt:   decoder.Uint(),
		Format:    media.DecodeFormat(decoder),
	}
	hello.ContinuesBroadcast = decoder.Bool()
	hello.silenceTimeout = min(max(time.Duration(decoder.Int()), minSilenceTimeout), maxSilenceTimeout)
	hello.HasDates = decoder.HasMore() && decoder.Bool()
	if decoder.HasMore() {
		hello.decode(decoder)
		hello.ConnectionAge, hello.IsEndRequest = media.DecodeDelay(decoder), decoder.Bool()
		hello.Date = time.UnixMilli(decoder.Int()).UTC()
	}
	hello.Format.DecodeDisplays(decoder)
	if decoder.HasMore() {
		decoder.Message(hello.visitExtension)
	}
	hello.EncoderID = cmp.Or(hello.EncoderID, hello.SessionID)
	if err := decoder.Err(); err != nil {
		return Hello{}, err
	}
	if hello.SessionID == 0 {
		return Hello{}, errors.New("session ID is 0")
	}
	return hello, hello.Format.Validate()
}

func (a *Acceptance) marshal() []byte {
	var encoder codec.Encoder
	encoder.Bool(a.IsResumed)
	encoder.Uint(a.NextEntry)
	encoder.Uint(a.ResumeEntry)
	encoder.Bool(a.IsLossMarked)
	encoder.Text(a.WriterAddress)
	encoder.Bool(a.isForwarded)
	encoder.Uint(uint64(a.BroadcastID))
	return encoder.Buffer
}

func unmarshalAcceptance(body []byte) (Acceptance, error) {
	decoder := codec.NewDecoder(body)
	acceptance := Acceptance{
		IsResumed:     decoder.Bool(),
		NextEntry:     decoder.Uint(),
		ResumeEntry:   decoder.Uint(),
		IsLossMarked:  decoder.Bool(),
		WriterAddress: decoder.Text(),
		isForwarded:   decoder.Bool(),
	}
	if decoder.HasMore() {
		acceptance.BroadcastID = media.TimelineID(decoder.Uint())
	}
	return acceptance, decoder.Err()
}

func (a *Acknowledgement) marshal() []byte {
	encoder := codec.Encoder{Buffer: make([]byte, 0, 48)}
	encoder.Uint(a.NextEntry)
	encoder.Uint(uint64(a.Timeline))
	a.Position.Encode(&encoder)
	encoder.Int(a.StartTime)
	encoder.Int(a.EndTime)
	encoder.Int(a.HoldDuration)
	encoder.Bool(a.IsUrgent)
	encoder.Int(a.CommitDelay.Microseconds())
	if a.SuccessorAddress != "" {
		encoder.Text(a.SuccessorAddress)
	}
	return encoder.Buffer
}

func unmarshalAcknowledgement(body []byte) (Acknowledgement, error) {
	decoder := codec.NewDecoder(body)
	acknowledgement := Acknowledgement{
		NextEntry: decoder.Uint(),
		Timeline:  media.TimelineID(decoder.Uint()),
		Position:  media.DecodePosition(decoder),
		StartTime: decoder.Int(),
		EndTime:   decoder.Int(),
	}
	if decoder.HasMore() {
		acknowledgement.HoldDuration, acknowledgement.IsUrgent = decoder.Int(), decoder.Bool()
	}
	if decoder.HasMore() {
		acknowledgement.CommitDelay = media.DecodeDelay(decoder)
	}
	if decoder.HasMore() {
		acknowledgement.SuccessorAddress = decoder.Text()
	}
	return acknowledgement, decoder.Err()
}
