package simulate

import "time"

// PrefixCeiling is an experiment: edges give the viewers of one client prefix a common bitrate ceiling, from the
// queueing delay that TCP_INFO would show. Each shared link is one prefix.
type PrefixCeiling struct {
	// IsPerChannel gives each channel its own edge, which sees only its own viewers of the prefix.
	IsPerChannel bool
	// The level, in rungs, rises by IncreaseRate per second on idle sockets, and is steady when their least queueing
	// delay is TargetDelay, or TargetLossShare of their samples follow a retransmission.
	TargetDelay                   time.Duration
	IncreaseRate, TargetLossShare float64
}

type prefixController struct {
	PrefixCeiling
	level                  float64
	updateTime, minDelay   time.Duration
	sampleCount, lossCount int
}

// selectCeiling records one socket's queueing delay. offset is the viewer's, and uniform in [0, 1).
func (c *prefixController) selectCeiling(now, delay time.Duration, hasLoss bool, offset float64, previousRung int, rungs []rung) int {
	const maxStep, hysteresis = 0.3, 0.15
	if c.sampleCount++; c.sampleCount == 1 || delay < c.minDelay {
		c.minDelay = delay
	}
	if hasLoss {
		c.lossCount++
	}
	if now-c.updateTime >= time.Second {
		// The least delay is 0 unless all viewers share a bottleneck, so a carrier's address is not throttled.
		congestion := max(float64(c.minDelay)/float64(c.TargetDelay), float64(c.lossCount)/float64(c.sampleCount)/c.TargetLossShare)
		c.level = min(max(c.level+max(c.IncreaseRate*(1-congestion), -maxStep), 0), float64(len(rungs)-1))
		c.updateTime, c.sampleCount, c.lossCount = now, 0, 0
	}
	return min(max(previousRung, int(c.level+offset)), int(c.level+offset+hysteresis), len(rungs)-1)
}
