package scenario

import (
	"fmt"
	"math"
	"net/netip"
)

// maxRegionCount gives the viewers of each region their own range of addresses.
const maxRegionCount = 64

// SelectHostRegion returns the number of the region in which a channel's host is, or 0 without regions. Both count from 1.
func (s *Scenario) SelectHostRegion(channelNumber int) int {
	if s.Cluster.RegionCount == 0 {
		return 0
	}
	return (channelNumber-1)%s.Cluster.RegionCount + 1
}

// selectViewerRegion returns the number of the region in which a slot's viewers are, or 0 without regions.
func (s *Schedule) selectViewerRegion(audience *Audience, slotNumber int) int {
	switch count := s.scenario.Cluster.RegionCount; {
	case count == 0:
		return 0
	case s.shard.Region > 0:
		return s.shard.Region
	case audience.Region > 0:
		return audience.Region
	default:
		// The history's sample is every Nth slot, and multiples of the golden ratio spread any such sequence evenly.
		_, fraction := math.Modf(float64(slotNumber) * math.Phi)
		return int(fraction*float64(count)) + 1
	}
}

// GetViewerPrefix returns the loopback addresses from which the viewers of a region connect to a local cluster.
func GetViewerPrefix(regionNumber int) netip.Prefix {
	return netip.MustParsePrefix(fmt.Sprintf("127.%d.0.0/16", 63+regionNumber))
}
