package archiver

import (
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
)

// NewCounterSelector returns the archive.ReplayCollector.ListCounters of an archiver, which collects the channels of which it is the janitor.
func (a *Archiver) NewCounterSelector(listReports func() []*status.Report) func() []status.ReplayCounter {
	var assignments assigner
	return func() (counters []status.ReplayCounter) {
		assignments.setNodes(a.Self, a.Directory.ListNodes(topology.RoleArchiver))
		isAssigned := map[uint64]bool{}
		for _, report := range listReports() {
			for _, counter := range report.ReplayCounters {
				if _, isKnown := isAssigned[counter.ChannelID]; !isKnown {
					isAssigned[counter.ChannelID] = assignments.isJanitor(counter.ChannelID)
				}
				if isAssigned[counter.ChannelID] {
					counters = append(counters, counter)
				}
			}
		}
		return counters
	}
}
