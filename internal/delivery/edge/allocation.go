package edge

import (
	"math"

	"vaselka/internal/media"
)

// typicalDemand stands for the next viewer, so that an empty worker has a capacity.
var typicalDemand = demand{weight: 1, minBitrate: 300e3, maxBitrate: 3e6}

// budget is a resource, of which a viewer uses its bitrate plus perViewer.
type budget struct {
	// Ceilings keep the use at target, and admission keeps it below limit.
	target, limit float64
	perViewer     float64
}

// demand is the range of bitrates that a ceiling can give one connection, in bit/s.
type demand struct {
	// weight is the share of a viewer's media that the connection carries.
	weight                 float64
	minBitrate, maxBitrate float64
}

// allocation divides a worker's budgets among its viewers.
type allocation struct {
	// fairBitrate is the max-min fair share in bit/s. It is infinite if every demand fits.
	fairBitrate float64
	// fullRateCapacity and minRateCapacity are the numbers of connections like the present ones that fit without a
	// ceiling, and with the lowest one.
	fullRateCapacity, minRateCapacity float64
}

func allocate(demands []demand, budgets ...budget) allocation {
	var weight, minBitrate, maxBitrate float64
	for _, connection := range demands {
		weight += connection.weight
		minBitrate += connection.weight * connection.minBitrate
		maxBitrate += connection.weight * connection.maxBitrate
	}
	result, available := allocation{math.Inf(1), math.Inf(1), math.Inf(1)}, math.Inf(1)
	for _, resource := range budgets {
		countConnections := func(total, bitrate float64) float64 {
			return float64(len(demands)+1) * total / (bitrate + (weight+1)*resource.perViewer)
		}
		result.fullRateCapacity = min(result.fullRateCapacity, countConnections(resource.target, maxBitrate+typicalDemand.maxBitrate))
		result.minRateCapacity = min(result.minRateCapacity, countConnections(resource.limit, minBitrate+typicalDemand.minBitrate))
		available = min(available, resource.target-weight*resource.perViewer)
	}
	if maxBitrate > available {
		result.fairBitrate = findFairBitrate(demands, available)
	}
	return result
}

// findFairBitrate bisects for the highest ceiling under which the demands sum to at most available.
func findFairBitrate(demands []demand, available float64) float64 {
	var low, high float64
	for _, connection := range demands {
		high = max(high, connection.maxBitrate)
	}
	for range 10 {
		middle, sum := (low+high)/2, 0.0
		for _, connection := range demands {
			sum += connection.weight * min(max(middle, connection.minBitrate), connection.maxBitrate)
		}
		if sum > available {
			high = middle
		} else {
			low = middle
		}
	}
	return low
}

// selectCeiling returns the index of the highest rung that a viewer may play. Viewers' ranks are uniform in [0, 1],
// so their ceilings average fairBitrate, and a small change of it moves few of them.
func selectCeiling(ladder media.Ladder, fairBitrate, rank float64) int {
	index := len(ladder) - 1
	for index > 0 && fairBitrate <= float64(ladder[index-1].Bitrate)+rank*float64(ladder[index].Bitrate-ladder[index-1].Bitrate) {
		index--
	}
	return index
}
