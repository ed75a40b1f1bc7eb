package witness

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The simulation runs this package's rules over a model of Raft whose members lose their logs to snapshots at any time.

const simulatedClusterID = 1

// logEntry has the set that holds from that entry on.
type logEntry struct {
	term uint64
	set  Set
}

type memberDisk struct {
	log []logEntry
	// record lags behind the log, as the member's file does.
	record Record
}

func getLogEnd(log []logEntry) Position {
	return Position{Term: log[len(log)-1].term, Index: uint64(len(log))}
}

func buildRecord(log []logEntry) Record {
	return Record{ClusterID: simulatedClusterID, Position: getLogEnd(log), Set: log[len(log)-1].set}
}

type simulatedMember struct {
	memberDisk
	name                    string
	snapshots               []memberDisk
	isRunning, hasHadQuorum bool
}

type simulatedOrigin struct {
	Report
	isUp, isRemoved bool
}

type simulation struct {
	t       *testing.T
	random  *rand.Rand
	members []*simulatedMember
	origins []*simulatedOrigin
	term    uint64
	leader  *simulatedMember
	// confirmed is the log up to the newest confirmed change.
	confirmed                                 []logEntry
	refusalCount, copyCount, replacementCount int
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), term: 1}
	var nodes []Node
	for index := range 1 + s.random.IntN(7) {
		nodes = append(nodes, Node{Name: fmt.Sprint("origin-", index), Zone: fmt.Sprint(index % 3), Machine: fmt.Sprint("origin-", index)})
	}
	s.confirmed = []logEntry{{term: 1, set: Set{}.Plan(nodes)}}
	for _, node := range nodes {
		s.origins = append(s.origins, &simulatedOrigin{Report: Report{Node: node}, isUp: true})
		if s.confirmed[0].set.Contains(node.Name) {
			s.origins[len(s.origins)-1].Record = buildRecord(s.confirmed)
		}
	}
	for index := range 1 + 2*s.random.IntN(3) {
		s.members = append(s.members, &simulatedMember{name: fmt.Sprint("control-", index), memberDisk: memberDisk{s.confirmed, buildRecord(s.confirmed)}})
	}
	return s
}

// drawQuorum returns nil unless a majority runs.
func (s *simulation) drawQuorum() []*simulatedMember {
	running := slices.DeleteFunc(slices.Clone(s.members), func(member *simulatedMember) bool { return !member.isRunning })
	if len(running) <= len(s.members)/2 {
		return nil
	}
	s.random.Shuffle(len(running), func(a, b int) { running[a], running[b] = running[b], running[a] })
	return running[:len(s.members)/2+1]
}

// commitEntry appends the result of change to the log of a quorum, which first elects a leader unless it includes the last one.
func (s *simulation) commitEntry(change func(log []logEntry) Set) (log []logEntry) {
	quorum := s.drawQuorum()
	if quorum == nil {
		return nil
	}
	if !slices.Contains(quorum, s.leader) {
		s.term++
		s.leader = slices.MaxFunc(quorum, func(a, b *simulatedMember) int { return getLogEnd(a.log).Compare(getLogEnd(b.log)) })
		s.requireConfirmedEntries(s.leader)
	}
	log = append(slices.Clip(s.leader.log), logEntry{s.term, change(s.leader.log)})
	for _, member := range quorum {
		if member.log, member.hasHadQuorum = log, true; s.random.IntN(2) == 0 {
			member.record = buildRecord(log)
		}
	}
	return log
}

func (s *simulation) requireConfirmedEntries(member *simulatedMember) {
	last := len(s.confirmed) - 1
	if len(member.log) <= last || member.log[last].term != s.confirmed[last].term {
		require.FailNow(s.t, "a confirmed change is lost", "%s ends at %+v, expected the entry %+v", member.name, getLogEnd(member.log), getLogEnd(s.confirmed))
	}
}

// publishRecord reaches some witnesses, and reports whether those that have the record confirm it.
func (s *simulation) publishRecord(record Record) bool {
	for _, origin := range s.origins {
		if origin.isUp && record.Set.Contains(origin.Name) && !origin.Record.Includes(record) && s.random.IntN(3) > 0 {
			origin.Record, origin.FollowedClusterID = record, simulatedClusterID
		}
	}
	return record.Set.ListAwaited(func(name string) bool {
		return slices.ContainsFunc(s.origins, func(origin *simulatedOrigin) bool { return origin.Name == name && origin.Record.Includes(record) })
	}) == nil
}

func keepSet(log []logEntry) Set { return log[len(log)-1].set }

func (s *simulation) planWitnesses(log []logEntry) Set {
	var available []Node
	for _, origin := range s.origins {
		if origin.isUp {
			available = append(available, origin.Node)
		}
	}
	if !s.publishRecord(buildRecord(log)) {
		return keepSet(log)
	}
	next := keepSet(log).Plan(available)
	s.replacementCount += min(1, len(next.Previous))
	return next
}

// tryStart lets each other node answer with the probability answerShare.
func (s *simulation) tryStart(self *simulatedMember, answerShare float64) {
	describe := func(member *simulatedMember) MemberState {
		return MemberState{
			Name: member.name, Machine: member.name, ClusterID: simulatedClusterID, LogEnd: getLogEnd(member.log), Record: member.record,
			IsRunning: member.isRunning, HasHadQuorum: member.hasHadQuorum, HasQuorum: member == s.leader && s.drawQuorum() != nil,
		}
	}
	evidence := Evidence{Self: describe(self)}
	for _, member := range s.members {
		if evidence.Voters = append(evidence.Voters, member.name); member != self && s.random.Float64() < answerShare {
			evidence.Peers = append(evidence.Peers, describe(member))
		}
	}
	for _, origin := range s.origins {
		if origin.isUp && s.random.Float64() < answerShare {
			evidence.Reports = append(evidence.Reports, origin.Report)
		}
	}
	decision, err := evidence.DecideStart()
	if err != nil {
		s.refusalCount++
		return
	}
	if index := slices.IndexFunc(s.members, func(member *simulatedMember) bool { return member.name == decision.Source }); index >= 0 {
		self.memberDisk = s.members[index].memberDisk
		s.copyCount++
	}
	if self.isRunning = decision.IsFinal; self.isRunning {
		s.requireConfirmedEntries(self)
	}
}

func (s *simulation) stopMember(member *simulatedMember) {
	if member.isRunning, member.hasHadQuorum = false, false; member == s.leader {
		s.leader = nil
	}
}

func (s *simulation) runStep(restoresSnapshots bool) {
	member, origin := s.members[s.random.IntN(len(s.members))], s.origins[s.random.IntN(len(s.origins))]
	switch draw := s.random.IntN(100); {
	case draw < 20:
		if log := s.commitEntry(keepSet); log != nil && s.publishRecord(buildRecord(log)) {
			s.confirmed = log
		}
	case draw < 35:
		s.commitEntry(s.planWitnesses)
	case draw < 70:
		if !member.isRunning {
			s.tryStart(member, 0.7)
		}
	case draw < 75:
		s.stopMember(member)
	case draw < 80:
		member.snapshots = append(member.snapshots, member.memberDisk)
	case draw < 83:
		if restoresSnapshots && len(member.snapshots) > 0 {
			s.stopMember(member)
			member.memberDisk = member.snapshots[s.random.IntN(len(member.snapshots))]
		}
	case draw < 88:
		origin.isUp, origin.FollowedClusterID = false, 0
	case draw < 99:
		origin.isUp = !origin.isRemoved
	case !origin.isUp:
		s.commitEntry(func(log []logEntry) Set {
			if len(keepSet(log).Current) == 1 { // An etcd without witnesses has only its members' disks.
				return keepSet(log)
			}
			origin.isRemoved = true
			return keepSet(log).Remove(origin.Name)
		})
	}
}

func TestNoMemberStartsWithoutAConfirmedChange(t *testing.T) {
	var refusalCount, copyCount, replacementCount int
	for seed := range uint64(2000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSimulation(t, seed)
			for range 400 {
				s.runStep(true)
			}
			refusalCount, copyCount, replacementCount = refusalCount+s.refusalCount, copyCount+s.copyCount, replacementCount+s.replacementCount
		})
	}
	require.Greater(t, min(refusalCount, copyCount, replacementCount), 1000, "the workload reaches each case")
}

func TestAllMembersStartAfterAPowerLoss(t *testing.T) {
	for seed := range uint64(500) {
		s := newSimulation(t, seed)
		for range 200 {
			s.runStep(false)
		}
		if slices.ContainsFunc(s.origins, func(origin *simulatedOrigin) bool { return origin.isRemoved }) {
			continue // Until the removal is confirmed, a start may need the override.
		}
		for _, origin := range s.origins {
			origin.isUp, origin.FollowedClusterID = true, 0
		}
		for _, member := range s.members {
			s.stopMember(member)
		}
		for range 4 { // The newest member starts, the others copy its data, and then start.
			for _, member := range s.members {
				if !member.isRunning {
					s.tryStart(member, 1)
				}
			}
		}
		for _, member := range s.members {
			require.True(t, member.isRunning, "seed %d: %s", seed, member.name)
		}
	}
}
