package machine

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/scenario"
)

func TestMissingTracesAreReportedBeforeAnyNodeStarts(t *testing.T) {
	description, err := scenario.Parse([]byte("{duration: 5s, audiences: [{viewers: 3}]}"))
	require.NoError(t, err)
	options := Options{Shard: scenario.Shard{Count: zoneCount}, ControlHosts: []string{"127.0.0.1"}, TraceDirectory: filepath.Join(t.TempDir(), "absent")}
	require.ErrorContains(t, Run(t.Context(), description, options), options.TraceDirectory)
}

func TestEmptyControlHostsAreRefused(t *testing.T) {
	description, err := scenario.Parse([]byte("{duration: 5s, traces: {steady: {min_mbps: 2, max_mbps: 2, min_rtt: 40ms, max_rtt: 40ms}}, audiences: [{viewers: 3}]}"))
	require.NoError(t, err)
	for _, hosts := range [][]string{nil, {"127.0.0.1", ""}} {
		options := Options{Shard: scenario.Shard{Count: zoneCount}, ControlHosts: hosts}
		require.ErrorContains(t, Run(t.Context(), description, options), "--control-hosts is")
	}
}
