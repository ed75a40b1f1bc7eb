//go:build e2e

package harness

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/report"
)

// captureOutput runs a program that must succeed.
func captureOutput(t *testing.T, name string, arguments ...string) (output, errorOutput string) {
	t.Helper()
	var outputBuffer, errorBuffer strings.Builder
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Stdout, command.Stderr = &outputBuffer, &errorBuffer
	err := command.Run()
	require.NoError(t, err, "%s\n%s%s", command, &outputBuffer, &errorBuffer)
	return outputBuffer.String(), errorBuffer.String()
}

// RunProgram runs a program that must succeed, and returns its standard output.
func RunProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, _ := captureOutput(t, name, arguments...)
	return output
}

// RunClient is RunProgram for a program that must also write nothing to standard error.
func RunClient(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, errorOutput := captureOutput(t, name, arguments...)
	require.Empty(t, errorOutput, "%s %v", name, arguments)
	return output
}

// RunVaselka is RunProgram for the binary under test.
func RunVaselka(t *testing.T, arguments ...string) string {
	t.Helper()
	return RunProgram(t, ExecutablePath, arguments...)
}

// RunFailingVaselka runs a command that must fail, and returns its output.
func RunFailingVaselka(t *testing.T, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), WaitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, ExecutablePath, arguments...).CombinedOutput()
	require.EqualError(t, err, "exit status 1", "vaselka %s\n%s", strings.Join(arguments, " "), output)
	return string(output)
}

// StartProcess starts command, and kills it when the test ends.
func StartProcess(t *testing.T, command *exec.Cmd) {
	t.Helper()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
}

// RunForReport runs simulate or bench, and returns its report.
func RunForReport(t *testing.T, arguments ...string) report.Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	RunVaselka(t, append(arguments, "--report", path)...)
	return ReadJSONFile[report.Report](t, path)
}
