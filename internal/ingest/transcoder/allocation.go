package transcoder

import (
	"cmp"
	"slices"

	"vaselka/internal/media"
)

const (
	// The high effort saves more in egress than it costs in CPU time from minLargeViewerCount viewers. A channel keeps it down to half as many.
	minLargeViewerCount = 140
	// maxHighEffortShare is the share of a node's capacity up to which it grants the high effort.
	maxHighEffortShare = 0.8
	// upgradeHeadroom is the factor on the added cost of an encoding that a pipeline does not have yet. It prevents oscillation.
	upgradeHeadroom = 1.3
)

// claim is what one pipeline asks of its node.
type claim struct {
	job      *job
	audience media.Audience
	// maxEstimate, unless it is 0, bounds job.estimateCores. The pipeline has been too slow for more.
	maxEstimate float64
	// costFactor is the measured cost over the estimated one.
	costFactor float64
	current    encoding
}

// selectRequestedRungs always has the lowest rung, which stands in for the others.
func (c *claim) selectRequestedRungs() media.RungSet {
	return c.audience.Rungs&media.RungSet(1<<len(c.job.Rungs)-1) | 1
}

// listUpgrades returns the encodings of one effort that improve on the lowest rung at the low effort, in ascending order.
func (c *claim) listUpgrades(encoder string, level effort) (upgrades []encoding) {
	requested := c.selectRequestedRungs()
	switch {
	case level == effortLow:
		for index := 1; index < len(c.job.Rungs); index++ {
			if requested.Contains(index) {
				upgrades = append(upgrades, encoding{requested & media.RungSet(2<<index-1), level})
			}
		}
	case encoder != DefaultEncoder:
	case level == effortNormal, c.audience.ViewerCount >= minLargeViewerCount, c.current.Effort == effortHigh && c.audience.ViewerCount >= minLargeViewerCount/2:
		upgrades = []encoding{{requested, level}}
	}
	return upgrades
}

// allocateCores returns the encoding of each claim. Every pipeline gets its lowest rung. The remaining cores go to the requested rungs,
// then to the normal effort, and then to the high one, each time in the order of the audiences.
func allocateCores(encoder string, capacityCores float64, claims []*claim) map[*claim]encoding {
	claims = slices.SortedStableFunc(slices.Values(claims), func(a, b *claim) int { return cmp.Compare(b.audience.ViewerCount, a.audience.ViewerCount) })
	granted, usedCores := make(map[*claim]encoding, len(claims)), 0.0
	for _, next := range claims {
		granted[next] = encoding{1, effortLow}
		usedCores += next.costFactor * next.job.estimateCores(encoder, granted[next])
	}
	for level, budget := range [...]float64{effortLow: capacityCores, effortNormal: capacityCores, effortHigh: maxHighEffortShare * capacityCores} {
		for _, next := range claims {
			for _, upgrade := range next.listUpgrades(encoder, effort(level)) {
				estimate := next.job.estimateCores(encoder, upgrade)
				addedCores := next.costFactor * (estimate - next.job.estimateCores(encoder, granted[next]))
				requiredCores := addedCores
				if upgrade.Effort > next.current.Effort || upgrade.Rungs&^next.current.Rungs != 0 {
					requiredCores *= upgradeHeadroom
				}
				if usedCores+requiredCores <= budget && (next.maxEstimate == 0 || estimate <= next.maxEstimate) {
					granted[next], usedCores = upgrade, usedCores+addedCores
				}
			}
		}
	}
	return granted
}
