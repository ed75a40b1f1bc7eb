package abr

import (
	"math"

	"vaselka/internal/media"
)

const (
	// maxHeadroom is the ratio of usable throughput to bitrate above which a rung is no more likely to last.
	maxHeadroom = 2
	// A link that has nearly emptied the buffer, with a lag over outageLagSeconds, is likely to do so again. Each such
	// segment adds outagePenalty, up to maxPenalty, which decays with the time constant penaltySeconds.
	outageLagSeconds = 1.7
	outagePenalty    = 2.4
	maxPenalty       = 8
	penaltySeconds   = 60
)

// stepUpCredit postpones a step up until it has paid for its switch. Each rung that the link could carry earns credit
// for the quality, the square root of the bitrate, that the viewer goes without. The credit is weighted by the rung's
// headroom, and is lost when the link could not carry the rung. A large and safe step is therefore taken at once, and
// a marginal one only after the link has held for a long time.
type stepUpCredit struct {
	credits [media.MaxRungCount]float64
	// cost is the credit that the next step needs.
	cost float64
	// Credit is earned 1+penalty times more slowly.
	penalty float64
}

// updatePenalty is called once per segment, elapsed seconds after the last call.
func (c *stepUpCredit) updatePenalty(lag, elapsed float64) {
	if c.penalty *= math.Exp(-elapsed / penaltySeconds); lag > outageLagSeconds {
		c.penalty = min(c.penalty+outagePenalty, maxPenalty)
	}
}

// update adds elapsed seconds on rung, in which the link had usableThroughput and could have carried safeRung. It
// reports whether to step up to safeRung.
func (c *stepUpCredit) update(bitrates []float64, rung, safeRung int, usableThroughput, elapsed float64) (isDue bool) {
	clear(c.credits[len(bitrates):]) // The ladder may have become shorter.
	for candidate, bitrate := range bitrates {
		if candidate <= rung || candidate > safeRung {
			c.credits[candidate] = 0
			continue
		}
		gain := (math.Sqrt(bitrate) - math.Sqrt(bitrates[rung])) / math.Sqrt(bitrates[len(bitrates)-1])
		headroom := min(maxHeadroom, usableThroughput/bitrate)
		c.credits[candidate] += elapsed * gain * headroom * headroom * headroom / (1 + c.penalty)
		isDue = isDue || c.credits[candidate] >= c.cost
	}
	return isDue
}
