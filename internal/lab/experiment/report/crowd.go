package report

import "slices"

// settlingSeconds is how long a crowd may take to adapt to a change.
const settlingSeconds = 10

// CrowdMetrics describes viewers on a shared link, over the seconds that are at least 10 s after a change.
type CrowdMetrics struct {
	SecondCount int `json:"second_count"`
	// PeakStalledShare is the largest share of viewers that were stalled at one instant.
	PeakStalledShare float64 `json:"peak_stalled_share"`
	// PeakStepUpShare is the largest share of viewers that stepped up within one second.
	PeakStepUpShare            float64 `json:"peak_step_up_share"`
	SwitchesPerViewerPerMinute float64 `json:"switches_per_viewer_per_minute"`
	// JainIndex is the mean of each second's fairness index over the viewers' bitrates.
	JainIndex       float64 `json:"jain_index"`
	DealReach       float64 `json:"deal_reach"`
	MeanBitrateKbps float64 `json:"mean_bitrate_kbps"`
}

// LinkReport describes one shared link, over the same seconds as its CrowdMetrics.
type LinkReport struct {
	Name string `json:"name"`
	CrowdMetrics
	// Utilization is carried bytes over capacity, and DropRatio dropped over offered bytes. Both include headers
	// and cross traffic.
	Utilization float64                 `json:"utilization"`
	DropRatio   float64                 `json:"drop_ratio"`
	Algorithms  map[string]CrowdMetrics `json:"algorithms"`
}

func buildLinkReport(link Link, groups []*Group) LinkReport {
	seconds := sumGroups(groups, nil).Seconds
	var indexes []int
	var capacityBytes, carriedBytes, droppedBytes float64
	for index := range min(len(seconds), len(link.Seconds)) {
		if seconds[index].ScheduledTime > 0 && link.isSettled(float64(index)) {
			indexes = append(indexes, index)
			capacityBytes += link.Seconds[index].CapacityBytes
			carriedBytes += link.Seconds[index].CarriedBytes
			droppedBytes += link.Seconds[index].DroppedBytes
		}
	}
	report := LinkReport{
		Name: link.Name, CrowdMetrics: computeCrowdMetrics(seconds, indexes), Algorithms: map[string]CrowdMetrics{},
		Utilization: divide(carriedBytes, capacityBytes), DropRatio: divide(droppedBytes, carriedBytes+droppedBytes),
	}
	for name, algorithmGroups := range partitionGroups(groups, getAlgorithm) {
		report.Algorithms[name] = computeCrowdMetrics(sumGroups(algorithmGroups, nil).Seconds, indexes)
	}
	return report
}

// isSettled reports whether no change falls in the second from startTime, or in the settlingSeconds before it.
func (l *Link) isSettled(startTime float64) bool {
	return !slices.ContainsFunc(l.ChangeTimes, func(changeTime float64) bool {
		return changeTime > startTime-settlingSeconds && changeTime < startTime+1
	})
}

func computeCrowdMetrics(seconds []Second, indexes []int) CrowdMetrics {
	var metrics CrowdMetrics
	var sum Second
	for _, index := range indexes {
		if index >= len(seconds) || seconds[index].ScheduledTime == 0 {
			continue
		}
		second := &seconds[index]
		sum.add(second, 1)
		metrics.SecondCount++
		metrics.PeakStalledShare = max(metrics.PeakStalledShare, second.peakStalledShare())
		metrics.PeakStepUpShare = max(metrics.PeakStepUpShare, second.StepUpCount/second.ScheduledTime)
		metrics.JainIndex += divide(second.BitrateSum*second.BitrateSum, second.ScheduledTime*second.BitrateSquareSum)
	}
	metrics.JainIndex = divide(metrics.JainIndex, float64(metrics.SecondCount))
	metrics.SwitchesPerViewerPerMinute = divide(60*sum.SwitchCount, sum.ScheduledTime)
	metrics.DealReach = divide(sum.ReachedTime, sum.AnnouncementTime)
	metrics.MeanBitrateKbps = divide(sum.BitrateSum, sum.ScheduledTime)
	return metrics
}

func (s *Second) peakStalledShare() float64 {
	return min(1, divide(slices.Max(s.StalledCounts[:]), s.ScheduledTime))
}
