package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/scenario"
)

func TestLadderKbpsMustFitTheSyntheticEncoder(t *testing.T) {
	validateLadder := func(ladder ...int) error {
		options := Options{WorkerCount: 1, RunsEncoders: true, RunsViewers: true, Shard: scenario.Shard{Count: 1}}
		return options.validate(&scenario.Scenario{Channels: scenario.Channels{LadderKbps: ladder}})
	}
	require.NoError(t, validateLadder())
	require.NoError(t, validateLadder(6, 14, 28, 56, 10_000))
	require.ErrorContains(t, validateLadder(6, 14, 28), "channels.ladder_kbps is [6 14 28], expected 5 bitrates from 6 to 10000")
	require.Error(t, validateLadder(5, 14, 28, 56, 100))
	require.Error(t, validateLadder(6, 14, 28, 56, 10_001))
}
