package partlog

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// MessageType selects the meaning of a Message. Each comment lists the fields that are set, besides Sender, Health
// and Key. The protocol tolerates the loss, duplication and reordering of every message.
type MessageType uint8

// The types of message.
const (
	// TypePing asks for TypePong, which has Capacity and Load, and echoes Probe.SentAt. Neither has a Key.
	// Its Status is StatusOK if the sender is eligible as a writer. Its Index is the Unix time in milliseconds.
	// Its FirstIndex is 1 if the sender's disk is full.
	TypePing MessageType = iota + 1
	TypePong

	// TypeAppend carries a writer's Record to a member: TargetBootID, FirstIndex, CommittedCount.
	TypeAppend
	// TypeProbe asks a member to confirm that it is unsealed: TargetBootID, FirstIndex, CommittedCount, Probe.
	// Its Status is StatusOK if a quorum has just confirmed the writer.
	TypeProbe
	// TypeLossProbe is a TypeProbe with no round or Status. It follows the records on their lane, so it shows whether any were lost.
	TypeLossProbe
	// TypeAcknowledge answers these three, whose Index is 1 if the writer receives nothing from its peers: Status, SyncedCount, ReceivedCount, and for a probe its Probe.
	// Its Index identifies the replica.
	TypeAcknowledge

	// TypeQuery asks a writer whether it can commit, and TypeQueryReply has StatusOK if so.
	TypeQuery
	TypeQueryReply
	// TypeWitnessQuery asks a member about its writer, and TypeWitnessReply has StatusOK if that has just had a quorum.
	TypeWitnessQuery
	TypeWitnessReply
	// TypeHandover asks a node to take the generation over from its writer, which may give its Load. Another sender than the writer has found it unavailable.
	TypeHandover

	// TypeLocate asks a locator for a channel's writer, and TypeLocateReply has WriterName.
	TypeLocate
	TypeLocateReply

	// TypeSeal seals a member: TargetBootID, FirstIndex, Probe.
	TypeSeal
	// TypeReport echoes Probe for the process TargetBootID: Status, SyncedCount, CommittedCount, and the last synced record's header in Headers.
	TypeReport
	// TypeCopy stores a Record of a generation that is being closed, and TypeCopyReply confirms its Index.
	TypeCopy
	TypeCopyReply

	// TypeList asks for the stored records of a generation from FirstIndex on. TypeListReply echoes that, and has Headers and CommittedCount.
	TypeList
	TypeListReply
	// TypeFetchTail asks a sealed member for the record at Index, and TypeFetchTailReply has the Record.
	TypeFetchTail
	TypeFetchTailReply
	// TypeFetch asks for the stored record at Index. TypeFetchReply has Index, and the Record if it is intact.
	TypeFetch
	TypeFetchReply

	// TypeReferral tells a writer that a fan-out child has asked the sender for it.
	TypeReferral

	// TypeLeaseRequest asks an arbiter to extend the writer's lease, and TypeLeaseGrant echoes its Probe.
	TypeLeaseRequest
	TypeLeaseGrant
	// TypeLeaseRevocation stops an arbiter's grants for the generation, and TypeLeaseRevoked echoes its Probe for the process TargetBootID.
	TypeLeaseRevocation
	TypeLeaseRevoked

	// TypePlaylistQuery asks a node where a channel's playlists start. TypePlaylistReply has two sequence numbers: they list
	// nothing below Index, and the retention of everything below FirstIndex has passed.
	TypePlaylistQuery
	TypePlaylistReply

	// TypeRegionLeaseRequest asks an arbiter in another region for a grant if its Status is StatusOK, and otherwise only for a reply.
	// TypeRegionLeaseGrant echoes Status and Probe for the process TargetBootID. Its Index is the highest revoked epoch. Both have a GrantExtension, and no Key.
	TypeRegionLeaseRequest
	TypeRegionLeaseGrant
	// TypeFenceRequest asks the arbiter TargetBootID whether it hears Members, and if not to revoke the first one's epochs up to Index.
	// TypeFenceReply echoes TargetBootID, and has StatusOK if all are silent, the highest revoked epoch in Index, and its GrantAge and GrantRequestedAt.
	TypeFenceRequest
	TypeFenceReply
)

// Lane is one of the connections from a node to a peer. Each keeps its own order and has its own queue.
type Lane uint8

const (
	// LaneControl carries no payload, so a backlog of records is never mistaken for a dead node.
	LaneControl Lane = iota
	// LaneLive carries the records of open generations.
	LaneLive
	// LaneRecovery carries the records that takeovers need.
	LaneRecovery
	// LaneCount is the number of lanes.
	LaneCount
)

// Lane returns the lane on which messages of this type travel.
func (t MessageType) Lane() Lane {
	switch t {
	case TypeAppend, TypeLossProbe:
		return LaneLive
	case TypeCopy, TypeFetchTailReply, TypeFetchReply:
		return LaneRecovery
	default:
		return LaneControl
	}
}

// IsReversible reports whether a node that cannot connect to another region sends the message on a connection from there. Such messages
// tell a writer of the fault, complete a takeover that its region has asked for, and let that region's encoders follow. Any other
// query must fail, because it shows whether its sender can forward an encoder.
func (m *Message) IsReversible() bool {
	types := []MessageType{TypeRegionLeaseGrant, TypeQueryReply, TypeSeal, TypeList, TypeFetch, TypeFetchTail, TypePlaylistQuery}
	return slices.Contains(types, m.Type) || m.Type == TypeWitnessQuery && m.IsRegionUnfit
}

// Status is the outcome of a request.
type Status uint8

const (
	// StatusOK means that the request took effect.
	StatusOK Status = iota
	// StatusRefused means that the sender is sealed, has moved to a later generation, or cannot commit.
	StatusRefused
	// StatusRestarted means that the sender is a later process than the member that the request addressed.
	StatusRestarted
	// StatusDiskFailed means that the sender is unsealed, but will store no further record of the generation.
	StatusDiskFailed
	// StatusFinal marks the report of the writer itself, which has stopped: exactly SyncedCount records are committed.
	StatusFinal
)

// Probe identifies one round of confirmations. Members echo it.
type Probe struct {
	Round uint64
	// SentAt is on the sender's clock.
	SentAt time.Duration
	// SentCount is the number of records that preceded a TypeLossProbe on its lane.
	SentCount uint64
}

// Message is everything that nodes send each other. A count of records includes the timeline's earlier generations,
// so it is also the index of the next record. A message is immutable once it has been sent.
type Message struct {
	Type   MessageType
	Sender Member
	Health Health
	// QueueDelay is the sender's Node.GetQueueDelay.
	QueueDelay time.Duration
	Key        Key

	// ViewerCount is the channel's audience, in TypeProbe, TypeHandover and TypeWitnessReply.
	ViewerCount    int
	Status         Status
	Capacity       int
	Load           Load
	WriterName     string
	TargetBootID   uint64
	FirstIndex     uint64
	Index          uint64
	ReceivedCount  uint64
	SyncedCount    uint64
	CommittedCount uint64
	Probe          Probe
	Headers        []*media.Header
	Record         *media.Record
	// DiscontinuityCount is that of the writer's newest record, in its requests to members. TypeAcknowledge and TypeReport
	// have the highest that the member has received.
	DiscontinuityCount uint64
	Members            []Member
	// ReplyAddress is the sender's peer address, in TypePing. A node that has started without etcd knows no other.
	ReplyAddress string
	// GrantAge is negative during a grant's extension.
	GrantAge time.Duration
	// GrantExtension is the time by which the writer asks for a grant to be postdated, or by which the arbiter has postdated it.
	GrantExtension time.Duration
	// GrantRequestedAt is the time on the writer's clock at which it requested that grant, or 0.
	GrantRequestedAt time.Duration
	// TimeToSilence, in a TypeFenceReply with StatusRefused, is at most the time until Members would be silent without a further request.
	// It ignores extensions, so it is negative while only those cause the refusal.
	TimeToSilence time.Duration
	// IsRegionUnfit reports, in TypeRegionLeaseGrant and TypeHandover, that the sender's region cannot carry a show. In
	// TypeWitnessQuery, it reports that the receiver's region has asked for the takeover.
	IsRegionUnfit bool
	// IsDiskLagging accompanies Health, and reports that one write of the sender's after another is slow.
	IsDiskLagging bool
	// CPUState accompanies QueueDelay.
	CPUState CPUState
	// HasOwnRecords reports, in TypeListReply, that the sender has a record of the generation without Entry.IsCopy.
	HasOwnRecords bool
	// IsReversed is set by the receiver's Environment if the message arrived on a connection that the receiver had opened. It is not encoded.
	IsReversed bool
	// MemberClock, in a TypeFenceReply with Members, is what the clock of that process reads.
	MemberClock time.Duration
	// Reason is that of a TypeHandover from the writer.
	Reason Reason
	// IsWriterDisconnected reports, in TypeWitnessReply, that the sender's connection to the writer has failed, and not recovered.
	IsWriterDisconnected bool
	// IsRepairComplete reports, in TypeAcknowledge, that the sender may be removed from the generation's State.IncompleteStores.
	IsRepairComplete bool
}

// visitFields defines the encoding of everything but Type and the record's payload.
func (m *Message) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &m.Sender.Name)
	codec.Uint(f, 2, &m.Sender.BootID)
	codec.Bounded(f, 3, &m.Health, HealthFailed)
	codec.Text(f, 4, &m.Key.Channel)
	codec.Uint(f, 5, &m.Key.Timeline)
	codec.Uint(f, 6, &m.Key.Generation)
	codec.Bounded(f, 7, &m.Status, StatusFinal)
	codec.Uint(f, 8, &m.TargetBootID)
	codec.Uint(f, 9, &m.FirstIndex)
	codec.Uint(f, 10, &m.Index)
	codec.Uint(f, 11, &m.ReceivedCount)
	codec.Uint(f, 12, &m.SyncedCount)
	codec.Uint(f, 13, &m.CommittedCount)
	f.Message(14, m.Probe.visitFields)
	codec.Optional(f, 15, &m.Record, (*media.Record).VisitFields)
	codec.PointerList(f, 16, &m.Headers, (*media.Header).VisitFields)
	codec.Bounded(f, 17, &m.Capacity, math.MaxInt32)
	codec.Bounded(f, 18, &m.Load.StoreCount, math.MaxInt32)
	codec.Bounded(f, 19, &m.Load.WriterCount, math.MaxInt32)
	codec.Text(f, 20, &m.WriterName)
	f.Duration(21, &m.QueueDelay, time.Millisecond)
	codec.Bounded(f, 22, &m.ViewerCount, math.MaxInt32)
	codec.Uint(f, 23, &m.DiscontinuityCount)
	codec.List(f, 24, &m.Members, (*Member).visitFields)
	codec.Int(f, 25, &m.GrantAge)
	codec.Text(f, 26, &m.ReplyAddress)
	f.Bool(27, &m.IsRegionUnfit)
	f.Bool(28, &m.IsDiskLagging)
	codec.Bounded(f, 33, &m.CPUState, cpuExhausted)
	f.Bool(35, &m.HasOwnRecords)
	f.Duration(45, &m.MemberClock, time.Microsecond)
	codec.Int(f, 46, &m.GrantRequestedAt)
	f.Duration(53, &m.GrantExtension, time.Millisecond)
	codec.Text(f, 60, &m.Reason)
	f.Bool(61, &m.IsWriterDisconnected)
	f.Bool(62, &m.IsRepairComplete)
	f.Duration(70, &m.TimeToSilence, time.Millisecond)
}

func (m *Member) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &m.Name)
	codec.Uint(f, 2, &m.BootID)
}

func (p *Probe) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &p.Round)
	codec.Int(f, 2, &p.SentAt)
	codec.Uint(f, 3, &p.SentCount)
}

// Marshal returns the body of the message as two slices, so that the payload is not copied. It omits Type.
func (m *Message) Marshal() (fields, payload []byte) {
	if m.Record == nil {
		size := 128
		for _, header := range m.Headers {
			size += header.EstimateEncodedSize()
		}
		return codec.Marshal(make([]byte, 0, size), m.visitFields), nil
	}
	return codec.Marshal(make([]byte, 0, m.Record.EstimateEncodedSize()), m.visitFields), m.Record.Payload
}

// UnmarshalMessage decodes a body that Marshal wrote, and verifies the record's checksums. The payload aliases body.
func UnmarshalMessage(messageType MessageType, body []byte) (*Message, error) {
	m := &Message{Type: messageType}
	payload, err := codec.Unmarshal(body, m.visitFields)
	switch {
	case err != nil:
	case m.Record != nil:
		err = m.Record.AttachPayload(payload, 0)
	case m.Type == TypeAppend || m.Type == TypeCopy || m.Type == TypeFetchTailReply:
		err = errors.New("the record is missing")
	case m.Type == TypeFenceRequest && len(m.Members) == 0:
		err = errors.New("the members are missing")
	}
	if err != nil {
		return nil, fmt.Errorf("log message of type %d: %w", messageType, err)
	}
	return m, nil
}
