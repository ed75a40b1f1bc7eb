package jobs

import (
	"cmp"
	"context"
	"io"
	"slices"

	"vaselka/internal/lab/experiment/affinity"
)

// Runner schedules jobs on a set of cores.
type Runner struct {
	Cores        affinity.Cores
	LogDirectory string
	// Progress gets one line for each job that ends.
	Progress io.Writer
}

// Run returns one result for each job. It starts them from the longest to the shortest, and none overtakes another, so a job
// that needs many cores is not starved. A job that needs more cores than the runner has gets all of them. When ctx ends,
// Run kills the running jobs and starts no more.
func (r Runner) Run(ctx context.Context, jobs []Job) []Result {
	pending := slices.SortedStableFunc(slices.Values(jobs), func(a, b Job) int { return cmp.Compare(b.ExpectedDuration, a.ExpectedDuration) })
	freeCores := slices.Clone(r.Cores)
	type completion struct {
		result        Result
		reservedCores affinity.Cores
	}
	completions := make(chan completion)
	var results []Result
	for runningCount := 0; ; runningCount-- {
		for len(pending) > 0 && ctx.Err() == nil {
			job := pending[0]
			coreCount := min(job.CoreCount, len(r.Cores))
			if coreCount > len(freeCores) {
				break
			}
			reservedCores, cores := slices.Clone(freeCores[:coreCount]), r.Cores
			if coreCount > 0 {
				cores = reservedCores
			}
			pending, freeCores = pending[1:], freeCores[coreCount:]
			runningCount++
			go func() { completions <- completion{job.run(ctx, cores, r.LogDirectory), reservedCores} }()
		}
		if runningCount == 0 {
			return append(results, ListAsNotStarted(pending)...)
		}
		completed := <-completions
		freeCores = slices.Sorted(slices.Values(append(freeCores, completed.reservedCores...)))
		results = append(results, completed.result)
		writeResultLine(r.Progress, completed.result)
	}
}

// ListAsNotStarted returns the results of jobs that did not run.
func ListAsNotStarted(jobs []Job) (results []Result) {
	for _, job := range jobs {
		results = append(results, Result{Name: job.Name, Status: StatusNotStarted})
	}
	return results
}
