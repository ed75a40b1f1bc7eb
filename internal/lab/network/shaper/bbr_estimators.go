package shaper

import (
	"math"
	"time"
)

// aggregationEstimator tracks how many packets are acknowledged ahead of the estimated rate.
type aggregationEstimator struct {
	epochTime  time.Duration
	epochCount int
	// maxExcess holds the maxima of the last two periods of five rounds.
	maxExcess               [2]int
	periodIndex, roundCount int
}

func (e *aggregationEstimator) startEpoch(now time.Duration) { e.epochTime, e.epochCount = now, 0 }

func (e *aggregationEstimator) update(event *acknowledgement, rate float64, window int, startsRound bool) {
	const periodRoundCount = 5
	if startsRound {
		if e.roundCount++; e.roundCount == periodRoundCount {
			e.roundCount, e.periodIndex = 0, 1-e.periodIndex
			e.maxExcess[e.periodIndex] = 0
		}
	}
	expectedCount := int(rate * float64(event.now-e.epochTime) / float64(time.Second))
	if e.epochCount <= expectedCount {
		e.startEpoch(event.now)
		expectedCount = 0
	}
	e.epochCount += event.acknowledgedCount
	e.maxExcess[e.periodIndex] = max(e.maxExcess[e.periodIndex], min(e.epochCount-expectedCount, window))
}

// allowance returns the addition to the window, which is at most 100 ms of the rate.
func (e *aggregationEstimator) allowance(rate float64) int {
	return min(max(e.maxExcess[0], e.maxExcess[1]), int(rate/10))
}

// policerDetector concludes that a token bucket limits the flow when two successive intervals have heavy loss and
// a similar delivery rate. BBR then holds that rate for 48 rounds. Sustained radio loss triggers it too.
type policerDetector struct {
	isSampling, isPoliced               bool
	rate                                float64
	roundCount                          int
	startTime                           time.Duration
	startDeliveredTotal, startLostTotal int
}

func (d *policerDetector) startInterval(event *acknowledgement) {
	d.isSampling, d.roundCount, d.startTime = true, 0, event.now
	d.startDeliveredTotal, d.startLostTotal = event.deliveredTotal, event.lostTotal
}

func (d *policerDetector) update(event *acknowledgement, startsRound, isProbingBandwidth bool) {
	const minRoundCount, maxRoundCount, policedRoundCount = 4, 16, 48
	if !d.isSampling {
		if event.lostCount == 0 {
			return
		}
		d.startInterval(event)
	}
	if startsRound && (!d.isPoliced || isProbingBandwidth) {
		d.roundCount++
	}
	switch {
	case d.isPoliced:
		if d.roundCount >= policedRoundCount {
			*d = policerDetector{}
		}
	case event.isApplicationLimited || d.roundCount > maxRoundCount:
		*d = policerDetector{}
	case d.roundCount >= minRoundCount && event.lostCount > 0:
		d.finishInterval(event)
	}
}

func (d *policerDetector) finishInterval(event *acknowledgement) {
	const minLossRatio, maxRateDifference = 0.195, 0.125
	deliveredCount := float64(event.deliveredTotal - d.startDeliveredTotal)
	if float64(event.lostTotal-d.startLostTotal) < minLossRatio*deliveredCount || event.now == d.startTime {
		return
	}
	rate := deliveredCount / (event.now - d.startTime).Seconds()
	if d.isPoliced = math.Abs(rate-d.rate) <= maxRateDifference*d.rate; d.isPoliced {
		rate = (rate + d.rate) / 2
	}
	d.rate = rate
	d.startInterval(event)
}
