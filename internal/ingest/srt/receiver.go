package srt

import (
	"cmp"
	"slices"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
)

// windowSize is the number of packets that may wait behind a missing one. It holds 1.4 s at 60 Mbit/s.
const windowSize = 8192

// receiver puts packets in order, and decides which missing ones to request or skip. It has no I/O and no clock. Its
// sequence numbers do not wrap.
type receiver struct {
	// nextSequence is that of the first packet that was neither returned nor skipped.
	nextSequence int64
	// The sender has discarded the packets before droppedSequence.
	droppedSequence int64
	// takenTimestamp is the sender's timestamp of the packet that takePacket returned last.
	takenTimestamp uint32
	// queue is in the order of sequence numbers.
	queue []*queuedPacket
}

type queuedPacket struct {
	sequence  int64
	timestamp uint32
	payload   []byte
	// These apply to the missing packets directly before this one: when they are skipped, and when they were last requested.
	deadline, requestTime time.Time
}

func (r *receiver) unwrapSequence(number circular.Number) int64 {
	return r.nextSequence + int64(int32((number.Val()-uint32(r.nextSequence))<<1)>>1)
}

func wrapSequence(sequence int64) circular.Number {
	return circular.New(uint32(sequence)&packet.MAX_SEQUENCENUMBER, packet.MAX_SEQUENCENUMBER)
}

// endSequence follows that of the newest packet.
func (r *receiver) endSequence() int64 {
	if len(r.queue) == 0 {
		return r.nextSequence
	}
	return r.queue[len(r.queue)-1].sequence + 1
}

// addPacket queues a packet, which waits for missing ones until deadline. It ignores a duplicate, and a packet that was skipped.
func (r *receiver) addPacket(number circular.Number, timestamp uint32, payload []byte, deadline time.Time) {
	added := &queuedPacket{sequence: r.unwrapSequence(number), timestamp: timestamp, payload: payload, deadline: deadline}
	index, isDuplicate := slices.BinarySearchFunc(r.queue, added, func(a, b *queuedPacket) int { return cmp.Compare(a.sequence, b.sequence) })
	if isDuplicate || added.sequence < r.nextSequence {
		return
	}
	if index < len(r.queue) {
		added.deadline, added.requestTime = r.queue[index].deadline, r.queue[index].requestTime
	}
	r.queue = slices.Insert(r.queue, index, added)
}

// dropPackets records that the sender cannot retransmit the packets up to last.
func (r *receiver) dropPackets(last circular.Number) {
	r.droppedSequence = max(r.droppedSequence, r.unwrapSequence(last)+1)
}

// takePacket returns the next payload, unless the packets before it may still arrive.
func (r *receiver) takePacket(now time.Time) (payload []byte, followsLoss, isReady bool) {
	if len(r.queue) == 0 {
		return nil, false, false
	}
	first := r.queue[0]
	if first.sequence > max(r.nextSequence, r.droppedSequence) && now.Before(first.deadline) && len(r.queue) < windowSize {
		return nil, false, false
	}
	followsLoss, r.nextSequence = first.sequence > r.nextSequence, first.sequence+1
	r.queue[0], r.queue, r.takenTimestamp = nil, r.queue[1:], first.timestamp
	return first.payload, followsLoss, true
}

// listRequests returns the first and last number of each missing range that was not requested within retryInterval.
func (r *receiver) listRequests(now time.Time, retryInterval time.Duration) (ranges []circular.Number) {
	const maxNumberCount = 256 // They fit in one datagram.
	expected := max(r.nextSequence, r.droppedSequence)
	for _, queued := range r.queue {
		if queued.sequence > expected && now.Sub(queued.requestTime) >= retryInterval && len(ranges) < maxNumberCount {
			ranges, queued.requestTime = append(ranges, wrapSequence(expected), wrapSequence(queued.sequence-1)), now
		}
		expected = max(expected, queued.sequence+1)
	}
	return ranges
}
