package partlog

import (
	"math"
	"slices"
	"time"
)

const (
	// maxInFlightCount bounds the records that a member has been sent and has not synced.
	maxInFlightCount = 16
	// maxLagCount is how many committed records a writer keeps for a slow member before it gives the member up.
	maxLagCount = 64
)

// follower is a writer's view of one member of its generation, which may be the writer's own node.
type follower struct {
	Member
	// isRequired marks the state's RequiredStore.
	isRequired  bool
	sentCount   uint64
	syncedCount uint64
	// knownDiscontinuityCount is the highest Message.DiscontinuityCount that the member has acknowledged.
	knownDiscontinuityCount uint64
	// confirmed is the latest probe that the member answered unsealed.
	confirmed Probe
	// successorConfirmedAt is when the latest probe was sent that a later process of the member's node answered unsealed.
	successorConfirmedAt time.Duration
	// coveredAt is when the newest request was sent that the member's node has answered since, for any channel.
	coveredAt time.Duration
	// firstReplicaID identifies a replica that answered before the member could have forgotten a seal, or is 0.
	firstReplicaID uint64
	// hasFirstReplica reports that the same replica has answered confirmed.
	hasFirstReplica bool
	// progressAt is the time of the last acknowledgement of a record, or of the first send after one.
	progressAt time.Duration
	// lossProbedAt is the time of the last loss probe, and rewoundAt of the last retransmission. Replies to probes from
	// before it do not know of it.
	lossProbedAt time.Duration
	rewoundAt    time.Duration
	// isLost reports that the member will sync no further record of this generation.
	isLost bool
	// isRepairComplete reports that the member has acknowledged with Message.IsRepairComplete in this generation.
	isRepairComplete bool
}

// listProbedFollowers returns a follower for each member that etcd lists.
func (w *Writer) listProbedFollowers() []*follower {
	if w.dropped == nil || len(w.followers) == len(w.channel.state.Members) {
		return w.followers
	}
	return append(slices.Clip(w.followers), w.dropped)
}

// sendRecords sends each member the records that its window and the sequence limit allow.
func (w *Writer) sendRecords() {
	if w.isFrozen() || w.channel.state.isProvenEmpty() {
		return
	}
	for _, f := range w.followers {
		for !f.isLost && f.sentCount < w.appendedCount() && f.sentCount < f.syncedCount+w.window(f) {
			record := w.queuedRecord(f.sentCount).Record
			if record.Sequence > w.channel.state.SequenceLimit || !w.canSendDiscontinuity(record.DiscontinuityCount) {
				break
			}
			if f.sentCount == f.syncedCount {
				f.progressAt = w.node.readClock()
			}
			f.sentCount++
			w.sendToFollower(f, &Message{Type: TypeAppend, Record: record})
		}
	}
}

// probeForLoss asks the members whose acknowledgements are overdue what they have received. A timeout alone would
// resend payloads to a member that is only slow, and make it slower.
func (w *Writer) probeForLoss() {
	now := w.node.readClock()
	for _, f := range w.followers {
		if !f.isLost && f.sentCount > f.syncedCount && now-max(f.progressAt, f.lossProbedAt) >= w.node.getLossProbeInterval(f.Name) {
			f.lossProbedAt = now
			w.sendToFollower(f, &Message{Type: TypeLossProbe, Probe: Probe{SentAt: now, SentCount: f.sentCount}})
		}
	}
}

func (w *Writer) sendToFollower(f *follower, message *Message) {
	message.Key, message.TargetBootID = w.key, f.BootID
	message.FirstIndex, message.CommittedCount = w.firstIndex, w.committedCount
	if w.lastAppended != nil {
		message.DiscontinuityCount = w.lastAppended.DiscontinuityCount
	}
	if w.node.measureSilence(w.node.answeredPingAt) > suspicionTimeout && w.measureQuorumSilence() > suspicionTimeout {
		message.Index = 1
	}
	w.node.send(f.Name, message)
}

func (w *Writer) handleAcknowledgement(message *Message) {
	followers := w.listProbedFollowers()
	index := slices.IndexFunc(followers, func(f *follower) bool { return f.Name == message.Sender.Name })
	if index < 0 {
		return
	}
	f := followers[index]
	f.isLost = f.isLost || message.Status != StatusOK
	if message.Status == StatusRestarted && message.Probe.Round != 0 {
		w.extendLease(f, message.Probe)
	}
	if message.Status == StatusRefused || message.Status == StatusRestarted {
		return
	}
	now, probe := w.node.readClock(), message.Probe
	f.knownDiscontinuityCount = max(f.knownDiscontinuityCount, message.DiscontinuityCount)
	f.isRepairComplete = f.isRepairComplete || message.IsRepairComplete
	if message.SyncedCount > f.syncedCount {
		f.syncedCount, f.progressAt = message.SyncedCount, now
		w.node.congestion.recordProgress(f.Name, now)
	}
	if probe.Round > f.confirmed.Round {
		if f.firstReplicaID == 0 && now-w.leaseStart < StateRetention/2 {
			f.firstReplicaID = message.Index
		}
		f.confirmed, f.hasFirstReplica = probe, f.firstReplicaID != 0 && message.Index == f.firstReplicaID
	}
	if message.ReceivedCount < probe.SentCount && probe.SentAt > f.rewoundAt {
		f.sentCount, f.rewoundAt = min(f.sentCount, message.ReceivedCount), now
	}
	f.sentCount = max(f.sentCount, f.syncedCount)
	w.commitRecords()
	w.answerBarriers()
	w.sendRecords()
}

// selectQuorumValue returns the highest value that copyCount followers have reached, a required one among them.
func (w *Writer) selectQuorumValue(getValue func(*follower) uint64) uint64 {
	var values [storeCount]uint64
	limit := uint64(math.MaxUint64)
	if index := slices.IndexFunc(w.followers, func(f *follower) bool { return f.isRequired }); index >= 0 {
		limit = getValue(w.followers[index])
	}
	for index, f := range w.followers {
		values[index] = min(getValue(f), limit)
	}
	slices.Sort(values[:])
	return values[storeCount-copyCount]
}

// trimQueue drops the committed records that no follower needs.
func (w *Writer) trimQueue() {
	start := w.committedCount
	for _, f := range w.followers {
		if !f.isLost && f.syncedCount+maxLagCount < w.committedCount {
			if w.assessMember(f.Member) == HealthGood { // A dead member is no sign of overload.
				w.node.overload.observedAt = w.node.readClock()
			}
			f.isLost = true
		}
		if !f.isLost {
			start = min(start, f.syncedCount)
		}
	}
	w.queue, w.queueStart = slices.Delete(w.queue, 0, int(start-w.queueStart)), start
}

// measureSilence returns the age of the last probe that the member confirmed, or 0 if it is only slow.
func (w *Writer) measureSilence(f *follower) time.Duration {
	silence := w.node.measureSilence(max(f.confirmed.SentAt, f.coveredAt, w.openedAt, w.omittedAt))
	if silence > probeInterval && w.node.isSlowButAlive(w.node.peersByName[f.Name]) {
		return 0
	}
	return silence
}
