package partlog

import (
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

// tailCopier puts the records that a takeover commits on two machines. They are the ones that only the highest report
// has, and that are not known to be committed: usually none, whatever the size of the window.
type tailCopier struct {
	records map[uint64]*tailRecord
	// missingSince is when the copier began to wait for a record from the source, or 0 if it has all of them.
	missingSince time.Duration
}

type tailRecord struct {
	record    *media.Record
	fetchedAt time.Duration
	resendAt  time.Duration
	timeouts  backoff.ExponentialBackOff
	// targets are the nodes that were sent a copy, and holders those of them that have synced it.
	targets map[Member]topology.Node
	holders []topology.Node
}

// ensureCopies reports whether the records from index start to end are copied, and requests what is missing.
func (c *tailCopier) ensureCopies(t *takeover, sourceName string, start, end uint64) bool {
	now, isComplete, isFetched := t.node.readClock(), true, true
	for index := start; index < end; index++ {
		tail := c.record(index)
		switch {
		case tail.isOnTwoMachines():
			continue
		case tail.record == nil:
			isFetched = false
			if now-tail.fetchedAt >= max(pingInterval, t.node.getRetryInterval()) {
				tail.fetchedAt = now
				t.node.send(sourceName, &Message{Type: TypeFetchTail, Key: t.key, Index: index})
			}
		case now >= tail.resendAt:
			tail.resendAt = now + tail.timeouts.NextBackOff() + calculateAllowance(t.node.GetQueueDelay())
			tail.sendCopies(t)
		}
		isComplete = false
	}
	if isFetched {
		c.missingSince = 0
	} else if c.missingSince == 0 {
		c.missingSince = now
	}
	return isComplete
}

// newRequestTimeouts returns the timeouts of a request's attempts. They grow, because the previous attempt may only be queued.
func newRequestTimeouts(first time.Duration) backoff.ExponentialBackOff {
	return backoff.ExponentialBackOff{InitialInterval: first, MaxInterval: 4 * first, Multiplier: 2}
}

func (c *tailCopier) record(index uint64) *tailRecord {
	if c.records == nil {
		c.records = map[uint64]*tailRecord{}
	}
	if c.records[index] == nil {
		c.records[index] = &tailRecord{targets: map[Member]topology.Node{}, timeouts: newRequestTimeouts(pingInterval)}
	}
	return c.records[index]
}

func (c *tailCopier) isSourceLost(t *takeover) bool {
	return c.missingSince != 0 && t.node.measureSilence(c.missingSince) > ProgressTimeout
}

func (c *tailCopier) receive(message *Message) {
	if message.Type == TypeFetchTailReply {
		c.record(message.Record.Index).record, c.missingSince = message.Record, 0
		return
	}
	tail := c.record(message.Index)
	if target, isTarget := tail.targets[message.Sender]; isTarget && !slices.Contains(tail.holders, target) {
		tail.holders = append(tail.holders, target)
	}
}

// listHolders returns the names of the nodes that hold a copy, in any order and with duplicates.
func (c *tailCopier) listHolders() []string {
	var names []string
	for _, tail := range c.records {
		for _, holder := range tail.holders {
			names = append(names, holder.Name)
		}
	}
	return names
}

// sendCopies sends the record to the nodes that the next generation would have.
func (r *tailRecord) sendCopies(t *takeover) {
	for _, member := range t.placeMembers() {
		target := t.node.config.Self
		if member != t.node.self {
			target = t.node.peersByName[member.Name].Node
		}
		if !slices.Contains(r.holders, target) {
			r.targets[member] = target
			t.node.send(member.Name, &Message{Type: TypeCopy, Key: t.key, Record: r.record})
		}
	}
}

func (r *tailRecord) isOnTwoMachines() bool {
	return slices.ContainsFunc(r.holders, func(holder topology.Node) bool {
		return holder.Machine != r.holders[0].Machine && holder.Name != r.holders[0].Name
	})
}
