package partlog

import "cmp"

// Reason refines the Cause of a takeover, for metrics and logs. Only reasonCPU has rules of its own.
type Reason string

// The reasons of CauseEncoder and CauseAbandoned.
const (
	reasonStart              Reason = "start"
	reasonWriterRestarted    Reason = "writer_restarted"
	reasonWriterUnregistered Reason = "writer_unregistered"
	reasonWriterDisconnected Reason = "writer_disconnected"
	reasonWriterStalled      Reason = "writer_stalled"
	reasonWriterSilent       Reason = "writer_silent"
)

// The reasons of CauseHandover and CauseStores. The writer determines them.
const (
	reasonDrain          Reason = "drain"
	reasonDisk           Reason = "disk"
	reasonUnreachable    Reason = "unreachable"
	reasonIsolation      Reason = "isolation"
	reasonCPU            Reason = "cpu"
	reasonRegion         Reason = "region"
	reasonBalance        Reason = "balance"
	reasonUnfinished     Reason = "unfinished"
	reasonUrgentRepair   Reason = "urgent_repair"
	reasonDeferredRepair Reason = "deferred_repair"
	// reasonUnknown is that of a handover from an earlier release.
	reasonUnknown Reason = "unknown"
)

// WriteCause is the purpose of a StateSwap.
type WriteCause string

// The causes of a StateSwap.
const (
	writeIntent      WriteCause = "intent"
	writeGeneration  WriteCause = "generation"
	writeDropMember  WriteCause = "drop_member"
	writeRepairDone  WriteCause = "repair_done"
	writeLimit       WriteCause = "limit"
	writeEvents      WriteCause = "events"
	writeBroadcast   WriteCause = "broadcast"
	writeRelease     WriteCause = "release"
	writeRegionLease WriteCause = "region_lease"
)

// ListWriteCauses returns each WriteCause.
func ListWriteCauses() []WriteCause {
	return []WriteCause{writeIntent, writeGeneration, writeDropMember, writeRepairDone, writeLimit, writeEvents, writeBroadcast, writeRelease, writeRegionLease}
}

// findReason is called when the takeover has found the writer unavailable.
func (t *takeover) findReason() Reason {
	state := &t.channel.state
	if t.cause == CauseHandover || t.cause == CauseStores {
		return cmp.Or(t.reason, reasonUnknown)
	}
	p := t.node.peersByName[state.WriterName()]
	switch {
	case !state.HasWriter() || state.IsEnded() && t.cause == CauseEncoder || t.channel.requestedChannelID() != state.ChannelID:
		return reasonStart
	case state.WriterName() == t.node.self.Name || p != nil && p.BootID != state.Members[0].BootID:
		return reasonWriterRestarted
	case p == nil || !p.isRegistered:
		return reasonWriterUnregistered
	case p.isDisconnected:
		return reasonWriterDisconnected
	}
	return cmp.Or(t.reason, reasonWriterSilent)
}

// findChangeReason returns the reason for a change of the writer or the members that has the given priority.
func (w *Writer) findChangeReason(level priority, isHandover bool) Reason {
	n := w.node
	switch {
	case w.channel.state.IsClosing:
		return reasonUnfinished
	case level == priorityOptional:
		return reasonBalance
	case n.isDraining:
		return reasonDrain
	case isHandover && (w.followers[0].isLost || n.IsDiskBlocked() || w.isWaitingForOwnDisk()):
		return reasonDisk
	case isHandover && n.isolation.hasLasted(failureTimeout, n.readClock()):
		return reasonIsolation
	case isHandover:
		return reasonUnreachable
	case level == priorityUrgent:
		return reasonUrgentRepair
	}
	return reasonDeferredRepair
}
