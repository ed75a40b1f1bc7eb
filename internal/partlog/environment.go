package partlog

import (
	"time"

	"vaselka/internal/media"
)

// Environment is the clock, network, disk and etcd of a Node. No method blocks. A callback runs later, never
// concurrently with another call into the Node.
type Environment interface {
	// Uptime reads a monotonic clock.
	Uptime() time.Duration
	// WallTime is used only to number a new timeline, to date events, and for WriterInfo.ClockOffsets.
	WallTime() time.Time
	// Send delivers a message to the named node, which may be this one, or loses it.
	Send(nodeName string, message *Message)
	// WriteEntry stores an entry durably. Callbacks without an error run in the order of the calls.
	WriteEntry(entry Entry, done func(error))
	// ListEntries decodes each header, so periodic work uses ListPositions.
	ListEntries(key Key) []Entry
	ListPositions(key Key) []EntryPosition
	// ReadRecord passes nil to done if the record is missing or corrupt.
	ReadRecord(key Key, index uint64, done func(*media.Record))
	// SwapStates applies each of at most MaxSwapCount swaps, of distinct channels, if its conditions hold. done receives their results in order.
	SwapStates(swaps []StateSwap, done func([]SwapResult))
	// WatchState passes the channel's state, even if it has none, and its changes to Node.ObserveState until UnwatchState.
	WatchState(channelName string)
	UnwatchState(channelName string)
	// RequestBroadcastConfirmation asks for a Node.ConfirmBroadcasts with a later time than the present.
	RequestBroadcastConfirmation()
	// RequestStateConfirmation asks for an early Node.ConfirmStates.
	RequestStateConfirmation()
}

// StateSwap replaces Previous, the state that a channel's key has at Revision, with Next.
type StateSwap struct {
	Channel string
	Cause   WriteCause
	// Priority orders the requests that wait at an overloaded etcd. The first swap of a request has its highest.
	Priority       SwapPriority
	Revision       int64
	Previous, Next State
	// Events are those of the change. The same transaction adds them to the outbox.
	Events []media.Event
	// Captions are those whose start Next is the first to have. The same transaction queues them for the recording.
	Captions []media.CaptionStart
	// ChannelRevision, unless it is 0, is the revision that the channel's configuration must have.
	ChannelRevision int64
}

// SwapResult has the value of a channel's key after a StateSwap, whether or not the key had its Revision. After an error other than
// ErrStaleChannel, the write may still take effect.
type SwapResult struct {
	Current  State
	Revision int64
	Err      error
}

// Observer receives the events of a Node. Its methods must not call the Node or a Writer.
type Observer interface {
	OnWriterStarted(writer *Writer)
	// OnCommitted is called for each appended record, in order, with the time that its commit took.
	OnCommitted(writer *Writer, record *media.Record, latency time.Duration)
	// OnHistoryLoaded delivers records from before the writer started, in any order: first without their payloads,
	// then with them.
	OnHistoryLoaded(writer *Writer, records []*media.Record)
	// OnWriterStalled is called at each tick while the writer cannot commit.
	OnWriterStalled(writer *Writer)
	// OnWriterSuspended reports that the writer must take no frames for lack of CPU time, or that it may again.
	OnWriterSuspended(writer *Writer, isSuspended bool)
	OnWriterStopped(writer *Writer, reason error)
	// OnGenerationOpened reports that a takeover made this node the writer, and how long its steps took.
	OnGenerationOpened(channelName string, state State, cause Cause, reason Reason, timing TakeoverTiming)
}
