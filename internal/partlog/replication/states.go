package replication

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/partlog"
)

// absenceTimeout bounds the wait for etcd to confirm that a channel has no broadcast.
const absenceTimeout = time.Second

// States is the etcd table of log states, keyed by channel name. Only control nodes watch all of it.
type States = metadata.Table[partlog.State]

// NewStates returns the table of log states.
func NewStates(client *metadata.Client) *States {
	return metadata.NewTable[partlog.State](client, "logs")
}

// Broadcast is what every router and origin knows about a channel whose log has a writer. A takeover within a region does not change it.
type Broadcast struct {
	// StreamID is that of the state's timeline. It is 0 if an earlier release wrote the value.
	StreamID media.StreamID `json:"stream,omitempty"`
	// Ladder is empty until the broadcast has a record, and once it IsUnlisted.
	Ladder media.Ladder `json:"ladder,omitempty"`
	// IsUnlisted reports that the state has partlog.PhaseUnlisted.
	IsUnlisted bool `json:"unlisted,omitempty"`
	// Region is the writer's. It is empty in a cluster of one region.
	Region string `json:"region,omitempty"`
	// End is that of an ended broadcast, for the edges that miss its record.
	End *BroadcastEnd `json:"end,omitempty"`
}

// BroadcastEnd describes an end record.
type BroadcastEnd struct {
	ChannelID uint64 `json:"channel_id,string"`
	// Header has only the record's numbers and times, and also its rungs if it has InitSections.
	Header []byte `json:"header"`
}

// Broadcasts is the etcd table of broadcasts, keyed by channel name. It changes in the same transaction as States.
type Broadcasts = metadata.Table[Broadcast]

// NewBroadcasts returns the table of broadcasts. The caller runs it.
func NewBroadcasts(client *metadata.Client) *Broadcasts {
	return metadata.NewTable[Broadcast](client, "broadcasts")
}

// FindLadder returns a channel's rungs, or none if it has no broadcast. A ladder comes from the cache, also while etcd
// is down. An absence is confirmed by etcd after the call, because a cache can be behind without knowing it.
func FindLadder(ctx context.Context, broadcasts *Broadcasts, channelName string) (media.Ladder, error) {
	entry := broadcasts.Cached(channelName)
	if len(entry.Value.Ladder) > 0 {
		return entry.Value.Ladder, nil
	}
	if !broadcasts.IsCurrent() {
		return nil, metadata.ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, absenceTimeout)
	defer cancel()
	err := broadcasts.WaitUntilConfirmed(ctx)
	if entry = broadcasts.Cached(channelName); len(entry.Value.Ladder) > 0 {
		return entry.Value.Ladder, nil
	}
	if entry.Exists() && !entry.Value.IsUnlisted {
		return nil, errors.New("the broadcast is starting")
	}
	return nil, err
}

func describeEnd(state partlog.State) *BroadcastEnd {
	if !state.IsEnded() || len(state.EndHeader) == 0 {
		return nil
	}
	end := media.DecodeHeader(codec.NewDecoder(state.EndHeader))
	abridged := media.Header{
		Timeline: end.Timeline, Position: end.Position, Kind: end.Kind, TargetDuration: end.TargetDuration,
		MediaTime: end.MediaTime, CaptureDate: end.CaptureDate, DiscontinuityCount: end.DiscontinuityCount,
	}
	if len(end.InitSections) > 0 {
		abridged.Ladder, abridged.InitID, abridged.InitSections = end.Ladder, end.InitID, end.InitSections
	}
	return &BroadcastEnd{state.ChannelID, abridged.MarshalHeader()}
}

// ReadEnd returns the end of the broadcast of the channel with channelID, or nil. isPending reports that the broadcast still runs.
func ReadEnd(ctx context.Context, broadcasts *Broadcasts, channelName string, channelID uint64) (_ *media.Header, isPending bool, _ error) {
	entry, err := broadcasts.Get(ctx, channelName)
	if err != nil {
		return nil, false, err
	}
	return entry.Value.decodeEnd(channelID)
}

// ReadEndSince returns the end of the broadcast that the channel with channelID had at an etcd revision, or nil. It waits for one that still runs.
func ReadEndSince(ctx context.Context, broadcasts *Broadcasts, channelName string, channelID uint64, revision int64) (*media.Header, error) {
	entry, err := broadcasts.FindVersion(ctx, channelName, revision, func(value Broadcast) bool { return !value.isRunning() })
	if err != nil {
		return nil, err
	}
	end, _, err := entry.Value.decodeEnd(channelID)
	return end, err
}

func (b Broadcast) isRunning() bool { return b.End == nil && len(b.Ladder) > 0 }

func (b Broadcast) decodeEnd(channelID uint64) (_ *media.Header, isPending bool, _ error) {
	end := b.End
	if end == nil || end.ChannelID != channelID {
		return nil, b.isRunning(), nil
	}
	decoder := codec.NewDecoder(end.Header)
	if header := media.DecodeHeader(decoder); decoder.Err() == nil {
		return &header, false, nil
	}
	return nil, false, decoder.Err()
}

func describeBroadcast(state partlog.State) Broadcast {
	if state.Phase == partlog.PhaseUnlisted {
		return Broadcast{IsUnlisted: true, Region: state.Region}
	}
	return Broadcast{StreamID: state.Timeline.GetStreamID(), Ladder: state.Ladder, Region: state.Region, End: describeEnd(state)}
}

// buildBroadcastWrites returns the change of a channel's Broadcast, if any, that goes with a change of its state.
func buildBroadcastWrites(broadcasts *Broadcasts, channelName string, previous, next partlog.State) ([]metadata.Clause, error) {
	if !next.HasWriter() {
		return []metadata.Clause{broadcasts.BuildDeletion(channelName)}, nil
	}
	value := describeBroadcast(next)
	if previous.HasWriter() && reflect.DeepEqual(describeBroadcast(previous), value) {
		return nil, nil
	}
	write, err := broadcasts.BuildPut(channelName, value)
	return []metadata.Clause{write}, err
}

// RemoveStore records that the named origin has stopped permanently, and returns the number of channels that it
// stored. A channel that has lost all of its stores waits for this, because unreachable stores may still be serving it.
func RemoveStore(ctx context.Context, states *States, nodeName string) (channelCount int, err error) {
	entries, err := states.List(ctx)
	if err != nil {
		return 0, fmt.Errorf("list log states: %w", err)
	}
	for _, entry := range entries {
		isChanged, err := modifyState(ctx, states, entry, func(state partlog.State) (partlog.State, bool) { return state.MarkRemoved(nodeName) })
		if err != nil {
			return channelCount, fmt.Errorf("remove store %q of channel %q: %w", nodeName, entry.Key, err)
		}
		if isChanged {
			channelCount++
		}
	}
	return channelCount, nil
}

// modifyState applies modify until it reports no change.
func modifyState(ctx context.Context, states *States, entry metadata.Entry[partlog.State], modify func(partlog.State) (partlog.State, bool)) (isWritten bool, err error) {
	for {
		state, isChanged := modify(entry.Value)
		if !isChanged || !entry.Exists() {
			return isWritten, nil
		}
		if entry, isWritten, err = states.CompareAndSwap(ctx, entry.Key, entry.Revision, state); err != nil {
			return false, err
		}
	}
}

// recordExit marks this process as removed from a channel in which no origin could replace it. Otherwise the channel would wait for a
// node of the same name. The loop must have stopped.
func (s *Service) recordExit(ctx context.Context, channelName string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), partlog.ProgressTimeout)
	defer cancel()
	self := partlog.Member{Name: s.config.Self.Name, BootID: s.config.Self.BootID}
	entry, err := s.config.States.Get(ctx, channelName)
	if err == nil {
		_, err = modifyState(ctx, s.config.States, entry, func(state partlog.State) (partlog.State, bool) {
			if !slices.Contains(state.Members, self) {
				return state, false
			}
			return state.MarkRemoved(self.Name)
		})
	}
	if err != nil {
		s.config.Logger.Warn("the exit of a store was not recorded", "channel", channelName, "error", err)
	}
}

// ClearTimeout turns an end by the idle timeout, or a cancellation, into an end on request, after which no earlier session starts a broadcast.
func ClearTimeout(ctx context.Context, states *States, entry metadata.Entry[partlog.State]) error {
	_, err := modifyState(ctx, states, entry, partlog.State.ConfirmEnd)
	return err
}
