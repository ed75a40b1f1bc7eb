//go:build e2e

package faults

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/check/checker"
)

// TestRecordingsAreCompleteUnderFaults is a short form of scenarios/faults/recording*.yaml, without their time limits.
//
//ci:cores 3
func TestRecordingsAreCompleteUnderFaults(t *testing.T) {
	harness.SkipUnlessRoot(t)
	run := runFaultScenario(t, harness.ExecutablePath, `
duration: 75s
channels: {count: 1, ladder_kbps: [60, 140, 280, 560, 1000]}
cluster: {archivers: 2}
probes: 2
audiences: [{viewers: 2}]
faults:
  - {action: lose_archive_responses, duration: 10s}
  - {action: kill, targets: [archiver], duration: 2s, during: post_cues}
  - {action: kill, targets: [writer, store], duration: 1s}
  - {action: hang_archive, at: 20s, duration: 30s}
  - {action: power_loss, targets: [all]}
  - {action: post_cues, duration: 2s}
`)
	require.NotNil(t, run.Check, run.output)
	assert.Len(t, run.Check.Faults, 6, run.output)
	assert.Empty(t, run.Check.Promises[checker.P6].ViolationCounts, run.output)
	assert.Empty(t, run.Check.Promises[checker.P6].Unchecked, run.output)
}
