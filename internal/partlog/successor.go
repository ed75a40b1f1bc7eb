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
	name, others, first := "", w.followers[1:], w.channel.state.selectFirstSuccessor()
	for offset := range others {
		f := others[(first+offset)%len(others)]
		switch p := n.peersByName[f.Name]; {
		case p == nil || !p.isRegistered || p.health > HealthDegraded || w.assessMember(f.Member) != HealthGood:
		case p.Zone != n.config.Self.Zone: // One in this zone may be lost with the writer.
			return f.Name
		default:
			name = f.Name
		}
	}
	return name
}

// selectFirstSuccessor returns the index in Members[1:] of the member that gets the encoder and adopts the channel first, so that no two
// compete. The timeline's random bits spread a lost origin's channels over all of its peers.
func (s *State) selectFirstSuccessor() int {
	if s.RequiredStore != "" {
		return max(s.findMember(s.RequiredStore)-1, 0)
	}
	return int(uint64(s.Timeline) % uint64(max(len(s.Members)-1, 1)))
}
