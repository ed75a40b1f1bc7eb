package report

// Period summarizes the audience in some seconds of a run, with the weights of the report's own Metrics.
type Period struct {
	// ViewerCount is the mean number of scheduled viewers.
	ViewerCount int `json:"viewer_count"`
	// DealReach belongs to the frames that were captured in these seconds, and is nil if none counted.
	DealReach            *float64 `json:"deal_reach"`
	WorstSecondDealReach float64  `json:"worst_second_deal_reach"`
	MeanBitrateKbps      float64  `json:"mean_bitrate_kbps"`
}

// SummarizePeriod takes the indexes of the seconds.
func (r *Report) SummarizePeriod(indexes []int) Period {
	var sum Second
	var selected []Second
	viewerSeconds := 0.0
	for _, index := range indexes {
		if index < len(r.weightedSeconds) {
			sum.add(&r.weightedSeconds[index], 1)
			selected = append(selected, r.weightedSeconds[index])
			viewerSeconds += r.allSeconds[index].ScheduledTime
		}
	}
	period := Period{
		ViewerCount: int(divide(viewerSeconds, float64(len(indexes))) + 0.5), MeanBitrateKbps: divide(sum.BitrateSum, sum.ScheduledTime),
	}
	if sum.AnnouncementTime > 0 {
		period.DealReach = new(sum.ReachedTime / sum.AnnouncementTime)
		_, period.WorstSecondDealReach = findWorstSecond(selected)
	}
	return period
}
