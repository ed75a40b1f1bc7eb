package trace

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// syntheticProfile parameterizes a log-normal random walk with outages and bursts of loss. Probabilities are per
// second. The values are invented; they are not fitted to a recording.
type syntheticProfile struct {
	name              string
	medianBandwidth   float64
	medianRTT         time.Duration
	outageProbability float64
	lossProbability   float64
}

var syntheticProfiles = []syntheticProfile{
	{"synthetic-3g", 1.2e6, 110 * time.Millisecond, 0.008, 0.02},
	{"synthetic-4g", 8e6, 55 * time.Millisecond, 0.003, 0.015},
	{"synthetic-5g", 80e6, 35 * time.Millisecond, 0.003, 0.01},
}

// GenerateSets returns the sets synthetic-3g, synthetic-4g and synthetic-5g, each with traceCount traces of at
// least the given duration. They serve demonstrations and tests, and say nothing about real networks.
func GenerateSets(seed uint64, traceCount int, duration time.Duration) []Set {
	sets := make([]Set, len(syntheticProfiles))
	for profileIndex, profile := range syntheticProfiles {
		sets[profileIndex].Name = profile.name
		for traceIndex := range traceCount {
			random := rand.New(rand.NewPCG(seed, uint64(profileIndex)<<32|uint64(traceIndex)))
			name := fmt.Sprintf("%s-%03d", profile.name, traceIndex)
			trace := New(profile.name, name, profile.generateRows(random, duration))
			sets[profileIndex].Traces = append(sets[profileIndex].Traces, trace)
		}
	}
	return sets
}

func (p syntheticProfile) generateRows(random *rand.Rand, duration time.Duration) []Row {
	const correlation, logDeviation, meanOutageSeconds = 0.9, 0.7, 2.5
	rows := make([]Row, max(1, int(math.Ceil(duration.Seconds()))))
	deviation, outageRowCount := random.NormFloat64(), 0
	for index := range rows {
		deviation = correlation*deviation + math.Sqrt(1-correlation*correlation)*random.NormFloat64()
		rows[index] = Row{
			Duration:  time.Second,
			Bandwidth: p.medianBandwidth * math.Exp(logDeviation*deviation),
			RTT:       time.Duration(float64(p.medianRTT) * math.Exp(0.2*random.NormFloat64())),
		}
		if outageRowCount == 0 && random.Float64() < p.outageProbability {
			outageRowCount = 1 + int(meanOutageSeconds*random.ExpFloat64())
		}
		if outageRowCount > 0 {
			outageRowCount--
			rows[index].Bandwidth = 0
		} else if random.Float64() < p.lossProbability {
			rows[index].LossRate = 0.2
		}
	}
	return rows
}

// GenerateSteadySet returns the set "steady": lossless constant links whose bandwidths in bit/s and RTTs are spread
// evenly, and independently of each other, over the given ranges.
func GenerateSteadySet(minBandwidth, maxBandwidth float64, minRTT, maxRTT time.Duration) Set {
	const stepCount = 16
	set := Set{Name: "steady"}
	for index := range stepCount * stepCount {
		bandwidth := minBandwidth + (maxBandwidth-minBandwidth)*float64(index/stepCount)/(stepCount-1)
		rtt := minRTT + (maxRTT-minRTT)*time.Duration(index%stepCount)/(stepCount-1)
		set.Traces = append(set.Traces, NewConstant(set.Name, bandwidth, rtt))
	}
	return set
}
