package abr

import (
	"math"

	"vaselka/internal/media"
)

// maxHeadroom is the ratio of usable throughput to bitrate above which a rung is no more likely to last.
const maxHeadroom = 2

// stepUpCredit postpones a step up until it has paid for its switch. Each rung that the link could carry earns credit
// for the quality, the square root of the bitrate, that the viewer goes without. The credit is weighted by the rung's
// headroom, and is lost when the link could not carry the rung. A large and safe step is therefore taken at once, and
// a marginal one only after the link has held for a long time.
type stepUpCredit struct {
	credits [media.MaxRungCount]float64
	// cost is the credit that the next step needs.
	cost float64
}

// update adds elapsed seconds on rung, in which the link had usableThroughput and could have carried safeRung. It
// reports whether to step up to safeRung.
func (c *stepUpCredit) update(bitrates []float64, rung, safeRung int, usableThroughput, elapsed float64) (isDue bool) {
	for candidate, bitrate := range bitrates {
		if candidate <= rung || candidate > safeRung {
			c.credits[candidate] = 0
			continue
		}
		gain := (math.Sqrt(bitrate) - math.Sqrt(bitrates[rung])) / math.Sqrt(bitrates[len(bitrates)-1])
		headroom := min(maxHeadroom, usableThroughput/bitrate)
		c.credits[candidate] += elapsed * gain * headroom * headroom * headroom
		isDue = isDue || c.credits[candidate] >= c.cost
	}
	return isDue
}
