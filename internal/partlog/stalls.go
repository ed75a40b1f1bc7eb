package partlog

import (
	"slices"
	"time"
)

// The host of a virtual machine stops it at random times, whatever its load. Shedding work does not end such stalls, and a takeover
// costs more than waiting for one. A node therefore predicts its longest stall from the recent ones, and others wait for that long.
// See journal/steal.md.

const (
	// The history has one entry for each stallPeriod.
	stallPeriod, stallPeriodCount = 500 * time.Millisecond, 32
	// recurringStallCount periods with a stall show that more will follow. Up to three may be separate faults.
	recurringStallCount = 4
	// maxStallRatio bounds the prediction by the shortest of those stalls, so that one fault among short stalls does not count.
	maxStallRatio = 4
	// stallDelayDivisor converts a stall to the queue delay whose timeouts outlast it.
	stallDelayDivisor = 6
	// maxStallFreeDuration without a stall ends the prediction.
	maxStallFreeDuration = 5 * time.Second
	// minSlowShare of the last slowPeriodCount periods in stalls makes a node slow.
	minSlowShare, slowPeriodCount = 0.3, 12
)

// stallHistory records when the process did not run.
type stallHistory struct {
	// periods is newest first, and periodStartAt is the start of the newest.
	periods       [stallPeriodCount]stallSummary
	periodStartAt time.Duration
	// expected is the longest stall that is likely to follow, or 0.
	expected time.Duration
	isSlow   bool
}

// stallSummary describes the stalls that ended in one period.
type stallSummary struct {
	longest, sum time.Duration
}

// record takes the lateness of a timer.
func (h *stallHistory) record(timerDelay, now time.Duration) {
	elapsedCount, isStall := int((now-h.periodStartAt)/stallPeriod), timerDelay >= TickInterval
	if elapsedCount == 0 && !isStall {
		return
	}
	shift := min(elapsedCount, stallPeriodCount)
	copy(h.periods[shift:], h.periods[:])
	clear(h.periods[:shift])
	h.periodStartAt += time.Duration(elapsedCount) * stallPeriod
	if isStall {
		h.periods[0] = stallSummary{max(h.periods[0].longest, timerDelay), h.periods[0].sum + timerDelay}
	}
	h.updatePrediction()
}

func (h *stallHistory) updatePrediction() {
	var durations [stallPeriodCount]time.Duration
	newestIndex, oldestIndex := stallPeriodCount, 0
	for index, period := range h.periods {
		if durations[index] = period.longest; period.longest > 0 {
			newestIndex, oldestIndex = min(newestIndex, index), index
		}
	}
	slices.Sort(durations[:])
	h.expected = min(durations[stallPeriodCount-1], maxStallRatio*durations[stallPeriodCount-recurringStallCount])
	// A burst must not slow a failover for longer than it has lasted.
	if newestIndex > min(oldestIndex-newestIndex, int(maxStallFreeDuration/stallPeriod)) {
		h.expected = 0
	}
	var stalledDuration time.Duration
	for _, period := range h.periods[:slowPeriodCount] {
		stalledDuration += min(period.sum, h.expected)
	}
	h.isSlow = h.expected >= delayLimit && stalledDuration.Seconds() >= minSlowShare*(slowPeriodCount*stallPeriod).Seconds()
}

// calculateDelay returns 0 for stalls for which the timeouts have room.
func (h *stallHistory) calculateDelay() time.Duration {
	if delay := (h.expected / stallDelayDivisor).Truncate(time.Millisecond); delay > busyDelay {
		return delay
	}
	return 0
}
