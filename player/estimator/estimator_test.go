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
