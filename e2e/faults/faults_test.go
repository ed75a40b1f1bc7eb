//go:build e2e

package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/checker"
	"vaselka/internal/node/launcher"
)

// faultRun is the part of a bench report that the fault tests read.
type faultRun struct {
	Check  *checker.Report `json:"check"`
	output string
	// historyDirectory holds the history, and exitErr is the result of the bench process.
	historyDirectory string
	exitErr          error
}

// runFaultScenario runs `vaselka bench` with nodes from nodeExecutable. The run may fail, but must write a report.
func runFaultScenario(t *testing.T, nodeExecutable, scenarioText string, environment ...string) faultRun {
	t.Helper()
	directory := t.TempDir()
	scenarioPath, reportPath := filepath.Join(directory, "scenario.yaml"), filepath.Join(directory, "report.json")
	require.NoError(t, os.WriteFile(scenarioPath, []byte(scenarioText), 0o600))
	run := faultRun{historyDirectory: filepath.Join(directory, "output")}
	command := exec.CommandContext(t.Context(), harness.ExecutablePath, "bench", scenarioPath, "--executable", nodeExecutable,
		"--workers", "1", "--data-dir", directory, "--output-dir", run.historyDirectory, "--report", reportPath)
	command.Env = append(os.Environ(), environment...)
	output, exitErr := command.CombinedOutput()
	run.output, run.exitErr = string(output), exitErr

	data, err := os.ReadFile(reportPath)
	require.NoError(t, err, run.output)
	require.NoError(t, json.Unmarshal(data, &run))
	return run
}

// ignoreMissedTarget returns nil for the exit status of a run that only missed a time target, which needs idle cores.
func ignoreMissedTarget(err error) error {
	if exitErr, isExit := errors.AsType[*exec.ExitError](err); isExit && exitErr.ExitCode() == 3 {
		return nil
	}
	return err
}

// eachFaultScenario has one of each kind of fault, and lacks a duration. scenarios/faults has the whole suite, with time limits.
const eachFaultScenario = `
channels: {count: 1}
probes: 2
audiences: [{viewers: 5, mean_swipe_interval: 10s}]
faults:
  - {action: kill, targets: [writer], disk: empty, duration: 500ms}
  - {action: pause, targets: [writer], duration: 1s}
  - {action: partition, targets: [writer], direction: inbound, duration: 1s}
  - {action: partition, targets: [edge], direction: cluster, duration: 1500ms}
  - {action: kill, targets: [relay]}
  - {action: stall_uplink, duration: 2500ms}
  - {action: restart_encoder}
  - {action: recreate_channel}
  - {action: power_loss, targets: [all]}
`

// TestSafetyHoldsUnderFaults judges every rule of P1 to P4 that holds on a machine of any speed, which is all but P3's 600 ms.
//
//ci:cores 4
func TestSafetyHoldsUnderFaults(t *testing.T) {
	harness.SkipUnlessRoot(t)
	run := runFaultScenario(t, harness.ExecutablePath, "duration: 90s"+eachFaultScenario)
	require.NotNil(t, run.Check, run.output)
	assert.Len(t, run.Check.Faults, 9, run.output)
	assert.Empty(t, run.Check.StoppedChannels, run.output)
	for _, description := range run.Check.CountedViolations {
		assert.Contains(t, description, "late answers at the edges", run.output)
	}
	delete(run.Check.Promises[checker.P3].ViolationCounts, "answered late")
	for _, promise := range []checker.Promise{checker.P1, checker.P2, checker.P3, checker.P4} {
		result := run.Check.Promises[promise]
		assert.Empty(t, result.ViolationCounts, run.output)
		assert.Empty(t, result.Unchecked, promise)
		assert.Positive(t, result.CheckCount, promise)
	}
	t.Log(run.output)
}

//ci:extended the verdict includes the 600 ms of P3
//ci:cores 4
func TestPromisesHoldUnderFaults(t *testing.T) {
	harness.SkipUnlessRoot(t)
	run := runFaultScenario(t, harness.ExecutablePath, "duration: 70s"+eachFaultScenario)
	require.NoError(t, ignoreMissedTarget(run.exitErr), run.output)
	assert.Len(t, run.Check.Faults, 9, run.output)
	assert.Empty(t, run.Check.StoppedChannels, run.output)
	assert.Positive(t, run.Check.AuditedPartCount)
	for _, promise := range []checker.Promise{checker.P1, checker.P2, checker.P3, checker.P4} {
		assert.Positive(t, run.Check.Promises[promise].CheckCount, promise)
	}
	output, err := exec.CommandContext(t.Context(), harness.ExecutablePath, "check", run.historyDirectory).CombinedOutput()
	assert.Equal(t, fmt.Sprint(run.exitErr), fmt.Sprint(err), "check and bench agree")
	assert.Contains(t, string(output), "holds")
}

//ci:extended the verdict includes the 600 ms of P3
//ci:cores 4
func TestMissedTargetFailsBench(t *testing.T) {
	t.Parallel()
	// Nothing can be committed while one of only two origins is paused.
	run := runFaultScenario(t, harness.ExecutablePath, `
duration: 12s
shaper: none
cluster: {controls: 1, origins: 2, relays: 1}
audiences: [{viewers: 3}]
faults: [{action: pause, targets: [store], duration: 1s}]
`)
	require.EqualError(t, run.exitErr, "exit status 3", run.output)
	assert.Contains(t, run.output, "a time target was missed: pause store")
	require.EqualError(t, exec.CommandContext(t.Context(), harness.ExecutablePath, "check", run.historyDirectory).Run(), "exit status 3")
}

// TestRecordedClusterPassesTheCheck uses the commands for a cluster that bench does not control.
//
//ci:extended the verdict includes the 600 ms of P3
//ci:cores 4
func TestRecordedClusterPassesTheCheck(t *testing.T) {
	config := launcher.Config{DataDirectory: t.TempDir()}
	cluster := harness.StartCluster(t, config)
	_, err := cluster.WriteDescription()
	require.NoError(t, err)
	historyDirectory := t.TempDir()
	encoding := exec.CommandContext(t.Context(), harness.ExecutablePath, "encode", "shop", "--channels", "2", "--frame-rate", "29.97",
		"--announcement-interval", "1s", "--data-dir", config.DataDirectory, "--history", historyDirectory)
	require.NoError(t, encoding.Start())
	harness.WaitUntilPlaying(t, cluster, "shop-2")

	arguments := []string{"record", historyDirectory, "--duration", "3s", "--url", cluster.PlaybackURL + "/live/shop-2/index.m3u8"}
	for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
		arguments = append(arguments, "--store", origin.Name+"="+origin.DataDirectory)
	}
	harness.RunVaselka(t, arguments...)
	_, playlist := harness.FetchURL(t, cluster.ListNodes(topology.RoleEdge)[0].URL+"/live/shop-2/240p.m3u8")
	assert.Contains(t, playlist, `X-TITLE="Flash deal`)
	require.NoError(t, encoding.Process.Signal(os.Interrupt))
	require.NoError(t, encoding.Wait())

	var report checker.Report
	require.NoError(t, json.Unmarshal([]byte(harness.RunVaselka(t, "check", "--json", historyDirectory)), &report))
	assert.Positive(t, report.AuditedPartCount)
	assert.Positive(t, report.Promises[checker.P4].CheckCount)
	channel, err := cluster.Admin.Channel(t.Context(), "shop-2")
	require.NoError(t, err)
	assert.Empty(t, channel.StreamKeys, "encode revokes the key that it added")
	assert.Contains(t, harness.RunFailingVaselka(t, "encode", "shop-1", "--stream-key", "wrong", "--data-dir", config.DataDirectory), "unauthorized")
}
