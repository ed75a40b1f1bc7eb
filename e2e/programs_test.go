//go:build e2e

package e2e

import (
	"context"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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

// runProgram runs a program that must succeed, and returns its standard output.
func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, _ := captureOutput(t, name, arguments...)
	return output
}

// runClient is runProgram for a program that must also write nothing to standard error.
func runClient(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, errorOutput := captureOutput(t, name, arguments...)
	require.Empty(t, errorOutput, "%s %v", name, arguments)
	return output
}

// runVaselka is runProgram for the binary under test.
func runVaselka(t *testing.T, arguments ...string) string {
	t.Helper()
	return runProgram(t, executablePath, arguments...)
}

// runFailingVaselka runs a command that must fail, and returns its output.
func runFailingVaselka(t *testing.T, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, executablePath, arguments...).CombinedOutput()
	require.EqualError(t, err, "exit status 1", "vaselka %s\n%s", strings.Join(arguments, " "), output)
	return string(output)
}

// startProcess starts command, and kills it when the test ends.
func startProcess(t *testing.T, command *exec.Cmd) {
	t.Helper()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
}
