package baseline

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/player/estimator"
)

// newSample returns a part that was requested holdTime before its first byte and arrived at throughput.
func newSample(startTime, holdTime, byteCount, throughput float64) *estimator.Sample {
	return &estimator.Sample{
		RequestTime: startTime - holdTime, DueTime: startTime, FirstByteTime: startTime,
		EndTime: startTime + 8*byteCount/throughput, ByteCount: byteCount, EndsSegment: true,
	}
}

func TestEstimatorsMeasureASteadyLink(t *testing.T) {
	average := DualAverage{FastHalfLife: 3, SlowHalfLife: 9}
	for name, tested := range map[string]estimator.Estimator{
		"geometric": &estimator.Geometric{HalfLife: 1}, "hls.js": &HLSJSEstimator{DualAverage: average},
		"dash.js": &DashJSEstimator{DualAverage: average}, "ExoPlayer": &ExoPlayerEstimator{MaxWeight: 2000},
		"RobustMPC": &RobustHarmonic{WindowLength: 5},
	} {
		for index := range 50 {
			tested.AddSample(newSample(1+0.2*float64(index), 0.05, 30e3, 4e6))
		}
		assert.InEpsilon(t, 4e6, tested.Throughput(), 0.001, name)
	}
}

func TestExoPlayerIgnoresHintedParts(t *testing.T) {
	meter := ExoPlayerEstimator{MaxWeight: 2000, Initial: 1e6}
	sample := newSample(1, 0.1, 1e6, 9e6)
	sample.IsHinted = true
	meter.AddSample(sample)
	assert.Equal(t, 1e6, meter.Throughput())
}

func TestRobustHarmonicDiscountsByItsLargestError(t *testing.T) {
	predictor := RobustHarmonic{WindowLength: 5}
	predictor.AddSample(newSample(1, 0, 100e3, 4e6))
	predictor.AddSample(newSample(2, 0, 100e3, 2e6))
	const harmonicMean, largestError = 8e6 / 3, 1.0
	assert.InEpsilon(t, harmonicMean/(1+largestError), predictor.Throughput(), 1e-9)
}
