package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"vaselka/internal/lab/report"
)

// Window is the whole seconds [Start, End) of a run, such as those of a fault.
type Window struct {
	Start, End time.Duration
}

// ParseWindow parses a text such as "60s-70s".
func ParseWindow(text string) (Window, error) {
	startText, endText, _ := strings.Cut(text, "-")
	start, startErr := time.ParseDuration(startText)
	end, endErr := time.ParseDuration(endText)
	if startErr != nil || endErr != nil || start >= end || start%time.Second != 0 || end%time.Second != 0 {
		return Window{}, fmt.Errorf("window is %q, expected two ascending times in whole seconds, such as 60s-70s", text)
	}
	return Window{start, end}, nil
}

func (w Window) contains(instant time.Duration) bool { return instant >= w.Start && instant < w.End }

// WindowDelay is the delivery delay of the parts that were ingested in a window.
type WindowDelay struct {
	Window string `json:"window"`
	Delay
}

// SplitDeliveryDelay reports the delivery delay in each window, and outside all of them.
func (r *Report) SplitDeliveryDelay(windows []Window) {
	if len(windows) == 0 {
		return
	}
	for _, window := range windows {
		name := fmt.Sprintf("%.0fs-%.0fs", window.Start.Seconds(), window.End.Seconds())
		r.Windows = append(r.Windows, WindowDelay{name, r.summarizeDeliveryDelays(window.contains)})
	}
	r.Windows = append(r.Windows, WindowDelay{"other", r.summarizeDeliveryDelays(func(instant time.Duration) bool {
		return !slices.ContainsFunc(windows, func(window Window) bool { return window.contains(instant) })
	})})
}

func (r *Report) summarizeDeliveryDelays(isSelected func(ingestTime time.Duration) bool) Delay {
	selected := report.Histogram{}
	for secondIndex, delays := range r.deliveryDelays {
		if isSelected(time.Duration(secondIndex) * time.Second) {
			selected.Merge(delays, 1)
		}
	}
	return summarizeDelays(selected)
}
