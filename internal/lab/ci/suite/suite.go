// Package suite lists the jobs of the merge gate and of the extended suite. See docs/testing/development.md.
package suite

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"vaselka/internal/lab/ci/jobs"
)

const (
	linterPackage     = "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.12.2"
	simulationPackage = "internal/partlog/simulation"

	defaultCoreCount    = 2
	scenarioCoreCount   = 4
	maxScenarioDuration = 10 * time.Minute

	// testTimeout is shorter than jobTimeout, so that a hung test prints its goroutines.
	testTimeout = "25m"
	jobTimeout  = 40 * time.Minute

	// fixedSeed makes the verdicts of the gate's property tests repeatable.
	fixedSeed = "RAPID_SEED=1"
)

// unitCoreCounts has the packages whose tests can use more than defaultCoreCount.
var unitCoreCounts = map[string]int{simulationPackage: 4}

// Config locates the repository and the outputs. Its paths are absolute.
type Config struct {
	Root            string
	BinaryDirectory string
	LogDirectory    string
}

// Suite is two lists of jobs. Checks start once all of Preparations have passed.
type Suite struct {
	Preparations, Checks []jobs.Job
}

// ListGate returns the jobs of .ci/run.
func (c Config) ListGate() (Suite, error) {
	tests, err := listEndToEndTests(c.Root)
	if err != nil {
		return Suite{}, err
	}
	packages, err := listTestPackages(c.Root, "", "./...")
	if err != nil {
		return Suite{}, err
	}
	suite := Suite{
		Preparations: append(c.listCommonPreparations(),
			c.newScriptJob("prepare/programs", 0, ".ci/install programs"),
			c.newScriptJob("prepare/web", 0, "cd web && npm ci --no-audit --no-fund"),
			c.newScriptJob("prepare/race", 0, "go list -race -test -deps -export ./... >/dev/null"),
			c.newScriptJob("prepare/linter", 0, `GOBIN="$1" go install `+linterPackage, c.BinaryDirectory),
		),
		Checks: []jobs.Job{
			c.newScriptJob("lint/modules", 1, "go mod tidy -diff"),
			c.newScriptJob("lint/vet", 2, "go vet -tags e2e ./..."),
			c.newScriptJob("lint/vet-darwin", 4, "GOOS=darwin go vet ./..."),
			// The linter's cache has absolute paths, so one that another checkout has filled can report that checkout's excluded findings.
			c.newScriptJob("lint/golangci-lint", 4, `GOLANGCI_LINT_CACHE="$1"/lint-cache "$1"/golangci-lint run`, c.BinaryDirectory),
			c.newScriptJob("lint/shellcheck", 1, "git grep -lzE '^#!/usr/bin/env bash' | xargs -0 shellcheck"),
			c.newScriptJob("web", 2, "cd web && npm run check && npm test && cd .. && .ci/check-packages"),
			// The README's command, without the race detector.
			c.newGoTestJob("unit/all", 8, fixedSeed, "./..."),
			// The event loop's poller for systems without epoll, and TLS for processors without VAES.
			c.newGoTestJob("unit/portable", 2, fixedSeed, "-tags", "portable,purego", "./internal/transport/..."),
		},
	}
	for _, listed := range packages {
		if listed.getPath() != simulationPackage {
			suite.Checks = append(suite.Checks, c.newRaceJob(listed.getPath()))
		}
	}
	for _, test := range tests {
		if !test.isExtended {
			suite.Checks = append(suite.Checks, c.newEndToEndJob(test))
		}
	}
	return suite, nil
}

// ListExtended returns the jobs of .ci/extended.
func (c Config) ListExtended() (Suite, error) {
	tests, err := listEndToEndTests(c.Root)
	if err != nil {
		return Suite{}, err
	}
	seedJobs, err := c.listFreshSeedJobs()
	if err != nil {
		return Suite{}, err
	}
	scenarioJobs, err := c.listScenarioJobs()
	if err != nil {
		return Suite{}, err
	}
	ffmpegDirectory := filepath.Join(c.BinaryDirectory, "ffmpeg")
	suite := Suite{
		Preparations: append(c.listCommonPreparations(),
			c.newScriptJob("prepare/programs", 0, ".ci/install programs && .ci/install browsers"),
			c.newScriptJob("prepare/kubernetes", 0, ".ci/install kubernetes"),
			c.newScriptJob("prepare/ffmpeg", 0, `.ci/install ffmpeg "$1"`, ffmpegDirectory),
		),
		// Each run of the simulation has one goroutine, and the race detector slows it tenfold. The gate runs it in unit/all.
		Checks: slices.Concat(seedJobs, scenarioJobs, []jobs.Job{c.newRaceJob(simulationPackage)}),
	}
	for _, test := range tests {
		job := c.newEndToEndJob(test)
		if test.area == "transcoder" && !test.isExtended {
			// The gate runs this area with only the ffmpeg in PATH.
			job.Name += "-with-each-ffmpeg"
			job.Arguments = slices.Concat([]string{"bash", "-c", `FFMPEG_PATHS=$(<"$0") exec "$@"`, ffmpegDirectory + "/paths"}, job.Arguments)
		} else if !test.isExtended {
			continue
		}
		suite.Checks = append(suite.Checks, job)
	}
	return suite, nil
}

func (c Config) listCommonPreparations() []jobs.Job {
	return []jobs.Job{
		c.newScriptJob("prepare/binaries", 0, `go build -o "$1"/ ./cmd/vaselka && go test -tags e2e -vet=off -c -o "$1"/ ./e2e/...`, c.BinaryDirectory),
		c.newScriptJob("prepare/examples", 0, "cd web/examples && npm ci --no-audit --no-fund --ignore-scripts"),
		// Isolated jobs cannot download the dependencies of the earlier releases that they build.
		c.newScriptJob("prepare/modules", 0, ".ci/install modules"),
		c.newScriptJob("prepare/seaweedfs", 0, ".ci/install seaweedfs"),
	}
}

// listFreshSeedJobs runs the property tests and the simulation of the log with seeds that the gate does not use. A failure prints its seed.
func (c Config) listFreshSeedJobs() (seedJobs []jobs.Job, err error) {
	packages, err := listTestPackages(c.Root, "", "./...")
	for _, listed := range packages {
		if listed.getPath() == simulationPackage {
			seedJobs = append(seedJobs, c.newGoTestJob("seeds/"+simulationPackage, 4, "RAPID_SEED=0",
				listed.ImportPath, "-seeds", "20000", "-first-seed", fmt.Sprint(1<<32+uint64(rand.Uint32()))))
		} else if slices.Contains(slices.Concat(listed.TestImports, listed.XTestImports), "pgregory.net/rapid") {
			seedJobs = append(seedJobs, c.newGoTestJob("seeds/"+listed.getPath(), defaultCoreCount, "RAPID_SEED=0",
				listed.ImportPath, "-rapid.checks", "1000", "-rapid.nofailfile"))
		}
	}
	return seedJobs, err
}

func (c Config) listScenarioJobs() (scenarioJobs []jobs.Job, err error) {
	directory := filepath.Join(c.Root, "scenarios", "faults")
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		scenarioPath := filepath.Join(directory, entry.Name())
		duration, coreCount, err := readScenario(scenarioPath)
		if err != nil {
			return nil, err
		}
		if duration >= maxScenarioDuration {
			continue
		}
		name := "scenarios/" + strings.TrimSuffix(entry.Name(), ".yaml")
		scenarioJobs = append(scenarioJobs, jobs.Job{
			Name: name, Directory: c.Root, CoreCount: coreCount, IsIsolated: true, ExpectedDuration: duration, Timeout: jobTimeout,
			Arguments: []string{filepath.Join(c.BinaryDirectory, "vaselka"), "bench", scenarioPath, "--output-dir", filepath.Join(c.LogDirectory, name)},
		})
	}
	return scenarioJobs, err
}

// newScriptJob runs a bash script, in which arguments are $1 and so on.
func (c Config) newScriptJob(name string, coreCount int, script string, arguments ...string) jobs.Job {
	return jobs.Job{
		Name: name, Directory: c.Root, CoreCount: coreCount, Timeout: jobTimeout,
		Arguments: append([]string{"bash", "-o", "pipefail", "-c", script, name}, arguments...),
	}
}

func (c Config) newGoTestJob(name string, coreCount int, seedVariable string, arguments ...string) jobs.Job {
	return jobs.Job{
		Name: name, Directory: c.Root, CoreCount: coreCount, IsIsolated: true, Timeout: jobTimeout,
		Arguments: append([]string{"go", "test", "-count", "1", "-timeout", testTimeout}, arguments...),
		// By default the race detector maps new shadow memory for each large allocation. In a virtual machine, the resulting
		// page faults take longer than the tests.
		Environment: []string{seedVariable, fmt.Sprint("GORACE=clear_shadow_mmap_threshold=", 1<<30)},
	}
}

func (c Config) newRaceJob(packagePath string) jobs.Job {
	return c.newGoTestJob("race/"+packagePath, cmp.Or(unitCoreCounts[packagePath], defaultCoreCount), fixedSeed, "-race", "-vet=off", "./"+packagePath)
}

func (c Config) newEndToEndJob(test endToEndTest) jobs.Job {
	return jobs.Job{
		Name: test.area + "/" + test.name, Directory: filepath.Join(c.Root, "e2e", test.area),
		CoreCount: test.coreCount, IsIsolated: true, Timeout: jobTimeout,
		Arguments: []string{
			filepath.Join(c.BinaryDirectory, path.Base(test.area)+".test"), "-test.v", "-test.paniconexit0", "-test.timeout", testTimeout, "-test.run", "^" + test.name + "$",
		},
		Environment: []string{"E2E_EXECUTABLE=" + filepath.Join(c.BinaryDirectory, "vaselka")},
	}
}
