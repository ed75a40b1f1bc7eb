package edge

import (
	"math"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/eventloop"
	"vaselka/internal/transport/httpserver"
)

// A stall that spans the end of a hold delays the answer by its length, and stalls come in series. So a worker that has
// stalled holds blocking requests for less time. The hold also sets its scheduler's budget. See journal/deadline-scheduler.md.
const (
	// A hold below minBlockingHold prevents few more late answers, and causes 75% more 503s.
	minBlockingHold = 100 * time.Millisecond
	// Below minSchedulerBudget, every answer would be due at once, and would need a write apart from its part. It is below
	// eventloop.StarvedBudget (journal/starved-edges.md).
	minSchedulerBudget = 280 * time.Millisecond
	// minRecordedStall exceeds the scheduling delays of an idle machine. maxRecordedStall is all that one pause can take
	// from the hold, which then still covers a part that is 100 ms late.
	minRecordedStall = 20 * time.Millisecond
	maxRecordedStall = 100 * time.Millisecond
	// stallSumWindow is the time constant of the decaying sum of stalls.
	stallSumWindow = time.Second
	// stallSumGain is the hold that a worker gives up per unit of that sum beyond one pause and its backlog.
	stallSumGain = 5
	// holdRecoveryRate is the growth per second of the reduction's reciprocal in seconds. The reduction falls from
	// 300 ms to 100 ms in 3.3 s, and to 50 ms in 5 s more.
	holdRecoveryRate = 2
	// One of so many refusals by a starved worker asks its player to leave. If all did, their handshakes would overload the
	// other edges, which often lack CPU time too (journal/starved-edges.md).
	starvedRefusalsPerMove = 32

	starvedMessage = "this edge lacks the CPU time to hold the request"
)

// busyResponse makes a player pause. It then takes five parts in one write, which more than doubles the viewers that fit,
// but delays them by up to a second. starvedResponse also makes it try another edge.
var (
	busyResponse    = frontend.NewRetryLater(frontend.ReasonBusy, starvedMessage)
	starvedResponse = frontend.NewRetryLater(frontend.ReasonOverloaded, starvedMessage)
)

// holdEstimator derives a worker's blocking hold from the lateness of its ticks.
type holdEstimator struct {
	lastTick time.Time
	// recoveryStart is one stallSumWindow after the reduction last grew.
	recoveryStart       time.Time
	stallSum, reduction time.Duration
}

// recordTick returns the stall that preceded the tick, or 0.
func (e *holdEstimator) recordTick(now time.Time) (stall time.Duration) {
	var elapsed time.Duration
	if !e.lastTick.IsZero() {
		elapsed = now.Sub(e.lastTick)
	}
	e.lastTick = now
	e.stallSum = time.Duration(float64(e.stallSum) * math.Exp(-elapsed.Seconds()/stallSumWindow.Seconds()))
	if now.After(e.recoveryStart) {
		e.reduction = time.Duration(float64(e.reduction) / (1 + holdRecoveryRate*elapsed.Seconds()*e.reduction.Seconds()))
	}
	if e.reduction < minRecordedStall {
		e.reduction = 0
	}
	if stall = elapsed - httpserver.TickInterval; stall < minRecordedStall {
		return 0
	}
	recorded := min(stall, maxRecordedStall)
	e.stallSum += recorded
	excess := e.stallSum - maxRecordedStall - minRecordedStall
	if required := min(max(recorded, stallSumGain*excess), eventloop.DefaultBudget-minBlockingHold); required >= e.reduction {
		e.reduction, e.recoveryStart = required, now.Add(stallSumWindow)
	}
	return stall
}

// blockingHold is at most the default budget, which outlasts the takeover from a killed writer and leaves 200 ms of the
// promised 600 ms for a stall.
func (e *holdEstimator) blockingHold() time.Duration { return eventloop.DefaultBudget - e.reduction }

// isStarved reports that the worker stalls repeatedly, so that its viewers are better off at another edge.
func (e *holdEstimator) isStarved() bool { return e.blockingHold() < eventloop.StarvedBudget }

// selectStarvedResponse answers a request that has outlasted a starved worker's hold.
func (s *shard) selectStarvedResponse() *httpserver.Response {
	if s.starvedRefusalCount++; s.starvedRefusalCount%starvedRefusalsPerMove == 0 {
		return starvedResponse
	}
	if s.admission.IsAboveTarget() {
		return busyResponse
	}
	return notReadyResponse
}

func (s *shard) updateHold(now time.Time) {
	previousHold := s.stalls.blockingHold()
	if stall := s.stalls.recordTick(now); stall > 0 {
		s.edge.metrics.stalls.Observe(stall.Seconds())
	}
	if reduction := previousHold - s.stalls.blockingHold(); reduction > 0 && s.stalls.isStarved() {
		for _, list := range s.waitLists {
			list.shortenBlockingHolds(reduction)
		}
	}
	s.worker.SetBudget(max(s.stalls.blockingHold(), minSchedulerBudget))
	s.isStarved.Store(s.stalls.isStarved())
}
