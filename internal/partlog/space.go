package partlog

import (
	"fmt"
	"slices"
)

// While too few disks accept payloads, channels drop their uncommitted media and refuse their encoders. Their gaps, which full
// disks still store, then displace the listed records, whose expiry frees the disks.

// errDisksFull is the result of an Acquire, and the reason for which a writer stops, while Node.areDisksFull.
var errDisksFull = fmt.Errorf("%w: fewer than %d machines have free disk space", ErrUnavailable, copyCount)

// SetDiskFull reports whether the store refuses the records that have a payload.
func (n *Node) SetDiskFull(isFull bool) { n.disk.isFull = isFull }

// areDisksFull reports whether full disks leave too few machines to commit a payload.
func (n *Node) areDisksFull() bool {
	hasFullDisk, machines := n.disk.isFull, map[string]bool{}
	if !n.disk.isFull {
		machines[n.config.Self.Machine] = true
	}
	for _, p := range n.peers {
		switch {
		case len(machines) >= copyCount:
			return false
		case !n.isResponsive(p):
		case p.isDiskFull:
			hasFullDisk = true
		default:
			machines[p.Machine] = true
		}
	}
	return hasFullDisk && len(machines) < copyCount
}

// isBlockedByFullDisks reports whether the writer has a record that cannot be committed, and that every gap would follow.
func (w *Writer) isBlockedByFullDisks() bool {
	uncommitted := w.queue[w.committedCount-w.queueStart:]
	return w.node.areDisksFull() && slices.ContainsFunc(uncommitted, func(record queuedRecord) bool { return len(record.Payload) > 0 })
}

// isBlockedByFullDisks reports whether the takeover must give up its copies, and with them the timeline.
func (c *tailCopier) isBlockedByFullDisks(t *takeover) bool {
	for _, tail := range c.records {
		if !tail.isOnTwoMachines() {
			return t.node.measureSilence(t.firstReportAt) > ProgressTimeout && t.node.areDisksFull()
		}
	}
	return false
}
