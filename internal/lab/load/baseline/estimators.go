package baseline

import (
	"cmp"
	"math"
	"slices"

	"vaselka/player/estimator"
)

const (
	initialThroughput = 1e6
	// minTransferSeconds keeps a response that arrived in one read from counting as infinitely fast.
	minTransferSeconds = 0.001
)

// ewma is an exponentially weighted moving average with a correction for its zero start, as in hls.js and dash.js.
type ewma struct{ estimate, totalWeight float64 }

func (e *ewma) add(halfLife, weight, value float64) {
	decay := math.Exp2(-weight / halfLife)
	e.estimate = decay*e.estimate + (1-decay)*value
	e.totalWeight += weight
}

func (e *ewma) get(halfLife float64) float64 {
	return e.estimate / (1 - math.Exp2(-e.totalWeight/halfLife))
}

// DualAverage is the lower of a fast and a slow moving average.
type DualAverage struct {
	FastHalfLife, SlowHalfLife float64
	// Initial is the estimate before the first sample.
	Initial    float64
	fast, slow ewma
}

func (d *DualAverage) add(weight, throughput float64) {
	d.fast.add(d.FastHalfLife, weight, throughput)
	d.slow.add(d.SlowHalfLife, weight, throughput)
}

// Throughput implements estimator.Estimator.
func (d *DualAverage) Throughput() float64 {
	if d.fast.totalWeight == 0 {
		return d.Initial
	}
	return min(d.fast.get(d.FastHalfLife), d.slow.get(d.SlowHalfLife))
}

// HLSJSEstimator is the estimator of hls.js 1.7: one sample per part, weighted by its download time, from which the usual
// time to first byte is subtracted.
type HLSJSEstimator struct {
	DualAverage
	firstByteDelay ewma
}

// FirstByteDelay returns the usual time from a request to its first byte.
func (h *HLSJSEstimator) FirstByteDelay() float64 {
	if h.firstByteDelay.totalWeight == 0 {
		return 0.1
	}
	return h.firstByteDelay.get(h.SlowHalfLife)
}

// AddSample implements estimator.Estimator.
func (h *HLSJSEstimator) AddSample(sample *estimator.Sample) {
	delay := sample.FirstByteTime - sample.RequestTime
	if !sample.IsPartial {
		h.firstByteDelay.add(h.SlowHalfLife, math.Sqrt2*math.Exp(-delay*delay/2), max(delay, 0.005))
	}
	duration := max(sample.EndTime-sample.RequestTime-min(delay, h.FirstByteDelay()), minTransferSeconds)
	h.add(duration, 8*sample.ByteCount/duration)
}

// Reset replaces the estimate, as hls.js does when it abandons a download.
func (h *HLSJSEstimator) Reset(throughput float64) {
	h.Initial, h.fast, h.slow = throughput, ewma{}, ewma{}
}

// DashJSEstimator is the low-latency estimator of dash.js 5: one sample per segment, the mean of its chunks' rates.
type DashJSEstimator struct {
	DualAverage
	// LastSample is the newest segment's throughput, unsmoothed.
	LastSample float64

	rateSum, downloadTime float64
	chunkCount            int
}

// AddSample implements estimator.Estimator.
func (d *DashJSEstimator) AddSample(sample *estimator.Sample) {
	if duration := sample.EndTime - sample.FirstByteTime; duration > minTransferSeconds {
		d.rateSum += 8 * sample.ByteCount / duration
		d.downloadTime += duration
		d.chunkCount++
	}
	if (sample.EndsSegment || sample.IsPartial) && d.chunkCount > 0 {
		const weightPerSecond = 1.5
		d.LastSample = d.rateSum / float64(d.chunkCount)
		d.add(weightPerSecond*d.downloadTime, d.LastSample)
		d.rateSum, d.downloadTime, d.chunkCount = 0, 0, 0
	}
}

// ExoPlayerEstimator is Media3's DefaultBandwidthMeter: a sliding median, weighted by the square root of each transfer's
// size. A transfer that the server may have held gives no sample.
type ExoPlayerEstimator struct {
	MaxWeight float64
	// Initial is the estimate until enough has been measured.
	Initial float64

	samples, sorted      []weightedValue
	totalWeight          float64
	totalTime, byteCount float64
	estimate             float64
}

type weightedValue struct{ weight, value float64 }

// AddSample implements estimator.Estimator.
func (e *ExoPlayerEstimator) AddSample(sample *estimator.Sample) {
	const minTotalTime, minByteCount = 2, 512 << 10
	duration := sample.EndTime - sample.FirstByteTime
	if sample.IsHinted || duration < minTransferSeconds {
		return
	}
	weight := math.Sqrt(sample.ByteCount)
	e.samples = append(e.samples, weightedValue{weight: weight, value: 8 * sample.ByteCount / duration})
	for e.totalWeight += weight; e.totalWeight > e.MaxWeight; {
		excess := e.totalWeight - e.MaxWeight
		if excess < e.samples[0].weight {
			e.samples[0].weight, e.totalWeight = e.samples[0].weight-excess, e.MaxWeight
		} else {
			e.totalWeight -= e.samples[0].weight
			e.samples = slices.Delete(e.samples, 0, 1)
		}
	}
	e.totalTime, e.byteCount = e.totalTime+duration, e.byteCount+sample.ByteCount
	if e.totalTime >= minTotalTime || e.byteCount >= minByteCount {
		e.estimate = e.findMedian()
	}
}

func (e *ExoPlayerEstimator) findMedian() float64 {
	e.sorted = append(e.sorted[:0], e.samples...)
	slices.SortFunc(e.sorted, func(a, b weightedValue) int { return cmp.Compare(a.value, b.value) })
	index := 0
	for weight := e.sorted[0].weight; weight < e.totalWeight/2; weight += e.sorted[index].weight {
		index++
	}
	return e.sorted[index].value
}

// Throughput implements estimator.Estimator.
func (e *ExoPlayerEstimator) Throughput() float64 { return cmp.Or(e.estimate, e.Initial) }

// RobustHarmonic is RobustMPC's predictor: the harmonic mean of the last segments' throughputs, divided by one plus
// its largest recent relative error.
type RobustHarmonic struct {
	WindowLength int

	segment            transferSum
	samples, errors    []float64
	harmonic, estimate float64
}

// AddSample implements estimator.Estimator.
func (r *RobustHarmonic) AddSample(sample *estimator.Sample) {
	bitCount, busyTime := sample.MeasureService()
	r.segment = transferSum{r.segment.bitCount + bitCount, r.segment.busyTime + busyTime}
	if (!sample.EndsSegment && !sample.IsPartial) || r.segment.bitCount == 0 {
		return
	}
	throughput := r.segment.bitCount / r.segment.busyTime
	r.segment = transferSum{}
	r.errors = r.slide(r.errors, math.Abs(cmp.Or(r.harmonic, throughput)-throughput)/throughput)
	r.samples = r.slide(r.samples, throughput)
	inverseSum := 0.0
	for _, value := range r.samples {
		inverseSum += 1 / value
	}
	r.harmonic = float64(len(r.samples)) / inverseSum
	r.estimate = r.harmonic / (1 + slices.Max(r.errors))
}

func (r *RobustHarmonic) slide(window []float64, value float64) []float64 {
	return append(slices.Delete(window, 0, max(0, len(window)+1-r.WindowLength)), value)
}

// Throughput implements estimator.Estimator.
func (r *RobustHarmonic) Throughput() float64 { return cmp.Or(r.estimate, initialThroughput) }

type transferSum struct{ bitCount, busyTime float64 }
