package scenario

import (
	"math"
	"slices"
)

// popularity draws channels for one shard.
//
// If every shard drew from the whole Zipf distribution, every edge would subscribe to nearly every channel. Each
// shard therefore has its own channels, whose probabilities sum to 1/Shard.Count. Shards have equal numbers of
// viewers, so the sum over shards is still Zipf. There are fewer than Channels.Count + Shard.Count pairs of a
// channel and a shard, and the channel counts of two shards differ little.
type popularity struct {
	// channelNumbers is ascending. cumulative[i] is the shard's probability of channelNumbers[:i+1].
	channelNumbers []int
	cumulative     []float64
}

func newPopularity(channels Channels, shard Shard) popularity {
	var result popularity
	sum := 0.0
	for index, share := range assignChannelShares(computeZipfProbabilities(channels), shard) {
		if share > 0 {
			sum += share * float64(shard.Count)
			result.channelNumbers, result.cumulative = append(result.channelNumbers, index+1), append(result.cumulative, sum)
		}
	}
	return result
}

func computeZipfProbabilities(channels Channels) []float64 {
	probabilities := make([]float64, channels.Count)
	sum := 0.0
	for index := range probabilities {
		probabilities[index] = math.Pow(float64(index+1), -channels.ZipfExponent)
		sum += probabilities[index]
	}
	for index := range probabilities {
		probabilities[index] /= sum
	}
	return probabilities
}

// assignChannelShares returns the part of each channel's probability that belongs to shard.
//
// Channels are assigned whole and round-robin, from the least popular, until one exceeds its shard's unassigned
// probability. The remaining channels are concatenated, and divided among the shards' unassigned probabilities.
func assignChannelShares(probabilities []float64, shard Shard) []float64 {
	shares := make([]float64, len(probabilities))
	unassigned := slices.Repeat([]float64{1 / float64(shard.Count)}, shard.Count)
	dividedCount := len(probabilities)
	for ; dividedCount > 0; dividedCount-- {
		index := dividedCount - 1
		shardIndex := index % shard.Count
		if probabilities[index] > unassigned[shardIndex] {
			break
		}
		unassigned[shardIndex] -= probabilities[index]
		if shardIndex == shard.Index {
			shares[index] = probabilities[index]
		}
	}
	shardStart, channelStart := 0.0, 0.0
	for _, probability := range unassigned[:shard.Index] {
		shardStart += probability
	}
	for index, probability := range probabilities[:dividedCount] {
		shares[index] = max(0, min(channelStart+probability, shardStart+unassigned[shard.Index])-max(channelStart, shardStart))
		channelStart += probability
	}
	return shares
}

// selectChannel maps a draw in [0, 1) to a channel number.
func (p popularity) selectChannel(draw float64) int {
	index, _ := slices.BinarySearch(p.cumulative, draw)
	return p.channelNumbers[min(index, len(p.channelNumbers)-1)]
}
