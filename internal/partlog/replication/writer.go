package replication

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// maxBacklog bounds the records that are appended but not yet received from Writer.Committed: 25 s of parts.
const maxBacklog = 128

// ErrBacklogFull is returned by Append when maxBacklog records are outstanding. The record is not appended.
var ErrBacklogFull = errors.New("too many records await their commit")

// Writer appends to one timeline of one channel. It survives the replacement of a store. One goroutine calls Append
// and receives from Committed; the other methods are safe for concurrent use.
type Writer struct {
	partlog.WriterInfo

	service   *Service
	log       *partlog.Writer
	nextIndex uint64
	// uncommittedCount is decremented after the send to committed, so the two never undercount the backlog.
	uncommittedCount atomic.Int64
	committed        chan *media.Header
	stalled          chan struct{}
	isSuspended      atomic.Bool
	// canDeferAppends and isUrgent are as of the last commit.
	canDeferAppends, isUrgent atomic.Bool
	suspensionChanges         chan struct{}
	done                      chan struct{}
	err                       error
	newestLoaded              atomic.Pointer[media.Header]
	lostRecords               atomic.Pointer[[]*media.Header]
	successor                 atomic.Pointer[topology.Node]
	unrecordedEvents          atomic.Pointer[[]media.Event]
}

// Append sets the record's Timeline, Index and Events and starts its replication, without waiting for it. The record is
// immutable from then on. Its position must follow the previous record's, and not precede FirstSequence; otherwise
// the writer stops. The service publishes the record to the fan-out tree when it is committed.
func (w *Writer) Append(record *media.Record) error {
	if err := w.Err(); err != nil {
		return err
	}
	if backlog := int(w.uncommittedCount.Load()) + len(w.committed); backlog >= maxBacklog {
		w.service.metrics.overflows.WithLabelValues("appends").Inc()
		return fmt.Errorf("%w: channel %q has %d", ErrBacklogFull, w.Channel, backlog)
	}
	record.Timeline, record.Index = w.Timeline, w.nextIndex
	w.nextIndex++
	w.uncommittedCount.Add(1)
	w.service.queueAppend(func() { w.log.Append(record) }, w.canDeferAppends.Load())
	return nil
}

// IsUrgent reports that viewers wait for the records, and that the node has the CPU time to handle each frame as it arrives.
func (w *Writer) IsUrgent() bool { return w.isUrgent.Load() }

// GetSuccessor returns the origin that partlog.Writer.FindSuccessorName named at the last commit or at the writer's stop, or nil.
func (w *Writer) GetSuccessor() *topology.Node { return w.successor.Load() }

// Committed delivers the header of each appended record, in order, once two nodes store it.
func (w *Writer) Committed() <-chan *media.Header { return w.committed }

// NewestLoaded returns the newest header of a part or gap that has been loaded from before the writer started, or nil.
func (w *Writer) NewestLoaded() *media.Header { return w.newestLoaded.Load() }

// ListLostRecords returns the newest loaded header of each earlier timeline of the broadcast, newest first.
func (w *Writer) ListLostRecords() []*media.Header {
	if headers := w.lostRecords.Load(); headers != nil {
		return *headers
	}
	return nil
}

// addLostRecord passes a loaded part or gap to ListLostRecords. Only one goroutine may call it.
func (w *Writer) addLostRecord(header *media.Header) {
	isSameTimeline := func(known *media.Header) bool { return known.Timeline == header.Timeline }
	isAsNew := func(known *media.Header) bool { return isSameTimeline(known) && known.Index >= header.Index }
	if header.Timeline == w.Timeline || header.BroadcastID != w.BroadcastID() || slices.ContainsFunc(w.ListLostRecords(), isAsNew) {
		return
	}
	headers := append(slices.DeleteFunc(slices.Clone(w.ListLostRecords()), isSameTimeline), new(*header))
	slices.SortFunc(headers, func(a, b *media.Header) int { return b.Compare(a.Position) })
	w.lostRecords.Store(&headers)
}

// ListUnrecordedEvents returns the committed events that etcd may lack, in order.
func (w *Writer) ListUnrecordedEvents() []media.Event {
	if events := w.unrecordedEvents.Load(); events != nil {
		return *events
	}
	return nil
}

// WaitForCaption reports whether etcd has recorded a committed caption. It waits for a second at most, and not while etcd is unavailable.
func (w *Writer) WaitForCaption(caption media.Caption) bool {
	results := make(chan bool, 1)
	w.service.queueWriterChange(func() { w.log.AwaitCaption(caption, func(isRecorded bool) { results <- isRecorded }) })
	select {
	case isRecorded := <-results:
		return isRecorded
	case <-w.done:
		return false
	}
}

// Stalled is signalled repeatedly while the writer cannot commit. The caller then disconnects its encoder, whose next
// origin takes the channel over if it can. The writer keeps trying, and Acquire returns it again if it recovers.
func (w *Writer) Stalled() <-chan struct{} { return w.stalled }

// IsSuspended reports that the origin lacks the CPU time for this channel. The caller then disconnects its encoder and appends no
// gap. Acquire waits until the suspension has ended.
func (w *Writer) IsSuspended() bool { return w.isSuspended.Load() }

// SuspensionChanges is signalled after each change of IsSuspended.
func (w *Writer) SuspensionChanges() <-chan struct{} { return w.suspensionChanges }

// Done is closed when the writer has stopped and the channel has been withdrawn from the fan-out tree.
func (w *Writer) Done() <-chan struct{} { return w.done }

// Err returns the reason for which the writer stopped, or nil while it runs.
func (w *Writer) Err() error {
	select {
	case <-w.done:
		return w.err
	default:
		return nil
	}
}

// SetStreamKeyID records the key of the broadcast's encoder for later writers.
func (w *Writer) SetStreamKeyID(id string) {
	w.service.queueWriterChange(func() { w.log.SetStreamKeyID(id) })
}

// SetSource records the source of the parts that are appended next, for the broadcast's later timelines.
func (w *Writer) SetSource(source media.Source) {
	w.service.queueWriterChange(func() { w.log.SetSource(source) })
}

// HandOverToRegion asks an origin of region to take the channel over, on the same timeline and without the loss of a frame. The writer
// then stops. It continues if that has not happened after 4 s, and a later call asks the next origin.
func (w *Writer) HandOverToRegion(region string) {
	w.service.queueWriterChange(func() { w.log.HandOverToRegion(region) })
}

// SetEndReason records the reason for the end that is appended next, or for a Release without one.
func (w *Writer) SetEndReason(reason partlog.EndReason) {
	w.service.queueWriterChange(func() { w.log.SetEndReason(reason) })
}

// MarkTimedOut records that the end which is appended next is due to the idle timeout.
func (w *Writer) MarkTimedOut() { w.SetEndReason(partlog.EndTimedOut) }

// MarkCanceled records that the Release which follows is due to the loss of the encoder before the first record.
func (w *Writer) MarkCanceled() { w.SetEndReason(partlog.EndCanceled) }

// MarkUnlisted ends the playlists of a timeline whose end is committed. Its records stay retrievable until Release.
func (w *Writer) MarkUnlisted() { w.service.queueWriterChange(w.log.MarkUnlisted) }

// Release stops the writer and ends the timeline: barriers report the channel as absent, and the next Acquire starts
// a new timeline. Call it when the window has expired after the last record, or when the channel has been deleted.
// If the timeline has no record and follows an ended one, a new Writer serves that one instead.
// Release does not block, so the onWriter function may call it.
func (w *Writer) Release() { go w.service.queueWriterChange(w.log.Release) }
