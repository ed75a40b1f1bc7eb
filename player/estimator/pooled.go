package estimator

import "math"

const (
	initialThroughput = 1e6
	// jitterAllowance is the delay of a first byte that is put down to the round trip and not to the link's rate.
	jitterAllowance = 0.3
	// A first read above maxPacketReadSize, such as a whole TLS record, hides when the first packet arrived.
	maxPacketReadSize = 3000
	// minBusyTime keeps a burst that arrived in one read from counting as infinitely fast.
	minBusyTime = 0.001
)

// Pooled divides the bytes received by the time for which the link was busy with them. Both sums decay with the
// wall clock, so an idle link's estimate is as recent as a saturated one's. It is the lower of two such ratios.
type Pooled struct {
	FastHalfLife, SlowHalfLife float64

	fast, slow pool
	updateTime float64
}

type pool struct{ bitCount, busyTime float64 }

func (p *pool) add(decay, bitCount, busyTime float64) {
	p.bitCount, p.busyTime = p.bitCount*decay+bitCount, p.busyTime*decay+busyTime
}

// AddSample implements Estimator.
func (p *Pooled) AddSample(sample *Sample) {
	bitCount, busyTime := sample.MeasureService()
	elapsed := sample.EndTime - p.updateTime
	p.updateTime = sample.EndTime
	p.fast.add(math.Exp2(-elapsed/p.FastHalfLife), bitCount, busyTime)
	p.slow.add(math.Exp2(-elapsed/p.SlowHalfLife), bitCount, busyTime)
}

// Throughput implements Estimator.
func (p *Pooled) Throughput() float64 {
	if p.fast.busyTime == 0 {
		return initialThroughput
	}
	return min(p.fast.bitCount/p.fast.busyTime, p.slow.bitCount/p.slow.busyTime)
}

// MeasureService returns the bits that the link delivered for this response and the time that it spent on them,
// without the time for which the server held the request or the link served the previous response.
func (s *Sample) MeasureService() (bitCount, busyTime float64) {
	allowance := jitterAllowance
	if s.FirstReadByteCount > maxPacketReadSize {
		allowance = s.PathLag
	}
	start := max(s.PreviousEndTime, min(s.FirstByteTime, s.DueTime+allowance))
	return 8 * s.ByteCount, max(s.EndTime-start, minBusyTime)
}
