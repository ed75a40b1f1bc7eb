package tune

import (
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/load/baseline"
	"vaselka/internal/lab/network/trace"
	"vaselka/player"
)

func TestSearchFindsAnOptimumInsideAndAtTheEdgeOfItsRange(t *testing.T) {
	search := NewSearch([]player.Parameter{{Name: "x", Value: 9, Maximum: 10}, {Name: "y", Value: 0.5, Maximum: 1}}, 1)
	for range 20 {
		require.NoError(t, search.RunGeneration(func(values Values) (float64, error) {
			return values["y"] - math.Abs(values["x"]-3), nil
		}))
	}
	assert.InDeltaMapValues(t, Values{"x": 3, "y": 1}, search.Values(), 0.15)
}

func TestRunRaisesTheBitrateToItsFloor(t *testing.T) {
	steady := trace.New("steady", "link", []trace.Row{{Duration: 30 * time.Second, Bandwidth: 3.6e6, RTT: 40 * time.Millisecond}})
	algorithm, err := baseline.Find("hlsjs")
	require.NoError(t, err)
	config := Config{
		Sets: []trace.Set{{Name: "steady", Traces: []*trace.Trace{steady}}}, Algorithm: algorithm,
		ParameterNames: []string{"up_factor"}, MinBitrateShare: 0.7, GenerationCount: 2,
	}
	values, err := Run(t.Context(), config, io.Discard)
	require.NoError(t, err)
	assert.Greater(t, values["up_factor"], 2.8/3.6, "720p needs this factor")

	config.ParameterNames = []string{"speed"}
	_, err = Run(t.Context(), config, io.Discard)
	assert.ErrorContains(t, err, `no parameter "speed"`)
}

func TestGainOnOneStressSetDoesNotOffsetALossOnAnother(t *testing.T) {
	buildSets := func(dealReach, bitrateKbps, otherBitrateKbps float64) map[string]report.Metrics {
		return map[string]report.Metrics{
			"slow": {DealReach: dealReach, MeanBitrateKbps: bitrateKbps}, "fast": {DealReach: 1, MeanBitrateKbps: otherBitrateKbps},
		}
	}
	defaultSets := buildSets(0.95, 500, 3000)
	require.Zero(t, scoreRegressions(buildSets(0.949, 490, 3000), defaultSets))
	require.Negative(t, scoreRegressions(buildSets(0.94, 500, 5000), defaultSets))
	require.Negative(t, scoreRegressions(buildSets(0.95, 400, 5000), defaultSets))
}
