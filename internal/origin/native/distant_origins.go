package native

import (
	"slices"

	"vaselka/internal/cluster/topology"
)

// MaxHomeAttemptCount consecutive attempts without a connection suggest that all of a region's origins have failed, and not one zone.
const MaxHomeAttemptCount = 4

// distantOrigins gives an adapter's attempts to other regions while no origin of its own accepts a connection, because the registrations
// of lost origins outlast the backlog. The attempts then alternate, and a distant origin only forwards to a writer that works.
type distantOrigins struct {
	// homeFailureCount counts the attempts at PublisherConfig.ListOrigins since the last one that opened a connection.
	homeFailureCount int
	// nextIndex is that of the next origin to try in PublisherConfig.ListDistantOrigins.
	nextIndex int
}

func (c *connector) listDistantOrigins() []topology.Node {
	if c.config.ListDistantOrigins == nil {
		return nil
	}
	return c.config.ListDistantOrigins()
}

// recordHomeAttempt runs after each attempt.
func (c *connector) recordHomeAttempt(address string) {
	switch {
	case c.config.ListDistantOrigins == nil || !slices.Contains(c.listAddresses(), address):
	case c.hasConnected:
		c.distant = distantOrigins{}
	default:
		c.distant.homeFailureCount++
	}
}

// selectDistantAddress returns "" if the attempt after the one at previous belongs to home.
func (c *connector) selectDistantAddress(home []string, previous string) string {
	isHomeSilent := !slices.ContainsFunc(home, func(address string) bool { return !c.silent.contains(address) })
	if c.distant.homeFailureCount < min(len(home), MaxHomeAttemptCount) || !isHomeSilent && !slices.Contains(home, previous) {
		return ""
	}
	origins := c.listDistantOrigins()
	for range origins {
		address := origins[c.distant.nextIndex%len(origins)].PeerAddress
		if c.distant.nextIndex++; !c.silent.contains(address) {
			return address
		}
	}
	return ""
}
