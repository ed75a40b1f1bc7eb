package tune

import (
	"maps"
	"math"
	"slices"

	"vaselka/internal/lab/experiment/report"
)

// Scores are in units of deal reach.
const (
	// shortfallPenalty makes 1% of capacity under the bitrate floor cost half a point of deal reach, which is more
	// than any algorithm gains from it.
	shortfallPenalty = 0.5
	// crowdPenalty is the cost of missing one crowd goal on every link by one unit of scoreCrowd.
	crowdPenalty = 0.004
)

// The losses that a search may cause on a stress set.
const (
	maxReachLoss   = 0.003
	maxBitrateLoss = 0.05
)

// The goals for a crowd, with a margin for the noise of a small one.
const (
	maxStalledShare      = 0.02
	maxStepUpShare       = 0.1
	maxSwitchesPerMinute = 1.7
	minUtilization       = 0.78
	minJainIndex         = 0.87
)

func scoreReplay(metrics report.Metrics, minBitrateShare float64) float64 {
	return metrics.DealReach - shortfallPenalty*max(0, minBitrateShare-metrics.MeanBitrateKbps/metrics.CappedCapacityKbps)
}

// scoreRegressions is negative if a set is worse than in defaultSets by more than the allowed losses, and 0 otherwise.
func scoreRegressions(sets, defaultSets map[string]report.Metrics) (score float64) {
	for _, name := range slices.Sorted(maps.Keys(sets)) {
		reachLoss := defaultSets[name].DealReach - sets[name].DealReach
		bitrateLoss := 1 - sets[name].MeanBitrateKbps/max(1, defaultSets[name].MeanBitrateKbps)
		score -= max(0, reachLoss-maxReachLoss) + shortfallPenalty*max(0, bitrateLoss-maxBitrateLoss)
	}
	return score
}

// scoreCrowd is 0 if every link meets every goal, and negative otherwise.
func scoreCrowd(links []report.LinkReport) float64 {
	miss := 0.0
	for _, link := range links {
		miss += 10 * max(0, link.PeakStalledShare-maxStalledShare)
		miss += math.Log(max(1, link.PeakStepUpShare/maxStepUpShare)) / 2
		miss += math.Log(max(1, link.SwitchesPerViewerPerMinute/maxSwitchesPerMinute))
		miss += 10 * max(0, minUtilization-link.Utilization)
		miss += 10 * max(0, minJainIndex-link.JainIndex)
	}
	return -crowdPenalty * miss / float64(max(1, len(links)))
}
