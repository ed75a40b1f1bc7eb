package witness

import (
	"cmp"
	"slices"
)

const maxWitnessCount = 3

// Set names the witnesses. It is stored in etcd.
type Set struct {
	Current []Node `json:"current,omitempty"`
	// Previous is the list that Current replaces. Old data still names it, so it stays until its write quorum has a Record that
	// leads to Current.
	Previous []Node `json:"previous,omitempty"`
	// Removed names those of Previous which an operator has declared lost.
	Removed []string `json:"removed,omitempty"`
}

// Every write quorum intersects every read quorum. Of two witnesses, one confirms a change, and a start needs both.
func getWriteQuorum(nodes []Node) int { return (len(nodes) + 1) / 2 }
func getReadQuorum(nodes []Node) int  { return min(len(nodes), len(nodes)/2+1) }

// Contains reports whether the named origin must receive records.
func (s Set) Contains(name string) bool { return hasNode(s.Current, name) || hasNode(s.Previous, name) }

// Equal reports whether both sets have the same lists.
func (s Set) Equal(other Set) bool {
	return slices.Equal(s.Current, other.Current) && slices.Equal(s.Previous, other.Previous) && slices.Equal(s.Removed, other.Removed)
}

// ListAwaited returns nil if the witnesses that hasStored accepts confirm a change, and otherwise the others.
func (s Set) ListAwaited(hasStored func(name string) bool) []string {
	for _, nodes := range [][]Node{s.Current, s.Previous} {
		eligible := slices.DeleteFunc(listNames(nodes), func(name string) bool { return slices.Contains(s.Removed, name) })
		awaited := slices.DeleteFunc(slices.Clone(eligible), hasStored)
		if len(eligible)-len(awaited) < min(getWriteQuorum(nodes), len(eligible)) {
			return awaited
		}
	}
	return nil
}

// Remove returns the set without a witness that will not return.
func (s Set) Remove(name string) Set {
	if !s.Contains(name) || slices.Contains(s.Removed, name) {
		return s
	}
	if len(s.Previous) == 0 {
		s.Previous = s.Current
	}
	s.Current = slices.DeleteFunc(slices.Clone(s.Current), func(node Node) bool { return node.Name == name })
	s.Removed = append(slices.Clone(s.Removed), name)
	return s
}

// Plan returns the set that must follow s once a Record with s has been confirmed. available has the origins that can be
// witnesses. It selects one in each of three regions, or else in each zone, or on each machine if there is only one zone. An unavailable
// witness stays until it has a substitute, so the set never becomes empty by itself.
func (s Set) Plan(available []Node) Set {
	if len(s.Previous) > 0 {
		return Set{Current: s.Current}
	}
	byName := func(a, b Node) int { return cmp.Compare(a.Name, b.Name) }
	var incumbents, others []Node
	for _, node := range slices.SortedFunc(slices.Values(available), byName) {
		if hasNode(s.Current, node.Name) {
			incumbents = append(incumbents, node)
		} else {
			others = append(others, node)
		}
	}
	candidates := slices.Concat(incumbents, others, s.Current)
	hasOneZone := !slices.ContainsFunc(candidates, func(node Node) bool { return !node.sharesZone(candidates[0]) })
	var selected []Node
	for _, sharesDomain := range []func(a, b Node) bool{
		func(a, b Node) bool { return a.Region == b.Region },
		func(a, b Node) bool { return !hasOneZone && a.sharesZone(b) },
	} {
		for _, candidate := range candidates {
			if len(selected) < maxWitnessCount && !slices.ContainsFunc(selected, func(node Node) bool {
				return node.Name == candidate.Name || node.Machine == candidate.Machine || sharesDomain(node, candidate)
			}) {
				selected = append(selected, candidate)
			}
		}
	}
	if slices.SortFunc(selected, byName); slices.Equal(selected, s.Current) {
		return s
	}
	return Set{Current: selected, Previous: s.Current}
}

// CanRelease reports whether the named origin may stop. A change of the set needs a write quorum of the previous witnesses, so
// they stay while one is in progress, or while Plan would start one.
func (s Set) CanRelease(name string, available []Node) bool {
	return !s.Contains(name) || s.Plan(available).Equal(s)
}

func (n Node) sharesZone(other Node) bool { return n.Region == other.Region && n.Zone == other.Zone }

func hasNode(nodes []Node, name string) bool {
	return slices.ContainsFunc(nodes, func(node Node) bool { return node.Name == name })
}

func listNames(nodes []Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}
