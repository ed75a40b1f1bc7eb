//go:build e2e

// Package harness has what several areas of the end-to-end tests share. Those test the vaselka binary from outside, with
// real processes and with clients that this project did not write. See docs/testing/development.md.
package harness

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// WaitTimeout bounds a wait for something that must happen, and is no speed target.
const WaitTimeout = 30 * time.Second

// ExecutablePath is the binary under test.
var ExecutablePath string

// executableVariable, if it is set, names the binary to test. A test that runs again in a child process inherits it.
const executableVariable = "E2E_EXECUTABLE"

// coresPerTest leaves a cluster, its encoders and a browser enough idle cores to run in real time. Tests that compile,
// simulate, pin processes to cores, allow no stall or check the 600 ms bound of promise P3 do not call t.Parallel, and so
// run alone.
const coresPerTest = 6

// RunTests is the TestMain of an area. It builds the binary, unless E2E_EXECUTABLE names one.
func RunTests(m *testing.M) {
	// The command line is parsed later, so it overrides this default.
	if err := flag.Set("test.parallel", fmt.Sprint(max(1, runtime.GOMAXPROCS(0)/coresPerTest))); err != nil {
		panic(err)
	}
	if ExecutablePath = os.Getenv(executableVariable); ExecutablePath != "" {
		m.Run()
		return
	}
	directory, err := os.MkdirTemp("", "vaselka-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	ExecutablePath = filepath.Join(directory, "vaselka")
	if output, err := exec.Command("go", "build", "-o", ExecutablePath, "vaselka/cmd/vaselka").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	if err := os.Setenv(executableVariable, ExecutablePath); err != nil {
		panic(err)
	}
	m.Run()
}

// WaitUntil polls condition on the test's goroutine, so condition may use require.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(WaitTimeout); !condition(); time.Sleep(25 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timed out waiting for %s", description)
	}
}
