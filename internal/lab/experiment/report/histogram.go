package report

import (
	"maps"
	"math"
	"slices"
)

// Histogram is a mergeable distribution of values that are not negative, with a relative error of at most 0.1%.
// It maps a bucket index to a weight.
type Histogram map[int]float64

const (
	bucketGrowth = 0.002
	// Values below minValue, such as the stall ratio of most viewers, are recorded as 0.
	minValue = 1e-6
)

// Add records one value.
func (h Histogram) Add(value float64) { h.AddWeighted(value, 1) }

// AddWeighted records a value that counts weight times, such as the seconds for which it lasted.
func (h Histogram) AddWeighted(value, weight float64) {
	index := 0
	if value >= minValue {
		index = 1 + int(math.Round(math.Log(value/minValue)/bucketGrowth))
	}
	h[index] += weight
}

// Merge adds the values of other, each with its weight multiplied by scale.
func (h Histogram) Merge(other Histogram, scale float64) {
	for index, weight := range other {
		h[index] += weight * scale
	}
}

// Quantiles returns, for each fraction in ascending order, the smallest value that has at least that fraction
// of the weight at or below it. An empty histogram gives zeros.
func (h Histogram) Quantiles(fractions ...float64) []float64 {
	indexes := slices.Sorted(maps.Keys(h))
	total := 0.0
	for _, index := range indexes {
		total += h[index]
	}
	values := make([]float64, len(fractions))
	sum, next := 0.0, 0
	for _, index := range indexes {
		const tolerance = 1e-9
		for sum += h[index]; next < len(fractions) && sum >= (fractions[next]-tolerance)*total; next++ {
			if index > 0 {
				values[next] = minValue * math.Exp(float64(index-1)*bucketGrowth)
			}
		}
	}
	return values
}

// Quantile is Quantiles for one fraction.
func (h Histogram) Quantile(fraction float64) float64 { return h.Quantiles(fraction)[0] }
