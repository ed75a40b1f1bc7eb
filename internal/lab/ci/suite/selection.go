package suite

import (
	"fmt"
	"path"
	"slices"

	"vaselka/internal/lab/ci/jobs"
)

// dependentPatterns maps a preparation to the checks that need it. All checks need the other preparations.
var dependentPatterns = map[string][]string{
	"prepare/binaries": {"*/Test*", "*/Fuzz*", "scenarios"},
	"prepare/ffmpeg":   {"transcoder"},
	"prepare/linter":   {"lint/golangci-lint"},
	"prepare/race":     {"race"},
	"prepare/web":      {"web"},
}

// Select returns the checks whose name, or a directory above it, matches one of the shell patterns, and the preparations that
// they need. Without patterns it returns all.
func (s Suite) Select(patterns []string) (selected Suite, err error) {
	if len(patterns) == 0 {
		return s, nil
	}
	for _, pattern := range patterns {
		if len(filterJobs(s.Checks, pattern)) == 0 {
			return Suite{}, fmt.Errorf("pattern %q matches no job, expected an area or a name that -list prints", pattern)
		}
	}
	selected.Checks = filterJobs(s.Checks, patterns...)
	for _, preparation := range s.Preparations {
		if dependents, isOptional := dependentPatterns[preparation.Name]; !isOptional || len(filterJobs(selected.Checks, dependents...)) > 0 {
			selected.Preparations = append(selected.Preparations, preparation)
		}
	}
	return selected, nil
}

func filterJobs(all []jobs.Job, patterns ...string) []jobs.Job {
	return slices.DeleteFunc(slices.Clone(all), func(job jobs.Job) bool {
		return !slices.ContainsFunc(patterns, func(pattern string) bool { return matchName(pattern, job.Name) })
	})
}

func matchName(pattern, name string) bool {
	for ; name != "."; name = path.Dir(name) {
		if isMatch, _ := path.Match(pattern, name); isMatch { // A malformed pattern matches nothing.
			return true
		}
	}
	return false
}
