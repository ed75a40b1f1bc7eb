package jobs

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/affinity"
)

func newRunner(t *testing.T, coreCount int) Runner {
	cores, err := affinity.ListAllowedCores()
	require.NoError(t, err)
	if len(cores) < coreCount {
		t.Skipf("%d cores are allowed, expected %d", len(cores), coreCount)
	}
	return Runner{Cores: cores[len(cores)-coreCount:], LogDirectory: t.TempDir(), Progress: io.Discard}
}

// newJob returns a job that runs script in the runner's log directory.
func newJob(runner Runner, name string, coreCount int, script string) Job {
	return Job{Name: name, Arguments: []string{"sh", "-c", script}, Directory: runner.LogDirectory, CoreCount: coreCount, Timeout: time.Minute}
}

func readLog(t *testing.T, runner Runner, name string) string {
	data, err := os.ReadFile(filepath.Join(runner.LogDirectory, name+".log"))
	require.NoError(t, err)
	return strings.TrimSpace(string(data))
}

func mapStatuses(results []Result) map[string]Status {
	statuses := map[string]Status{}
	for _, result := range results {
		statuses[result.Name] = result.Status
	}
	return statuses
}

func TestConcurrentJobsArePinnedToDifferentCores(t *testing.T) {
	runner := newRunner(t, 2)
	const script = "touch %s; until [ -e %s ]; do sleep 0.01; done; grep Cpus_allowed_list /proc/self/status | cut -f2"
	results := runner.Run(t.Context(), []Job{
		newJob(runner, "first", 1, fmt.Sprintf(script, "a", "b")), newJob(runner, "second", 1, fmt.Sprintf(script, "b", "a")),
		newJob(runner, "shared", 0, "nproc"),
	})
	assert.True(t, HaveAllPassed(results))
	assert.Equal(t, fmt.Sprint(runner.Cores[0]), readLog(t, runner, "first"))
	assert.Equal(t, fmt.Sprint(runner.Cores[1]), readLog(t, runner, "second"))
	assert.Equal(t, "2", readLog(t, runner, "shared"))
}

func TestLongestJobStartsFirstAndWideJobIsNotOvertaken(t *testing.T) {
	runner := newRunner(t, 2)
	var all []Job
	for index, coreCount := range []int{1, 8, 1} {
		job := newJob(runner, fmt.Sprint(index), coreCount, fmt.Sprintf("echo %d $(nproc) >>order.log; sleep 0.05; echo end >>order.log", index))
		job.ExpectedDuration = time.Duration(index)
		all = append(all, job)
	}
	assert.True(t, HaveAllPassed(runner.Run(t.Context(), all)))
	assert.Equal(t, "2 1\nend\n1 2\nend\n0 1\nend", readLog(t, runner, "order"))
}

func TestSummaryReportsEveryFailure(t *testing.T) {
	runner := newRunner(t, 1)
	hung, missing := newJob(runner, "hung", 1, "sleep 600"), newJob(runner, "missing", 1, "")
	hung.Timeout, missing.Directory = 10*time.Millisecond, "/nonexistent"
	results := runner.Run(t.Context(), []Job{
		newJob(runner, "area/failed", 1, "seq 1000; echo cause >&2; exit 3"), hung, missing,
		newJob(runner, "skipped", 1, "echo '--- SKIP: TestA (0.00s)'; echo PASS"),
		newJob(runner, "passed", 1, "echo '--- PASS: TestB (0.00s)'; echo '    --- SKIP: TestB/case (0.00s)'; echo PASS"),
	})
	assert.False(t, HaveAllPassed(results))
	assert.Equal(t, map[string]Status{
		"area/failed": StatusFailed, "hung": StatusFailed, "missing": StatusFailed, "skipped": StatusSkipped, "passed": StatusPassed,
	}, mapStatuses(results))
	var summary strings.Builder
	WriteSummary(&summary, results)
	for _, expected := range []string{
		"exit status 3\n1\n", "100\n[801 more lines are in ", "\n1000\ncause\n", "exceeded its timeout of 10ms", "no such file or directory",
		"1 passed, 1 skipped, 3 failed, 0 interrupted, 0 not started",
	} {
		assert.Contains(t, summary.String(), expected)
	}
}

func TestCancellationKillsRunningJobsAndStartsNoMore(t *testing.T) {
	runner := newRunner(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		assert.Eventually(t, func() bool {
			_, err := os.Stat(filepath.Join(runner.LogDirectory, "started"))
			return err == nil
		}, time.Minute, time.Millisecond)
	}()
	results := runner.Run(ctx, []Job{newJob(runner, "running", 1, `echo "$TMPDIR"; touch started; sleep 600`), newJob(runner, "pending", 1, "true")})
	assert.Equal(t, map[string]Status{"running": StatusInterrupted, "pending": StatusNotStarted}, mapStatuses(results))
	assert.False(t, HaveAllPassed(results))
	assert.NoDirExists(t, readLog(t, runner, "running"))
}

func TestIsolatedJobHasItsOwnNetworkAndLeavesNoProcess(t *testing.T) {
	if os.Geteuid() != 0 || exec.Command(isolationPrefix[0], append(isolationPrefix[1:], "true")...).Run() != nil {
		t.Skip("namespaces need root, util-linux and iproute2")
	}
	runner := newRunner(t, 1)
	job := newJob(runner, "isolated", 1, "readlink /proc/self/ns/net; setsid flock lock sh -c 'touch locked; sleep 60' & until [ -e locked ]; do sleep 0.01; done; exit 5")
	job.IsIsolated = true
	require.EqualError(t, runner.Run(t.Context(), []Job{job})[0].Err, "exit status 5")
	ownNamespace, err := os.Readlink("/proc/self/ns/net")
	require.NoError(t, err)
	assert.NotEqual(t, ownNamespace, readLog(t, runner, "isolated"))
	assert.NoError(t, exec.Command("flock", "--nonblock", filepath.Join(runner.LogDirectory, "lock"), "true").Run(), "the orphan still has the lock")
}
