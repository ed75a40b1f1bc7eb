package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// closedSegmentCount is how many segments Membership.ClosedGenerations covers. A playlist and its retention are 60 of the shortest, 0.5 s.
	closedSegmentCount = 64
	// maxClosedGenerationCount is above the number of records in a window, and an empty generation is not listed.
	maxClosedGenerationCount = 100
)

// Membership says which nodes store a channel's records.
type Membership struct {
	// Generation numbers the open generation. It increases across timelines too.
	Generation uint64 `json:"generation"`
	// Members are the stores of the open generation, and the first is its writer. It is empty between broadcasts.
	Members []Member `json:"members,omitempty"`
	// RequiredStore names a member without which nothing is committed or confirmed, or is empty. It is the only member
	// outside the writer's zone, so its report alone ends the generation if that zone is lost.
	RequiredStore string `json:"required_store,omitempty"`
	// Arbiters are the names of the origins that can extend the writer's lease, or shorten it for a takeover.
	Arbiters []string `json:"arbiters,omitempty"`
	// Region is that of the members. It is empty in a cluster of one region.
	Region      string      `json:"region,omitempty"`
	RegionLease RegionLease `json:"region_lease,omitzero"`
	// ProposedAt is the time on the writer's clock at which it proposed the generation, and 0 without regions. The earlier ones were sealed by then.
	ProposedAt time.Duration `json:"proposed_at_nanoseconds,omitempty"`
	// LeaseDuration is that of the open generation's writer.
	LeaseDuration time.Duration `json:"lease_nanoseconds,omitempty"`
	// FirstIndex is the index of the open generation's first record.
	FirstIndex uint64 `json:"first_index"`
	// PreviousHeader is the encoded header of the record before FirstIndex, if there is one, without InitSections.
	PreviousHeader []byte `json:"previous_header,omitempty"`
	// IsClosing is the takeover intent. Within one region, no store is sealed before it is set. Only a new generation clears it.
	IsClosing bool `json:"closing,omitempty"`
	// ClosedGenerations lists the earlier generations that may hold records of the window, newest first.
	ClosedGenerations []ClosedGeneration `json:"history,omitempty"`
	// FormerStores names the nodes that have been members since the newest generation of ClosedGenerations, and no longer are.
	FormerStores []string `json:"former_stores,omitempty"`
	// IncompleteStores names the members that may lack retained records of ClosedGenerations. repair.go has the rules.
	IncompleteStores []string `json:"incomplete_stores,omitempty"`
}

// Member is one process that stores a generation. A restarted process has another BootID, and is not a member.
type Member struct {
	Name   string `json:"name"`
	BootID uint64 `json:"boot_id,string"`
	// IsRemoved records that the process has stopped permanently, by its own last write or an operator's statement.
	IsRemoved bool `json:"removed,omitempty"`
}

// isSameProcess reports whether both values name one run of one node.
func (m Member) isSameProcess(other Member) bool {
	return m.Name == other.Name && m.BootID == other.BootID
}

// ClosedGeneration locates the records of an earlier generation.
type ClosedGeneration struct {
	Timeline   media.TimelineID `json:"timeline,string"`
	Generation uint64           `json:"generation"`
	// EndIndex is the index after the last record. Stores may hold later records, which were never committed.
	EndIndex uint64 `json:"end_index"`
	// IsAbandoned reports that too few stores survived to determine EndIndex, so the timeline ended here.
	IsAbandoned bool `json:"abandoned,omitempty"`
	// SegmentCount is the number of media sequence numbers that the generation completed.
	SegmentCount uint64 `json:"segment_count"`
	// Holders are the names of the members, of State.FormerStores, and of the nodes that received copies during the takeover.
	Holders []string `json:"holders"`
}

// findPreviousTimeline returns WriterInfo.PreviousTimeline.
func (s State) findPreviousTimeline() media.TimelineID {
	if index := slices.IndexFunc(s.ClosedGenerations, func(g ClosedGeneration) bool { return g.Timeline != s.Timeline }); index >= 0 {
		return s.ClosedGenerations[index].Timeline
	}
	return 0
}

func (g ClosedGeneration) buildKey(channelName string) Key {
	return Key{Channel: channelName, Timeline: g.Timeline, Generation: g.Generation}
}

// HasWriter reports whether the channel has an open generation. It stays true for two windows after the end.
func (m Membership) HasWriter() bool { return len(m.Members) > 0 }

// WriterName returns the name of the writer's node, or "" if there is none.
func (m Membership) WriterName() string {
	if !m.HasWriter() {
		return ""
	}
	return m.Members[0].Name
}

// ListStoreNames returns the node names of the members, the writer's first.
func (m Membership) ListStoreNames() []string {
	names := make([]string, len(m.Members))
	for index, member := range m.Members {
		names[index] = member.Name
	}
	return names
}

// findMember returns the index in Members of the named node, or -1.
func (m Membership) findMember(nodeName string) int {
	return slices.IndexFunc(m.Members, func(member Member) bool { return member.Name == nodeName })
}

// locateRecord returns the generation that committed a record, and the names of the nodes that may hold it.
func (m Membership) locateRecord(header *media.Header) (generation uint64, holders []string) {
	for index, closed := range slices.Backward(m.ClosedGenerations) {
		if closed.Timeline == header.Timeline && (closed.IsAbandoned || header.Index < closed.EndIndex) {
			return closed.Generation, m.listHolders(index + 1)
		}
	}
	return m.Generation, m.listHolders(0)
}

// listHolders returns the nodes that have stored the open generation or one of the newest closedCount closed ones. Each may
// have copied the generations before its own.
func (m Membership) listHolders(closedCount int) []string {
	names := mergeNames(m.ListStoreNames(), m.FormerStores)
	for _, closed := range m.ClosedGenerations[:closedCount] {
		names = mergeNames(names, closed.Holders)
	}
	return names
}

// addClosedGeneration returns ClosedGenerations with the open generation added, and without the generations beyond the window.
func (m Membership) addClosedGeneration(closed ClosedGeneration, copyHolders []string) []ClosedGeneration {
	closed.Generation = m.Generation
	closed.Holders = append(m.listHolders(0), copyHolders...)
	slices.Sort(closed.Holders)
	closed.Holders = slices.Compact(closed.Holders)

	generations, segmentCount := []ClosedGeneration{closed}, closed.SegmentCount
	for _, older := range m.ClosedGenerations {
		if segmentCount >= closedSegmentCount || len(generations) == maxClosedGenerationCount {
			break
		}
		generations, segmentCount = append(generations, older), segmentCount+older.SegmentCount
	}
	return generations
}

// decodePreviousHeader returns the header of the record before FirstIndex, or nil if there is none.
func (m Membership) decodePreviousHeader() *media.Header { return decodeHeader(m.PreviousHeader) }

// mergeNames returns names followed by those of added that it lacks. It changes neither.
func mergeNames(names, added []string) []string {
	names = slices.Clip(names)
	for _, name := range added {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// removeName returns a copy of names without removed.
func removeName(names []string, removed string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == removed })
}
