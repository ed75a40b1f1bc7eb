package partlog

import (
	"slices"
	"time"
)

// A generation's members are in its writer's region, so no commit waits for another. Origins elsewhere are peers that a node
// monitors only while it asks them for a channel. The log's timeouts assume the round trips within a region.

// distantQueryTimeout covers the handshakes of a query and of its reply between regions.
const distantQueryTimeout = ProgressTimeout

// distantAdoptionDelay lets every origin in a channel's region have its turn first.
const distantAdoptionDelay = 2 * ProgressTimeout

// isDistant reports whether p, which may be nil, is in another region.
func (n *Node) isDistant(p *peer) bool { return p != nil && p.Region != n.config.Self.Region }

// findAdoptionDelay returns how much longer than the origins in the channel's region this node waits before it adopts the channel.
func (c *channel) findAdoptionDelay() time.Duration {
	if slices.ContainsFunc(c.state.Members, func(member Member) bool { return c.node.isDistant(c.node.peersByName[member.Name]) }) {
		return distantAdoptionDelay
	}
	return 0
}
