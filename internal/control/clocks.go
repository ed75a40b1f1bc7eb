package control

import (
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
)

// No single wall clock decides when a restriction ends. See journal/bugs/security-601-one-clock-lifts-revocations.md.

// listReportedTimes returns the wall clocks of the nodes that report one, in ascending order. A report is up to a few seconds old.
func (a *API) listReportedTimes() (times []time.Time) {
	for _, report := range a.listReports(topology.ListRoles()...) {
		if !report.WallTime.IsZero() {
			times = append(times, report.WallTime)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

// GetEarliestTime returns a time that all wall clocks have reached, or the zero time unless at least two nodes report one.
func (a *API) GetEarliestTime() time.Time {
	times := a.listReportedTimes()
	if len(times) < 2 {
		return time.Time{}
	}
	return slices.MinFunc([]time.Time{times[0], time.Now()}, time.Time.Compare)
}

// GetRestrictionTime returns this node's time, or the median of the reported ones if that is later.
func (a *API) GetRestrictionTime() time.Time {
	now, times := time.Now(), a.listReportedTimes()
	if len(times) > 0 && times[len(times)/2].After(now) {
		now = times[len(times)/2]
	}
	return now.UTC()
}
