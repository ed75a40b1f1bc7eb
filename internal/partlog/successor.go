package partlog

// A member is the cheapest successor of a failed writer. It has the state, the window and connections to the other member, so its takeover
// needs no read from etcd and no repair. The writer therefore tells its encoder which member to try first. See journal/mass-takeover.md.

// FindSuccessorName returns the node that the encoder should try first if it loses this writer, or "" if no member is suitable. After the
// writer has stopped, that is the writer which has replaced it.
func (w *Writer) FindSuccessorName() string {
	n := w.node
	if w.isStopped() {
		if name := w.channel.state.WriterName(); name != n.self.Name {
			return name
		}
		return ""
	}
	// The seed spreads a lost origin's channels over all of its peers. One in its own zone may be lost with it.
	name, others := "", w.followers[1:]
	for offset := range uint64(len(others)) {
		f := others[(w.channel.seed+offset)%uint64(len(others))]
		switch p := n.peersByName[f.Name]; {
		case p == nil || !p.isRegistered || p.health > HealthDegraded || w.assessMember(f.Member) != HealthGood:
		case p.Zone != n.config.Self.Zone:
			return f.Name
		default:
			name = f.Name
		}
	}
	return name
}
