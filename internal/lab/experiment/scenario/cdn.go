package scenario

import (
	"fmt"
	"slices"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/network/cache"
)

// CDN is a pathway of the local cluster. The CDNs of a scenario share all viewers equally.
type CDN struct {
	Name string `yaml:"name"`
	// Tiers are its caches, from the viewers to the edges.
	Tiers   []cache.Kind `yaml:"tiers"`
	Outages []CDNOutage  `yaml:"outages"`
}

// CDNOutage is a period in which a CDN's first tier answers nothing, or adds Delay to each response.
type CDNOutage struct {
	At       time.Duration `yaml:"at"`
	Duration time.Duration `yaml:"duration"`
	Delay    time.Duration `yaml:"delay"`
}

func (s *Scenario) validateCDN(v *validator, index int) {
	described, path := s.CDNs[index], fmt.Sprintf("cdns[%d].", index)
	isFirst := slices.IndexFunc(s.CDNs, func(other CDN) bool { return other.Name == described.Name }) == index
	v.require(topology.IsValidLabel(described.Name) && described.Name != metadata.EdgesPathway && isFirst, path+"name", described.Name, "a name of its own")
	v.require(!s.Protocol.UsesTLS(), "protocol", s.Protocol, "http1 or http2, because the caches have no TLS")
	v.require(len(described.Tiers) > 0, path+"tiers", "empty", "a list such as [varnish, nginx]")
	for tierIndex, kind := range described.Tiers {
		requireOneOf(v, fmt.Sprintf("%stiers[%d]", path, tierIndex), kind, cache.ListKinds()...)
	}
	var previousEnd time.Duration
	for outageIndex, outage := range described.Outages {
		path := fmt.Sprintf("%soutages[%d].", path, outageIndex)
		requireRange(v, path+"at", outage.At, previousEnd, s.Duration)
		requireRange(v, path+"duration", outage.Duration, time.Millisecond, s.Duration)
		requireRange(v, path+"delay", outage.Delay, 0, s.Duration)
		v.require(outage.Delay == 0 || len(described.Tiers) > 0 && described.Tiers[0].IsModel(), path+"delay", outage.Delay, "none, unless the first tier is a model")
		previousEnd = outage.At + outage.Duration
	}
}
