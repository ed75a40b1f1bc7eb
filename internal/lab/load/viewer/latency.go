package viewer

import "time"

const (
	fineBucketWidth   = 10 * time.Millisecond
	fineBucketCount   = 400
	coarseBucketWidth = 500 * time.Millisecond
	coarseBucketCount = 112
	fineLimit         = fineBucketCount * fineBucketWidth
)

// latencyHistogram holds the seconds spent at each latency: in steps of 10 ms up to 4 s, and then of 500 ms up to
// a minute. It has a fixed size of 2 KiB, because there is one per viewer.
type latencyHistogram [fineBucketCount + coarseBucketCount]float32

func (h *latencyHistogram) add(latency, duration time.Duration) {
	index := max(0, latency) / fineBucketWidth
	if latency >= fineLimit {
		index = fineBucketCount + min((latency-fineLimit)/coarseBucketWidth, coarseBucketCount-1)
	}
	h[index] += float32(duration) / float32(time.Second)
}

// median returns the middle of the bucket that holds the median.
func (h *latencyHistogram) median() time.Duration {
	total := 0.0
	for _, seconds := range h {
		total += float64(seconds)
	}
	var index time.Duration
	for sum := float64(h[0]); sum < total/2; sum += float64(h[index]) {
		index++
	}
	if index < fineBucketCount {
		return index*fineBucketWidth + fineBucketWidth/2
	}
	return fineLimit + (index-fineBucketCount)*coarseBucketWidth + coarseBucketWidth/2
}
