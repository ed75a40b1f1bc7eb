//go:build linux

package edgebench

import (
	"context"
	"math"
)

const (
	// searchResolution is the ratio of a failed to a passed viewer count at which a search ends.
	searchResolution = 1.06
	maxTrialCount    = 9
	// maxSocketCount leaves room under a limit of 20,000 open files.
	maxSocketCount       = 19_500
	firstViewersPerCore  = 500
	minSearchViewerCount = 20
)

// Capacity is the result of one search.
type Capacity struct {
	Case
	// ViewersPerCore is from the largest trial that passed, which is Best. Both are zero if none passed.
	ViewersPerCore float64  `json:"viewers_per_core"`
	Best           *Outcome `json:"best"`
	// IsLowerBound reports that no valid trial above Best failed.
	IsLowerBound bool       `json:"lower_bound"`
	Trials       []*Outcome `json:"trials"`
}

// Compare searches for the capacity of each case in turn, roundCount times. The result is in order of time.
func (t *Testbed) Compare(ctx context.Context, cases []Case, roundCount int) ([]*Capacity, error) {
	var capacities []*Capacity
	for range roundCount {
		for _, searched := range cases {
			firstViewerCount := firstViewersPerCore * len(t.cores.server)
			if len(capacities) >= len(cases) && capacities[len(capacities)-len(cases)].Best != nil {
				firstViewerCount = capacities[len(capacities)-len(cases)].Best.ViewerCount
			}
			capacity, err := searchCapacity(searched, firstViewerCount, func(trial Trial) (*Outcome, error) {
				return t.RunTrial(ctx, trial)
			})
			if err != nil {
				return capacities, err
			}
			capacity.ViewersPerCore /= float64(len(t.cores.server))
			capacities = append(capacities, capacity)
		}
	}
	return capacities, nil
}

// searchCapacity brackets the largest viewer count that passes, and then bisects. The delay is mostly the time to
// write one part to every viewer, so it is nearly proportional to their number, which gives the size of a step.
func searchCapacity(searched Case, viewerCount int, runTrial func(Trial) (*Outcome, error)) (*Capacity, error) {
	limit := maxSocketCount
	if !searched.Protocol.UsesHTTP2() && searched.Style == StyleHinted {
		limit /= 2
	}
	capacity := &Capacity{Case: searched}
	var smallestFailure *Outcome
	for len(capacity.Trials) < maxTrialCount && viewerCount >= minSearchViewerCount {
		outcome, err := runTrial(Trial{Case: searched, ViewerCount: min(viewerCount, limit)})
		if err != nil {
			return nil, err
		}
		capacity.Trials = append(capacity.Trials, outcome)
		step := convertToMilliseconds(delayLimit) / outcome.DelayP99Milliseconds
		if outcome.HasPassed() {
			capacity.Best, capacity.ViewersPerCore = outcome, float64(outcome.ViewerCount)
			step = min(max(step, searchResolution), 4)
		} else {
			smallestFailure = outcome
			step = min(max(step, 0.6), 1/searchResolution)
		}
		viewerCount = int(float64(outcome.ViewerCount) * step)
		if capacity.Best != nil && smallestFailure != nil {
			low, high := float64(capacity.Best.ViewerCount), float64(smallestFailure.ViewerCount)
			if high <= low*searchResolution+1 {
				break
			}
			viewerCount = int(math.Sqrt(low * high))
		} else if capacity.Best != nil && capacity.Best.ViewerCount == limit {
			break
		}
	}
	capacity.IsLowerBound = smallestFailure == nil || !smallestFailure.IsValid()
	return capacity, nil
}
