//go:build e2e && linux

package kubernetes

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

// TestUpgradeStopsAtFirstUnreadyPod runs the guide's upgrade with an image that cannot be pulled.
//
//ci:extended it installs the chart a second time
//ci:cores 4
func TestUpgradeStopsAtFirstUnreadyPod(t *testing.T) {
	harness.SkipUnlessRoot(t)
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	i := installChart(t)
	const image = "REGISTRY/vaselka:missing"
	_, block, _ := strings.Cut(harness.ReadTextFile(t, "../../docs/guide/containers.md"), "```sh\nhelm upgrade")
	block, _, _ = strings.Cut(block, "```")
	replacer := strings.NewReplacer("-f values.yaml", "-f values.yaml --set images.base="+image, "--timeout=5m", "--timeout=5s")
	var output strings.Builder
	// Like an operator's shell, this one has no errexit.
	command := exec.CommandContext(t.Context(), "bash", "-c", "helm upgrade"+replacer.Replace(block))
	command.Dir, command.Stdout, command.Stderr = i.workingDirectory, &output, &output
	result := make(chan error, 1)
	go func() { result <- command.Run() }()
	i.runUntil("the upgrade", func(int) bool { return len(result) > 0 })
	t.Logf("the commands end with %v:\n%s", <-result, &output)
	require.Equal(t, podCount-1, i.synchronizePods(), "ready pods")
}
