package edge

import (
	"math"
	"time"
)

const (
	// stallDecay is applied at each tick, and halves the remembered stall in about 7 s.
	stallDecay = 0.999
	// harmlessStall fits four times into the margin of maxBlockingHold.
	harmlessStall = 50 * time.Millisecond
	// maxRememberedStall keeps one long pause from shortening the hold for minutes.
	maxRememberedStall = 200 * time.Millisecond
	// stallSumWindow is the time constant with which stallSum decays.
	stallSumWindow = time.Second
	// maxIsolatedStallSum is the stallSum above which a worker is starved. A stall adds at most maxSummedStall, so one
	// pause and the stall that its backlog causes do not reach it, but three stalls of 60 ms in half a second do.
	maxIsolatedStallSum = 130 * time.Millisecond
	maxSummedStall      = 75 * time.Millisecond
	// starvationGain is the hold that a worker gives up per unit of stallSum above maxIsolatedStallSum.
	starvationGain = 5
	// starvationRecovery is the hold that a starved worker regains at each tick: 200 ms in 4 s of running.
	starvationRecovery = 500 * time.Microsecond
)

// stallHistory derives a worker's blocking hold from the lateness of its ticks. A stall that spans a deadline delays
// the answer by its length, and stalls come in series, from a growing heap or a busy machine.
type stallHistory struct {
	// longestStall is a decaying maximum, and stallSum a decaying sum.
	longestStall, stallSum time.Duration
	// starvation is the amount by which the hold is below minBlockingHold.
	starvation time.Duration
}

// record is called at each tick. elapsed is the time since the previous tick, and stall the part of it that was late.
func (h *stallHistory) record(elapsed, stall time.Duration) {
	stall = min(stall, maxRememberedStall)
	h.longestStall = max(stall, time.Duration(stallDecay*float64(h.longestStall)))
	h.stallSum = time.Duration(float64(h.stallSum) * math.Exp(-elapsed.Seconds()/stallSumWindow.Seconds()))
	if stall >= minRecordedStall {
		h.stallSum += min(stall, maxSummedStall)
	}
	h.starvation = max(h.starvation-starvationRecovery, starvationGain*(h.stallSum-maxIsolatedStallSum), 0)
	h.starvation = min(h.starvation, minBlockingHold-minStarvedHold)
}

func (h *stallHistory) isStarved() bool { return h.starvation > 0 }

// blockingHold leaves room for a stall twice as long as the recent ones. A starved worker leaves more, because it
// may stall again before it has written the answers that became due during a stall.
func (h *stallHistory) blockingHold() time.Duration {
	if h.isStarved() {
		return minBlockingHold - h.starvation
	}
	return max(maxBlockingHold-2*max(h.longestStall-harmlessStall, 0), minBlockingHold)
}
