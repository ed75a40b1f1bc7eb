package suite

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"time"

	"vaselka/internal/lab/ci/jobs"
)

// defaultDuration is assumed for a job that has none recorded. It makes a new job start early.
const defaultDuration = time.Minute

// Durations maps the name of a job to the seconds that it took. It affects only the order of jobs.
type Durations map[string]int

// ReadDurations reads a file that Write wrote.
func ReadDurations(path string) (durations Durations, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &durations); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return durations, nil
}

// Apply sets the ExpectedDuration of each job that has none.
func (d Durations) Apply(all []jobs.Job) {
	for index, job := range all {
		all[index].ExpectedDuration = cmp.Or(job.ExpectedDuration, time.Duration(d[job.Name])*time.Second, defaultDuration)
	}
}

// Update records the durations of the jobs that passed or skipped themselves.
func (d Durations) Update(results []jobs.Result) {
	for _, result := range results {
		if result.Status == jobs.StatusPassed || result.Status == jobs.StatusSkipped {
			d[result.Name] = int(math.Ceil(result.Duration.Seconds()))
		}
	}
}

// Write stores one job on each line, ordered by name.
func (d Durations) Write(path string) error {
	data, err := json.MarshalIndent(d, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o600)
}
