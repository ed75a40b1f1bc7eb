package scenario

import (
	"math"
	"slices"
)

// stratumCount is the number of intervals of the popularity distribution that one shard draws from. More intervals
// balance the channel counts of shards better, and each adds about one channel to every shard.
const stratumCount = 8

// popularity draws channels for one shard.
//
// If every shard drew from the whole Zipf distribution, every edge would subscribe to nearly every channel. The
// cumulative distribution is therefore cut into stratumCount intervals of equal probability per shard, and each shard
// draws from its own intervals only. Shards have equal numbers of viewers, so the sum over shards is still Zipf.
type popularity struct {
	// cumulative[i] is the probability of the channels with numbers up to i+1.
	cumulative []float64
	shard      Shard
}

func newPopularity(channels Channels, shard Shard) popularity {
	cumulative := make([]float64, channels.Count)
	sum := 0.0
	for index := range cumulative {
		sum += math.Pow(float64(index+1), -channels.ZipfExponent)
		cumulative[index] = sum
	}
	for index := range cumulative {
		cumulative[index] /= sum
	}
	return popularity{cumulative: cumulative, shard: shard}
}

// selectChannel maps a draw in [0, 1) to a channel number.
func (p popularity) selectChannel(draw float64) int {
	stratum, fraction := math.Modf(draw * stratumCount)
	interval := p.shard.Index
	if int(stratum)%2 == 1 {
		// Later intervals hold more channels, so the order of shards alternates.
		interval = p.shard.Count - 1 - p.shard.Index
	}
	quantile := (stratum + (float64(interval)+fraction)/float64(p.shard.Count)) / stratumCount
	index, _ := slices.BinarySearch(p.cumulative, quantile)
	return min(index, len(p.cumulative)-1) + 1
}
