package witness

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// parseNodes takes names such as "a1", whose letter is the zone.
func parseNodes(names string) (nodes []Node) {
	for name := range strings.FieldsSeq(names) {
		nodes = append(nodes, Node{Name: name, Zone: name[:1], Machine: name})
	}
	return nodes
}

func TestPlanSelectsOneWitnessInEachFailureDomain(t *testing.T) {
	for _, test := range []struct{ current, available, expected string }{
		{"", "a1 a2 b1 b2 c1 d1", "a1 b1 c1"},
		{"", "a1 a2 a3 a4", "a1 a2 a3"},
		{"a1 a2 a3", "a1 a2 a3 b1", "a1 b1"},
		{"a2 b2 c2", "a1 a2 b1 b2 c1 c2", "a2 b2 c2"},
		{"a1 b1 c1", "a2 b1 c1", "a2 b1 c1"},
		{"a1 b1 c1", "a1 a2 b1 b2", "a1 b1 c1"},
		{"a1 b1 c1", "a1 b1 d1", "a1 b1 d1"},
		{"a1 b1 c1", "", "a1 b1 c1"},
	} {
		current := Set{Current: parseNodes(test.current)}
		next := current.Plan(parseNodes(test.available))
		assert.Equal(t, parseNodes(test.expected), next.Current, test)
		if test.current != test.expected {
			assert.Equal(t, current.Current, next.Previous, test)
		}
	}
}

func TestPlanSpreadsWitnessesOverRegions(t *testing.T) {
	for _, test := range []struct{ current, available, expected string }{
		{"", "a1 b1 c1 a2 b2 b3", "a1 a2 b3"},
		{"a1 b1 c1", "a1 b1 c1 c2 c3", "a1 c2 c3"},
		{"", "a1 b1 c1 a2", "a1 a2 b1"},
		{"a1 a2 a3", "a1 b1 a2 b2", "a1 a2 a3"},
	} {
		parseRegions := func(names string) []Node { // The digit is the region.
			nodes := parseNodes(names)
			for index := range nodes {
				nodes[index].Region = nodes[index].Name[1:]
			}
			return nodes
		}
		assert.Equal(t, parseRegions(test.expected), Set{Current: parseRegions(test.current)}.Plan(parseRegions(test.available)).Current, test)
	}
}

func TestEitherOfTwoWitnessesConfirms(t *testing.T) {
	set := Set{Current: parseNodes("a1 b1")}
	assert.Empty(t, set.ListAwaited(func(name string) bool { return name == "b1" }))
	assert.Equal(t, []string{"a1", "b1"}, set.ListAwaited(func(string) bool { return false }))
}

// Two control nodes and the origins a1 and b1 answer. The zone c is silent.
func TestStartWithoutAZoneNeedsAnAnswerThatNoSnapshotOfAMemberIncludes(t *testing.T) {
	record := Record{ClusterID: 1, Position: Position{2, 5}, Set: Set{Current: parseNodes("a1 b1 c1")}}
	for name, test := range map[string]struct {
		change  func(*Evidence)
		missing string
	}{
		"shared machines":               {func(*Evidence) {}, "=c,c1"},
		"partial override":              {func(e *Evidence) { e.Waived = []string{"c"} }, "=c,c1"},
		"override":                      {func(e *Evidence) { e.Waived = []string{"c", "c1"} }, ""},
		"separate machine":              {func(e *Evidence) { e.Self.Machine = "a2" }, ""},
		"origin has kept running":       {func(e *Evidence) { e.Reports[1].FollowedClusterID = 1 }, ""},
		"member has kept running":       {func(e *Evidence) { e.Peers[0].HasHadQuorum = true }, ""},
		"witness has an empty disk":     {func(e *Evidence) { e.Peers[0].HasHadQuorum, e.Reports[0].Record = true, Record{} }, "=c,c1"},
		"origins may not have reported": {func(e *Evidence) { e.Self.Machine, e.HasAwaitedReports = "a2", false }, "changes that only c has"},
		"origin has seen a later revision": {func(e *Evidence) {
			e.Self.Machine, e.Reports = "a2", append(e.Reports, Report{Node: Node{Name: "a3"}, Seen: Revision{1, 4}})
		}, "a3 has seen the revision 4"},
		"origin has seen the last revision": {func(e *Evidence) { e.Self.Machine, e.Reports[0].Seen = "a2", Revision{1, 3} }, ""},
		"origin has seen another cluster":   {func(e *Evidence) { e.Self.Machine, e.Reports[0].Seen = "a2", Revision{2, 4} }, ""},
		"override of a known loss": {func(e *Evidence) {
			e.Waived, e.Reports[0].Record.Position.Index = []string{"c", "c1", "a1"}, 6
		}, "a1 has seen the Raft index 6"},
	} {
		evidence := Evidence{
			Self:   MemberState{Name: "a", Machine: "a1", ClusterID: 1, LogEnd: record.Position, Record: record},
			Voters: []string{"a", "b", "c"}, MaxRevision: 3, HasAwaitedReports: true,
			Peers:   []MemberState{{Name: "b", Machine: "b1", ClusterID: 1, LogEnd: record.Position}},
			Reports: []Report{{Node: record.Set.Current[0], Record: record}, {Node: record.Set.Current[1], Record: record}},
		}
		test.change(&evidence)
		decision, err := evidence.DecideStart()
		if test.missing != "" {
			require.ErrorContains(t, err, test.missing, name)
		} else {
			require.Equal(t, Decision{IsFinal: true, NeedsNewTerm: true}, decision, name)
		}
	}
}

// The member's log has the new set, and its file still has the previous one, whose witnesses receive no later records.
func TestStartFollowsTheWitnessesToTheirSuccessors(t *testing.T) {
	previous, successors := parseNodes("a1 b1 c1"), parseNodes("a2 b2 c2")
	last := Record{ClusterID: 1, Position: Position{2, 5}, Set: Set{Current: successors, Previous: previous}}
	evidence := Evidence{Self: MemberState{Name: "a", ClusterID: 1, LogEnd: last.Position, Record: Record{ClusterID: 1, Set: Set{Current: previous}}}}
	for _, node := range previous {
		evidence.Reports = append(evidence.Reports, Report{Node: node, Record: last})
	}
	_, err := evidence.DecideStart()
	require.ErrorContains(t, err, "=a2,b2,c2")
}
