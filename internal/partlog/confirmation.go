package partlog

import (
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// BarrierStatus is the outcome of a read barrier.
type BarrierStatus uint8

const (
	// BarrierUnavailable means that the barrier proved nothing.
	BarrierUnavailable BarrierStatus = iota
	// BarrierConfirmed means that no record after Confirmation.Position was committed before the barrier started.
	BarrierConfirmed
	// BarrierMoved means that the origin is not the channel's writer, and believes that Confirmation.Writer is.
	BarrierMoved
	// BarrierAbsent means that the channel did not exist or had no timeline, at some time after the barrier started.
	BarrierAbsent
)

// Confirmation is the result of a read barrier for one channel.
type Confirmation struct {
	Status BarrierStatus
	// Position is that of the last committed record, if Status is BarrierConfirmed.
	Position media.Position
	// IsUnlisted reports that Position is the end of a broadcast whose playlists must no longer be served.
	IsUnlisted bool
	// HasOnlyHistory reports, with BarrierUnavailable, that the origin is still the writer but cannot confirm a Position. It
	// serves the committed records that it has, which justify no playlist.
	HasOnlyHistory bool
	// IsSuspended reports, with HasOnlyHistory, that the writer takes no frames because it lacks CPU time.
	IsSuspended bool
	// QueueDelay is 0 unless the origin or a store of the channel lacks CPU time. The barrier may then be late, or
	// unavailable, although no other node would do better.
	QueueDelay time.Duration
	// ChannelID and ChannelFirstSequence are those of the State, with BarrierConfirmed or HasOnlyHistory.
	ChannelID, ChannelFirstSequence uint64
	// RequiresToken and IsDeleted are what the writer's cache of channels says of ChannelID. The privacy of a deleted
	// channel is unknown.
	RequiresToken, IsDeleted bool
	// IsPrivate makes an edge that has playback keys require a token, also if no control node has them.
	IsPrivate bool
	// IsTakenDown and RevocationID are the channel's suspension by a moderator and the state of its revoked viewers, from that cache too.
	IsTakenDown  bool
	RevocationID uint64
	// WriterLacksEtcd reports that this cache has been stale within the duration of a node's lease.
	WriterLacksEtcd bool
	// Writer is a node name, if Status is BarrierMoved. The tree also sets it with BarrierConfirmed, to tell an edge
	// that the writer has room for a direct subscription.
	Writer string
}

// VisitFields defines the confirmation's encoding.
func (c *Confirmation) VisitFields(f *codec.Fields) {
	codec.Bounded(f, 1, &c.Status, BarrierAbsent)
	f.Message(2, c.Position.VisitFields)
	f.Bool(3, &c.IsUnlisted)
	f.Bool(4, &c.HasOnlyHistory)
	codec.Uint(f, 5, &c.ChannelID)
	codec.Uint(f, 6, &c.ChannelFirstSequence)
	codec.Text(f, 7, &c.Writer)
	f.Bool(8, &c.RequiresToken)
	f.Bool(9, &c.IsDeleted)
	f.Bool(10, &c.IsSuspended)
	f.Duration(11, &c.QueueDelay, time.Millisecond)
	f.Bool(14, &c.IsTakenDown)
	codec.Uint(f, 15, &c.RevocationID)
	f.Bool(16, &c.WriterLacksEtcd)
	f.Bool(17, &c.IsPrivate)
}
