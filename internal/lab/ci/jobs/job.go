// Package jobs runs commands in parallel, each pinned to its own cores, and reports their results.
package jobs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"vaselka/internal/lab/experiment/affinity"
)

// Job is one command.
type Job struct {
	// Name is a slash-separated path, such as etcd/TestExternalEtcd.
	Name      string
	Arguments []string
	Directory string
	// Environment is added to that of the runner.
	Environment []string
	// CoreCount is the number of cores that no other job uses meanwhile. With 0, the job shares all cores.
	CoreCount int
	// IsIsolated gives the job its own network, mount and PID namespaces, which needs root. Its only interface is loopback,
	// and none of its processes or mounts outlives it.
	IsIsolated bool
	// ExpectedDuration orders the jobs.
	ExpectedDuration time.Duration
	Timeout          time.Duration
}

// Status is the outcome of a job.
type Status string

// A job is skipped if it is a single Go test that called Skip.
const (
	StatusPassed      Status = "ok"
	StatusSkipped     Status = "skipped"
	StatusFailed      Status = "FAILED"
	StatusInterrupted Status = "interrupted"
	StatusNotStarted  Status = "not started"
)

// Result describes the run of a job.
type Result struct {
	Name     string
	Status   Status
	Err      error
	Duration time.Duration
	CPUTime  time.Duration
	Cores    affinity.Cores
	LogPath  string
}

// isolationPrefix keeps bash as PID 1, because that process must reap orphans and ignores most signals.
var isolationPrefix = []string{
	"unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-c", `ip link set lo up && "$@"; exit`, "job",
}

var skippedTestPattern = regexp.MustCompile(`(?m)^--- SKIP: .*\nPASS\n\z`)

func (j Job) run(ctx context.Context, cores affinity.Cores, logDirectory string) Result {
	result := Result{Name: j.Name, Cores: cores, LogPath: filepath.Join(logDirectory, j.Name+".log")}
	startTime := time.Now()
	result.CPUTime, result.Err = j.execute(ctx, cores, result.LogPath)
	result.Duration = time.Since(startTime)
	output, _ := os.ReadFile(result.LogPath) // Without a log, result.Err has the cause.
	switch {
	case result.Err != nil && ctx.Err() != nil:
		result.Status = StatusInterrupted
	case result.Err != nil:
		result.Status = StatusFailed
	case skippedTestPattern.Match(output):
		result.Status = StatusSkipped
	default:
		result.Status = StatusPassed
	}
	return result
}

func (j Job) execute(ctx context.Context, cores affinity.Cores, logPath string) (cpuTime time.Duration, err error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o750); err != nil {
		return 0, err
	}
	logFile, err := os.Create(logPath)
	if err != nil {
		return 0, err
	}
	defer logFile.Close()
	temporaryDirectory, err := os.MkdirTemp("", "job")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(temporaryDirectory)

	ctx, cancel := context.WithTimeoutCause(ctx, j.Timeout, fmt.Errorf("exceeded its timeout of %v", j.Timeout))
	defer cancel()
	prefix := cores.BuildCommandPrefix()
	if j.IsIsolated {
		prefix = append(prefix, isolationPrefix...)
	}
	command := exec.CommandContext(ctx, prefix[0], slices.Concat(prefix[1:], j.Arguments)...)
	command.Dir, command.Stdout, command.Stderr = j.Directory, logFile, logFile
	command.Env = slices.Concat(command.Environ(), []string{"TMPDIR=" + temporaryDirectory}, j.Environment)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	if err = command.Run(); err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if state := command.ProcessState; state != nil {
		cpuTime = state.UserTime() + state.SystemTime()
	}
	return cpuTime, err
}
