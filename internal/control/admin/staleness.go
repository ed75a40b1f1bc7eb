package admin

// Staleness is part of each response that a control node can give from its last known state.
type Staleness struct {
	// IsStale reports that the control node does not reach etcd, and may not reach the nodes that it blames.
	IsStale bool `json:"stale,omitempty"`
}

// MarkStale sets IsStale.
func (s *Staleness) MarkStale() { s.IsStale = true }
