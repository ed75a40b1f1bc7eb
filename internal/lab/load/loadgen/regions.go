package loadgen

import (
	"net/netip"
	"slices"
	"strings"

	"vaselka/internal/lab/experiment/scenario"
)

// Region describes the network position of some viewers.
type Region struct {
	// HasServer reports whether the server at host:port is in the region.
	HasServer func(authority string) bool
	// SourcePrefix, if valid, replaces that of Config.
	SourcePrefix netip.Prefix
}

// findRegion returns nil for a viewer who is equally near to all servers.
func (c *Config) findRegion(planned scenario.Viewer) *Region { return c.Regions[planned.Region] }

// listRouterURLs returns the routers in the order in which a viewer tries them, as a DNS name with health checks would: those
// of its region first. Viewers are spread over those, and over the others.
func (c *Config) listRouterURLs(planned scenario.Viewer) []string {
	var near, far []string
	for _, baseURL := range c.PlaybackURLs {
		if _, authority, _ := strings.Cut(baseURL, "://"); c.findRegion(planned).HasServer(authority) {
			near = append(near, baseURL)
		} else {
			far = append(far, baseURL)
		}
	}
	rotate := func(urls []string) []string {
		index := planned.Seed % uint64(max(len(urls), 1))
		return slices.Concat(urls[index:], urls[:index])
	}
	return append(rotate(near), rotate(far)...)
}
