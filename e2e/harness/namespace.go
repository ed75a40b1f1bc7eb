//go:build e2e

package harness

import (
	"flag"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func SkipUnlessRoot(t *testing.T) {
	t.Helper()
	if runtime.GOOS != "linux" || os.Geteuid() != 0 {
		t.Skip("network and disk faults need Linux and root")
	}
}

// EnterNetworkNamespace returns true in a process that has a network of its own. Elsewhere it runs the test or benchmark
// in such a process, and returns false.
func EnterNetworkNamespace(t testing.TB) bool {
	const variable = "E2E_HAS_NETWORK_NAMESPACE"
	if os.Getenv(variable) != "" {
		return true
	}
	arguments := []string{"--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh", os.Args[0], "-test.v", "-test.run=^" + t.Name() + "$"}
	if _, isBenchmark := t.(*testing.B); isBenchmark {
		arguments = append(arguments, "-test.bench=^"+t.Name()+"$", "-test.benchtime=1x")
	}
	flag.Visit(func(set *flag.Flag) {
		if !strings.HasPrefix(set.Name, "test.") {
			arguments = append(arguments, "-"+set.Name+"="+set.Value.String())
		}
	})
	command := exec.CommandContext(t.Context(), "unshare", arguments...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), variable+"=1"), t.Output(), t.Output()
	require.NoError(t, command.Run())
	return false
}
