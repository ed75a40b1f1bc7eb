package partlog

import "time"

// A record costs each of its nodes several wake-ups and system calls, whatever its audience. A node with many small channels therefore
// appends their records together. See journal/system-cost.md.

const (
	// BatchInterval separates those appends. It divides the duration of a part, so that a channel's delay is constant.
	BatchInterval = 2 * TickInterval
	// minBatchingWriterCount is the number of channels from which a batch usually has several records.
	minBatchingWriterCount = 8
	// minUnbatchedViewerCount is the audience that costs the edges as much as its channel costs the origins.
	minUnbatchedViewerCount = 50
	// unbatchedDuration exempts a new writer, whose viewers may have waited for a takeover.
	unbatchedDuration = 5 * time.Second
)

// IsBatching reports whether the node writes enough channels to append the records of small ones every BatchInterval.
func (n *Node) IsBatching() bool { return n.load.WriterCount >= minBatchingWriterCount }

// CanDeferAppends reports whether the channel's records may wait for those of other channels.
func (w *Writer) CanDeferAppends() bool {
	n := w.node
	return !w.HasViewers() || n.IsBatching() && n.tickedAt-w.openedAt >= unbatchedDuration && w.channel.estimateViewerCount() < minUnbatchedViewerCount
}
