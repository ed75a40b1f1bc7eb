package admission

import "math"

const (
	// The next viewer is assumed to be like the present ones. These bitrates stand for it on an empty edge.
	typicalMinBitrate = 300e3
	typicalMaxBitrate = 3e6

	// A fair bitrate is one of levelCount levels, of which 32 make a doubling, from minFairBitrate to 1 Gbit/s.
	levelCount      = 704
	levelShift      = 23 - 5
	minLevelBitrate = 1 << 14
	minFairBitrate  = minLevelBitrate / heldWeight

	// A viewer keeps a rung that it holds down to 1/heldWeight of the fair bitrate that a step up to it needs. That exceeds
	// the span of a ladder, so a crowd stays on the lowest rung before any playing viewer steps down.
	heldWeight = 64
)

// Entitlement is what distinguishes the ceilings of an edge's viewers.
type Entitlement struct {
	// rank is uniform in [0, 1). When the fair bitrate lies between two rungs, the low ranks get the upper one.
	rank float32
	// heldBitrate is a decaying maximum of the bitrate that the viewer has played within its fair share.
	heldBitrate float32
}

// Ladder holds the measured bitrates of a channel's rungs in bit/s, in ascending order. It is immutable.
type Ladder []float64

// calculateThreshold returns the fair bitrate above which a viewer may play the rung at index, which is not 0.
// Viewers' ranks are uniform in [0, 1], so their ceilings average the fair bitrate, and a small change moves few.
func (l Ladder) calculateThreshold(index int, viewer Entitlement) float64 {
	threshold := l[index-1] + float64(viewer.rank)*(l[index]-l[index-1])
	if threshold < float64(viewer.heldBitrate) {
		return threshold / heldWeight
	}
	return threshold
}

// SelectCeiling returns the index of the highest rung that a viewer may play.
func (l Ladder) SelectCeiling(fairBitrate float64, viewer Entitlement) int {
	index := len(l) - 1
	for index > 0 && fairBitrate <= l.calculateThreshold(index, viewer) {
		index--
	}
	return index
}

// convertToLevel rounds down. The bits of a floating-point number are nearly its logarithm.
func convertToLevel(bitrate float64) int {
	bits := math.Float32bits(float32(max(bitrate, minFairBitrate))) - math.Float32bits(minFairBitrate)
	return min(int(bits>>levelShift), levelCount-1)
}

func convertToBitrate(level int) float64 {
	return float64(math.Float32frombits(math.Float32bits(minFairBitrate) + uint32(level)<<levelShift))
}

// demand is the media that a set of viewers takes, in bit/s, as a function of the fair bitrate.
type demand struct {
	viewerCount float64
	// minBitrate and maxBitrate are the sums under the lowest ceiling and without one.
	minBitrate, maxBitrate float64
	// playedBitrate is the sum of the rungs that are being played.
	playedBitrate float64
	// heldBitrate is the sum of the steps that viewers hold, with a margin for their rounding.
	heldBitrate float64
	// steps holds the growth of the sum when the fair bitrate exceeds each level.
	steps [levelCount]float32
	// overheadBitrate is a viewer's mean output besides media: playlists and response heads.
	overheadBitrate float64
}

// addViewer adds a viewer whom a ceiling can move between the rungs at minIndex and maxIndex.
func (d *demand) addViewer(ladder Ladder, minIndex, maxIndex int, viewer Entitlement) {
	d.viewerCount++
	d.minBitrate += ladder[minIndex]
	d.maxBitrate += ladder[maxIndex]
	for index := minIndex + 1; index <= maxIndex; index++ {
		threshold, step := ladder.calculateThreshold(index, viewer), ladder[index]-ladder[index-1]
		if d.steps[convertToLevel(threshold)] += float32(step); threshold < ladder[index-1] {
			d.heldBitrate += step * 1.001
		}
	}
}

func (d *demand) add(other *demand) {
	d.overheadBitrate += (other.overheadBitrate - d.overheadBitrate) * (other.viewerCount + 1) / (d.viewerCount + other.viewerCount + 1)
	d.viewerCount += other.viewerCount
	d.minBitrate += other.minBitrate
	d.maxBitrate += other.maxBitrate
	for level, step := range other.steps {
		d.steps[level] += step
	}
}

// allocation divides one resource among the viewers of a demand.
type allocation struct {
	// fairBitrate is the max-min fair share in bit/s. It is infinite if all demand fits.
	fairBitrate float64
	// fullRateCapacity is the number of viewers that fit into the target without a ceiling, and minRateCapacity the
	// number that fit into the capacity with the lowest one.
	fullRateCapacity, minRateCapacity float64
}

// allocate takes a resource of which a viewer uses its bitrate plus costPerViewer.
func (d *demand) allocate(target, capacity, costPerViewer float64) allocation {
	result := allocation{
		fairBitrate:      math.Inf(1),
		fullRateCapacity: target / (costPerViewer + (d.maxBitrate+typicalMaxBitrate)/(d.viewerCount+1)),
		minRateCapacity:  capacity / (costPerViewer + (d.minBitrate+typicalMinBitrate)/(d.viewerCount+1)),
	}
	available := target - d.viewerCount*costPerViewer - d.minBitrate
	for level, step := range d.steps {
		if available -= float64(step); available < 0 && step > 0 {
			result.fairBitrate = convertToBitrate(level)
			break
		}
	}
	return result
}
