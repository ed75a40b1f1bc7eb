package estimator

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// newSample returns a part that was requested holdTime before its first byte and arrived at throughput.
func newSample(startTime, holdTime, byteCount, throughput float64) *Sample {
	return &Sample{
		RequestTime: startTime - holdTime, DueTime: startTime, FirstByteTime: startTime,
		EndTime: startTime + 8*byteCount/throughput, ByteCount: byteCount, EndsSegment: true,
	}
}

func TestEstimatorsMeasureASteadyLink(t *testing.T) {
	average := DualAverage{FastHalfLife: 3, SlowHalfLife: 9}
	for name, estimator := range map[string]Estimator{
		"pooled": &Pooled{FastHalfLife: 1, SlowHalfLife: 3}, "hls.js": &HLSJS{DualAverage: average},
		"dash.js": &DashJS{DualAverage: average}, "ExoPlayer": &ExoPlayer{MaxWeight: 2000},
		"RobustMPC": &RobustHarmonic{WindowLength: 5},
	} {
		for index := range 50 {
			estimator.AddSample(newSample(1+0.2*float64(index), 0.05, 30e3, 4e6))
		}
		assert.InEpsilon(t, 4e6, estimator.Throughput(), 0.001, name)
	}
}

func TestMeasureServiceExcludesTimeThatTheLinkDidNotSpend(t *testing.T) {
	for name, test := range map[string]struct {
		sample   Sample
		expected float64
	}{
		"held request":     {Sample{RequestTime: 0, DueTime: 1, FirstByteTime: 1, EndTime: 1.1}, 0.1},
		"longer RTT":       {Sample{DueTime: 1, FirstByteTime: 1.2, EndTime: 1.3}, 0.1},
		"behind a part":    {Sample{DueTime: 1, PreviousEndTime: 2, FirstByteTime: 2, EndTime: 2.1}, 0.1},
		"outage":           {Sample{DueTime: 1, FirstByteTime: 3, EndTime: 3.1}, 2.1 - jitterAllowance},
		"whole TLS record": {Sample{DueTime: 1, PathLag: 0.05, FirstByteTime: 1.25, EndTime: 1.25, FirstReadByteCount: 16e3}, 0.2},
	} {
		_, busyTime := test.sample.MeasureService()
		assert.InDelta(t, test.expected, busyTime, 1e-9, name)
	}
}

func TestPooledFallsFastAndRisesSlowly(t *testing.T) {
	pooled := Pooled{FastHalfLife: 0.2, SlowHalfLife: 3}
	addSecond := func(startTime, throughput float64) {
		for index := range 5 {
			pooled.AddSample(newSample(startTime+0.2*float64(index), 0, 20e3, throughput))
		}
	}
	addSecond(1, 8e6)
	addSecond(2, 1e6)
	assert.InEpsilon(t, 1e6, pooled.Throughput(), 0.05)
	addSecond(3, 8e6)
	assert.Less(t, pooled.Throughput(), 3e6)
}

func TestExoPlayerIgnoresHintedParts(t *testing.T) {
	meter := ExoPlayer{MaxWeight: 2000, Initial: 1e6}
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
