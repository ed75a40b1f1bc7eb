package partlog

import (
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
	sentCount   uint64
	syncedCount uint64
	// confirmed is the latest probe that the member answered unsealed.
	confirmed Probe
	// rewoundRound is the last round before a retransmission. Replies up to it do not know of the retransmission.
	rewoundRound uint64
	// isLost reports that the member will sync no further record of this generation.
	isLost bool
}

// sendRecords sends each member the records that its window and the sequence limit allow.
func (w *Writer) sendRecords() {
	if w.isFrozen() {
		return
	}
	for _, f := range w.followers {
		for !f.isLost && f.sentCount < min(w.getAppendedCount(), f.syncedCount+maxInFlightCount) {
			record := w.getQueuedRecord(f.sentCount).Record
			if record.Sequence > w.channel.state.SequenceLimit {
				break
			}
			f.sentCount++
			w.sendToFollower(f, &Message{Type: TypeAppend, Record: record})
		}
	}
}

func (w *Writer) sendToFollower(f *follower, message *Message) {
	message.Key, message.TargetBootID = w.key, f.BootID
	message.FirstIndex, message.CommittedCount = w.firstIndex, w.committedCount
	w.node.send(f.Name, message)
}

func (w *Writer) handleAcknowledgement(message *Message) {
	index := slices.IndexFunc(w.followers, func(f *follower) bool { return f.Name == message.Sender.Name })
	if index < 0 {
		return
	}
	f := w.followers[index]
	f.isLost = f.isLost || message.Status != StatusOK
	if message.Status == StatusRefused || message.Status == StatusRestarted {
		return
	}
	f.syncedCount = max(f.syncedCount, message.SyncedCount)
	if probe := message.Probe; probe.Round > f.confirmed.Round {
		f.confirmed = probe
		// A connection keeps its order, so records that the probe overtook were lost. A slow disk causes no resend.
		if message.ReceivedCount < probe.SentCount && probe.Round > f.rewoundRound {
			f.sentCount, f.rewoundRound = message.ReceivedCount, w.round
		}
	}
	f.sentCount = max(f.sentCount, f.syncedCount)
	w.commitRecords()
	w.answerBarriers()
	w.sendRecords()
}

// selectQuorumValue returns the highest value that copyCount followers have reached.
func (w *Writer) selectQuorumValue(getValue func(*follower) uint64) uint64 {
	var values [storeCount]uint64
	for index, f := range w.followers {
		values[index] = getValue(f)
	}
	slices.Sort(values[:])
	return values[storeCount-copyCount]
}

// trimQueue drops the committed records that no follower needs.
func (w *Writer) trimQueue() {
	start := w.committedCount
	for _, f := range w.followers {
		f.isLost = f.isLost || f.syncedCount+maxLagCount < w.committedCount
		if !f.isLost {
			start = min(start, f.syncedCount)
		}
	}
	w.queue, w.queueStart = slices.Delete(w.queue, 0, int(start-w.queueStart)), start
}

// measureSilence returns the age of the last probe that the member confirmed.
func (w *Writer) measureSilence(f *follower) time.Duration {
	return w.node.measureSilence(max(f.confirmed.SentAt, w.openedAt))
}

// measureSyncDelay returns the age of the oldest record that the member has been sent and has not synced.
func (w *Writer) measureSyncDelay(f *follower) time.Duration {
	if f.isLost || f.syncedCount == f.sentCount {
		return 0
	}
	return w.node.measureSilence(max(w.getQueuedRecord(f.syncedCount).appendedAt, w.openedAt))
}
