package archiver

import (
	"slices"
	"time"

	"vaselka/internal/archive"
)

// A local store dates its objects by the archiver's own wall clock. The time since the boot is then the second witness of a recording's
// age. See journal/bugs/loss-601-deletion-without-evidence.md.

const (
	// bootSettlingDuration is the uptime after which the time between two boots counts as elapsed. Until then, the clock may be corrected.
	bootSettlingDuration = time.Hour
	maxClockStepCount    = 32
)

// ClockReading has a machine's clocks at one moment. Uptime includes suspensions, and WallTime has no monotonic part.
type ClockReading struct {
	BootID   string        `json:"boot_id"`
	Uptime   time.Duration `json:"uptime"`
	WallTime time.Time     `json:"wall_time"`
}

// clockStep is a change of the wall clock by Size, beyond the elapsed time. Dates from before it are not after LastDateBefore, and
// later ones are not before FirstDateAfter.
type clockStep struct {
	Size           time.Duration `json:"size"`
	LastDateBefore time.Time     `json:"last_date_before"`
	FirstDateAfter time.Time     `json:"first_date_after"`
	// IsDowntime reports that Size precedes the present boot, and has probably elapsed.
	IsDowntime bool `json:"downtime,omitempty"`
}

// clockHistory has no I/O and no clock.
type clockHistory struct {
	Last ClockReading `json:"last"`
	// BootDate is WallTime less Uptime, as of the newest step.
	BootDate time.Time   `json:"boot_date"`
	Steps    []clockStep `json:"steps"`
}

// addReading reports whether it has found a step.
func (h *clockHistory) addReading(reading ClockReading) (hasStep bool) {
	previous, bootDate := h.Last, reading.WallTime.Add(-reading.Uptime)
	step := clockStep{Size: bootDate.Sub(h.BootDate), LastDateBefore: h.BootDate.Add(reading.Uptime), FirstDateAfter: bootDate.Add(previous.Uptime)}
	if h.Last = reading; reading.BootID != previous.BootID {
		h.settleDowntime()
		h.BootDate, step = bootDate, clockStep{Size: bootDate.Sub(previous.WallTime), LastDateBefore: previous.WallTime, FirstDateAfter: bootDate}
		if step.IsDowntime = step.Size > 0; step.IsDowntime {
			step.LastDateBefore = bootDate // Another process may have run for longer.
		}
	}
	if hasStep = previous.BootID != "" && step.Size.Abs() >= archive.MaxClockError; hasStep {
		h.BootDate, h.Steps = bootDate, append(h.Steps, step)
	}
	if reading.Uptime >= bootSettlingDuration {
		h.settleDowntime()
	}
	if len(h.Steps) > maxClockStepCount { // The merged step gives no date a smaller lead.
		first, second := h.Steps[0], &h.Steps[1]
		if second.Size += max(first.Size, 0); first.LastDateBefore.After(second.LastDateBefore) {
			second.LastDateBefore = first.LastDateBefore
		}
		h.Steps = h.Steps[1:]
	}
	return hasStep
}

// settleDowntime keeps only the part of the downtime that later steps have taken back.
func (h *clockHistory) settleDowntime() {
	if index := slices.IndexFunc(h.Steps, func(step clockStep) bool { return step.IsDowntime }); index >= 0 {
		var laterSize time.Duration
		for _, later := range h.Steps[index+1:] {
			laterSize += later.Size
		}
		step := &h.Steps[index]
		if step.Size, step.IsDowntime = min(step.Size, -laterSize), false; step.Size <= 0 {
			h.Steps = slices.Delete(h.Steps, index, index+1)
		} else {
			step.LastDateBefore = step.LastDateBefore.Add(-step.Size)
		}
	}
}

// measureLead returns the most by which the wall clock can overstate the time since it showed date.
func (h *clockHistory) measureLead(date time.Time) (lead time.Duration) {
	var totalSize time.Duration
	for index, step := range slices.Backward(h.Steps) {
		totalSize += step.Size
		if date.Sub(step.LastDateBefore) < archive.MaxClockError && (index == 0 || h.Steps[index-1].FirstDateAfter.Sub(date) < archive.MaxClockError) {
			lead = max(lead, totalSize)
		}
	}
	return lead
}
