//go:build e2e

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

//ci:extended a late answer or a missed time target fails it
//ci:cores 4
func TestRandomFaultsBreakNoPromise(t *testing.T) {
	harness.SkipUnlessRoot(t)
	t.Parallel()
	run := runFaultScenario(t, harness.ExecutablePath, `
duration: 60s
channels: {count: 3}
cluster: {origins: 6, relays: 3, edges: 3, routers: 2}
audiences: [{viewers: 40, ramp: 3s, mean_swipe_interval: 20s}]
faults: [{action: random, duration: 35s}]
`)
	require.NotNil(t, run.Check, run.output)
	require.NoError(t, run.exitErr, run.output)
}
