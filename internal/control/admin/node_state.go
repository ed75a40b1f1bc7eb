package admin

// NodeState says whether a node works.
type NodeState string

// The node states. An unreachable node is registered, but sends this control node no reports. A node is down from the
// expiry of its registration without a drain, until it returns or is removed.
const (
	NodeUp          NodeState = "up"
	NodeDraining    NodeState = "draining"
	NodeUnreachable NodeState = "unreachable"
	NodeDown        NodeState = "down"
)
