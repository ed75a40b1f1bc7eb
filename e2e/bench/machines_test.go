//go:build e2e

package bench

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/check/checker"
	"vaselka/internal/lab/experiment/bench"
)

// Each loopback address stands for a machine.
//
//ci:extended the verdict includes the 600 ms of P3
//ci:cores 4
func TestBenchOnSeveralMachinesLosesAZone(t *testing.T) {
	const machineCount = 4
	scenarioPath := harness.WriteBenchScenario(t, `
duration: 18s
channels: {count: 4}
cluster: {ingests: 1}
probes: 1
history: {viewers: 3, probes: false}
audiences: [{viewers: 41, ramp: 1s}]
faults: [{action: kill, targets: [zone], disk: empty, at: 5s, duration: 4s}]`)
	credentialDirectory, outputDirectory := t.TempDir(), t.TempDir()
	harness.RunVaselka(t, "certificate", credentialDirectory)
	require.NoError(t, os.WriteFile(filepath.Join(credentialDirectory, "admin-token"), []byte(rand.Text()), 0o600))
	var processes []*exec.Cmd
	for index := range machineCount + 1 {
		process := exec.CommandContext(t.Context(), harness.ExecutablePath, "bench", "machine", scenarioPath,
			fmt.Sprintf("--shard=%d/%d", index%machineCount, machineCount), fmt.Sprintf("--host=127.0.8.%d", index+1),
			"--control-hosts=127.0.8.5", "--credentials", credentialDirectory, "--data-dir", t.TempDir(), "--output-dir", outputDirectory,
			"--calibration=2s", "--viewer-processes=2", "--workers=1", "--node-flag=edge:--workers=1")
		process.Env, process.Stderr = append(os.Environ(), "GOMAXPROCS=2"), t.Output()
		require.NoError(t, process.Start())
		processes = append(processes, process)
	}
	for _, process := range processes {
		require.NoError(t, process.Wait())
	}

	report, err := bench.Merge(outputDirectory)
	require.NoError(t, err)
	require.NoError(t, report.WriteSummary(t.Output()))
	require.Zero(t, report.FailureCount)
	require.Equal(t, 41, report.ViewerCount)
	require.Len(t, report.Machines, machineCount+1)
	require.Positive(t, report.Roles["control"].Cores)
	require.Equal(t, machineCount, report.Roles["ingest"].ProcessCount)
	require.Equal(t, 3*machineCount, report.Roles["edge"].ProcessCount)
	require.Positive(t, report.Windows[0].TakeoverCount)
	require.Positive(t, report.Check.AuditedPartCount)
	require.Empty(t, report.Check.Promises[checker.P1].Examples)
}
