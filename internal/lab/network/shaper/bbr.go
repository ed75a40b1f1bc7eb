package shaper

import (
	"math"
	"slices"
	"time"
)

type bbrMode uint8

const (
	bbrStartup bbrMode = iota
	bbrDrain
	bbrProbeBandwidth
	bbrProbeRTT
)

const (
	bbrStartupGain      = 2.885
	bbrMinWindow        = 4
	bbrFilterRoundCount = 10
	bbrMinRTTLifetime   = 10 * time.Second
	bbrProbeRTTDuration = 200 * time.Millisecond
)

var bbrCycleGains = [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

// bbr is version 1 of BBR (draft-cardwell-iccrg-bbr-congestion-control-00), with the additions that Linux has:
// policer detection and an allowance for aggregated acknowledgements. Rates are in packets per second.
type bbr struct {
	mode                bbrMode
	window, priorWindow int
	pacingRate          float64
	state               recoveryState
	isConservingPackets bool

	roundCount, roundEndTotal int
	startsRound               bool
	// roundRates holds the highest delivery rate of each recent round, and maxRate is their maximum.
	roundRates        [bbrFilterRoundCount]float64
	maxRate           float64
	rateRoundCount    int
	fullRate          float64
	fullRateCount     int
	hasFullRate       bool
	minRTT            time.Duration
	minRTTTime        time.Duration
	probeRTTEndTime   time.Duration
	hasProbedForRound bool
	isRestarting      bool

	cycleIndex  int
	cycleTime   time.Duration
	cycleSeed   uint64
	aggregation aggregationEstimator
	policer     policerDetector
}

func newBBR(now, rtt time.Duration, seed uint64) *bbr {
	return &bbr{
		window: initialWindow, pacingRate: bbrStartupGain * initialWindow / rtt.Seconds(),
		minRTT: rtt, minRTTTime: now, cycleSeed: seed,
	}
}

func (b *bbr) congestionWindow() int      { return b.window }
func (b *bbr) currentPacingRate() float64 { return b.pacingRate }

func (b *bbr) rate() float64 {
	if b.policer.isPoliced {
		return b.policer.rate
	}
	return b.maxRate
}

func (b *bbr) gains() (pacingGain, windowGain float64) {
	switch {
	case b.mode == bbrStartup:
		return bbrStartupGain, bbrStartupGain
	case b.mode == bbrDrain:
		return 1 / bbrStartupGain, bbrStartupGain
	case b.mode == bbrProbeRTT:
		return 1, 1
	case b.policer.isPoliced:
		return 1, 2
	}
	return bbrCycleGains[b.cycleIndex], 2
}

// target returns gain times the bandwidth-delay product, plus the allowance for three offload bursts.
func (b *bbr) target(rate, gain float64) int {
	const minRateForPairs = 1.2e6 / 8 / segmentSize
	target := int(math.Ceil(rate*b.minRTT.Seconds()*gain)) + 3
	if b.pacingRate >= minRateForPairs {
		target += 3*max(2, int(b.pacingRate/1024)) - 3
	}
	if b.mode == bbrProbeBandwidth && b.cycleIndex == 0 {
		target += 2
	}
	return (target + 1) &^ 1
}

func (b *bbr) handleRestart(now, _, _ time.Duration) {
	b.isRestarting = true
	b.aggregation.startEpoch(now)
	switch b.mode {
	case bbrProbeBandwidth:
		b.setPacingRate(1)
	case bbrProbeRTT:
		b.finishProbeRTT(now)
	}
}

func (b *bbr) handleTimeout() {
	b.saveWindow()
	b.state, b.window, b.fullRate = stateLoss, 1, 0
}

func (b *bbr) undoTimeout() {
	b.window, b.fullRateCount, b.policer = max(b.window, b.priorWindow), 0, policerDetector{}
}

func (b *bbr) saveWindow() {
	if b.state == stateOpen && b.mode != bbrProbeRTT {
		b.priorWindow = b.window
	} else {
		b.priorWindow = max(b.priorWindow, b.window)
	}
}

func (b *bbr) handleAcknowledgement(event *acknowledgement) {
	b.updateRate(event)
	b.aggregation.update(event, b.rate(), b.window, b.startsRound)
	b.updateMode(event)
	b.updateMinRTT(event)
	pacingGain, windowGain := b.gains()
	b.setPacingRate(pacingGain)
	if !b.applyRecovery(event) {
		target := b.target(b.rate(), windowGain)
		if b.hasFullRate {
			b.window = min(b.window+event.acknowledgedCount, target+b.aggregation.allowance(b.rate()))
		} else if b.window < target || event.deliveredTotal < initialWindow {
			b.window += event.acknowledgedCount
		}
		b.window = max(b.window, bbrMinWindow)
	}
	if b.mode == bbrProbeRTT {
		b.window = min(b.window, bbrMinWindow)
	}
}

func (b *bbr) setPacingRate(gain float64) {
	if rate := 0.99 * gain * b.rate(); b.hasFullRate || rate > b.pacingRate {
		b.pacingRate = rate
	}
}

func (b *bbr) updateRate(event *acknowledgement) {
	if b.startsRound = event.priorDeliveredTotal >= b.roundEndTotal; b.startsRound {
		b.roundEndTotal, b.isConservingPackets = event.deliveredTotal, false
		b.roundCount++
	}
	b.policer.update(event, b.startsRound, b.mode == bbrProbeBandwidth)
	if event.isApplicationLimited && event.deliveryRate < b.maxRate {
		return
	}
	if b.rateRoundCount != b.roundCount {
		for round := max(b.rateRoundCount, b.roundCount-bbrFilterRoundCount) + 1; round <= b.roundCount; round++ {
			b.roundRates[round%bbrFilterRoundCount] = 0
		}
		b.rateRoundCount, b.maxRate = b.roundCount, slices.Max(b.roundRates[:])
	}
	roundRate := &b.roundRates[b.roundCount%bbrFilterRoundCount]
	*roundRate, b.maxRate = max(*roundRate, event.deliveryRate), max(b.maxRate, event.deliveryRate)
}

func (b *bbr) updateMode(event *acknowledgement) {
	if b.mode == bbrProbeBandwidth && b.isCyclePhaseOver(event) {
		b.cycleIndex, b.cycleTime = (b.cycleIndex+1)%len(bbrCycleGains), event.now
	}
	if !b.hasFullRate && b.startsRound && !event.isApplicationLimited {
		if b.maxRate >= 1.25*b.fullRate {
			b.fullRate, b.fullRateCount = b.maxRate, 0
		} else {
			b.fullRateCount++
			b.hasFullRate = b.fullRateCount >= 3
		}
	}
	if b.mode == bbrStartup && b.hasFullRate {
		b.mode = bbrDrain
	}
	if b.mode == bbrDrain && event.inFlight <= b.target(b.maxRate, 1) {
		b.enterProbeBandwidth(event.now)
	}
}

func (b *bbr) isCyclePhaseOver(event *acknowledgement) bool {
	hasLasted := event.now-b.cycleTime > b.minRTT
	switch gain, _ := b.gains(); {
	case gain > 1:
		return hasLasted && (event.lostCount > 0 || event.priorInFlight >= b.target(b.maxRate, gain))
	case gain < 1:
		return hasLasted || event.priorInFlight <= b.target(b.maxRate, 1)
	}
	return hasLasted
}

// enterProbeBandwidth starts at a random phase other than the draining one.
func (b *bbr) enterProbeBandwidth(now time.Duration) {
	const phaseCount = uint64(len(bbrCycleGains))
	b.mode, b.cycleTime = bbrProbeBandwidth, now
	b.cycleIndex = int((2 + (b.cycleSeed+uint64(b.roundCount))%(phaseCount-1)) % phaseCount)
}

func (b *bbr) updateMinRTT(event *acknowledgement) {
	hasExpired := event.now > b.minRTTTime+bbrMinRTTLifetime
	if event.rtt < b.minRTT || hasExpired {
		b.minRTT, b.minRTTTime = event.rtt, event.now
	}
	if hasExpired && !b.isRestarting && b.mode != bbrProbeRTT {
		b.saveWindow()
		b.mode, b.probeRTTEndTime = bbrProbeRTT, Never
	}
	b.isRestarting = false
	if b.mode != bbrProbeRTT {
		return
	}
	event.startsApplicationLimit = true
	if b.probeRTTEndTime == Never && event.inFlight <= bbrMinWindow {
		b.probeRTTEndTime, b.roundEndTotal, b.hasProbedForRound = event.now+bbrProbeRTTDuration, event.deliveredTotal, false
	} else if b.hasProbedForRound = b.hasProbedForRound || b.startsRound; b.hasProbedForRound {
		b.finishProbeRTT(event.now)
	}
}

func (b *bbr) finishProbeRTT(now time.Duration) {
	if now < b.probeRTTEndTime {
		return
	}
	b.mode, b.minRTTTime, b.window = bbrStartup, now, max(b.window, b.priorWindow)
	if b.hasFullRate {
		b.enterProbeBandwidth(now)
	}
}

// applyRecovery reports whether packet conservation has set the window: in the first round of a recovery, one
// packet is sent for each that is delivered.
func (b *bbr) applyRecovery(event *acknowledgement) bool {
	switch {
	case event.state == stateRecovery && b.state != stateRecovery:
		b.saveWindow()
		b.isConservingPackets, b.roundEndTotal = true, event.deliveredTotal
		b.window = event.inFlight + event.acknowledgedCount
	case event.state == stateOpen && b.state != stateOpen:
		b.isConservingPackets, b.window = false, max(b.window, b.priorWindow)
	default:
		b.window = max(1, b.window-event.lostCount)
	}
	b.state = event.state
	if b.isConservingPackets {
		b.window = max(b.window, event.inFlight+event.acknowledgedCount)
	}
	return b.isConservingPackets
}
