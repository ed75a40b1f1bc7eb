package simulate

import (
	"math/rand/v2"
	"time"

	"vaselka/internal/lab/experiment/scenario"
)

// keyframeDelayFactor scales the edge's delay for the first part of a segment, which has twice the bytes to write.
const keyframeDelayFactor = 2

// jitter draws the delays that busy machines add for one viewer.
type jitter struct {
	scenario.Jitter
	seed   uint64
	source rand.PCG
	random *rand.Rand
	// lastReadTime keeps the requests in order.
	lastReadTime time.Duration
}

func newJitter(settings scenario.Jitter, seed uint64) *jitter {
	j := &jitter{Jitter: settings, seed: seed}
	j.random = rand.New(&j.source)
	return j
}

// partDelays returns how late the edge sends a part and its playlist, and how late the client reads them. They
// are a function of partIndex, so all requests for the part agree.
func (j *jitter) partDelays(partIndex int) (edgeDelay, clientDelay time.Duration) {
	if j.Jitter == (scenario.Jitter{}) {
		return 0, 0
	}
	j.source.Seed(j.seed, uint64(partIndex))
	j.source.Uint64() // The first output is correlated with that of a neighbouring seed.
	edgeDelay = time.Duration(j.random.ExpFloat64() * float64(j.Edge))
	if partIndex%segmentPartCount == 0 {
		edgeDelay *= keyframeDelayFactor
	}
	return edgeDelay, time.Duration(j.random.Float64() * float64(j.Client))
}

// drawReadTime returns when the edge reads a request that arrives at now. It waits half as long as a part on average.
func (j *jitter) drawReadTime(now time.Duration) time.Duration {
	if j.Edge == 0 {
		return now
	}
	j.source.Seed(^j.seed, uint64(now))
	j.source.Uint64()
	j.lastReadTime = max(j.lastReadTime, now+time.Duration(j.random.ExpFloat64()*float64(j.Edge)/2))
	return j.lastReadTime
}
