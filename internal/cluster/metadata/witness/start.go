package witness

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// MemberState is what a control node says about its etcd data.
type MemberState struct {
	Name    string `json:"name"`
	Machine string `json:"machine"`
	// ClusterID is 0 if the node has no data.
	ClusterID uint64 `json:"cluster_id,string"`
	// LogEnd is not before any entry that the member knows to be committed, or had when its process started.
	LogEnd Position `json:"log_end"`
	Record Record   `json:"record"`
	// IsRunning reports that etcd has started, so that its data can be copied.
	IsRunning bool `json:"running"`
	// HasHadQuorum reports that this process has been part of a quorum.
	HasHadQuorum bool `json:"has_had_quorum"`
	// HasQuorum reports that a linearizable read has succeeded after the question was asked, and before LogEnd was read.
	HasQuorum bool `json:"has_quorum"`
}

// Evidence is all that a starting member has learned since its process started.
type Evidence struct {
	Self MemberState
	// MaxRevision is not below the revision that Self has once its whole log is applied.
	MaxRevision int64
	// Voters names the voting members in the data of Self.
	Voters []string
	// Peers has the other control nodes that answer.
	Peers   []MemberState
	Reports []Report
	// HasAwaitedReports reports that each origin which runs and can reach the member has had time to do so.
	HasAwaitedReports bool
	// Waived names the nodes that an operator allows to be silent.
	Waived []string
}

// Decision says how a member may start.
type Decision struct {
	// Source names the member whose data must replace that of Self first, or is empty.
	Source string
	// IsFinal reports that the member may start, after the copy if there is one. Otherwise it must decide again after the copy.
	IsFinal bool
	// NeedsNewTerm reports that a silent node may know terms which Self has forgotten, and which must not be used twice.
	NeedsNewTerm bool
}

// DecideStart returns an error that says what is missing while the member must wait.
func (e Evidence) DecideStart() (Decision, error) {
	newest := e.Self
	for _, peer := range e.listPeersWithData() {
		if peer.HasQuorum {
			if e.Self.LogEnd.IsBefore(peer.LogEnd) {
				return Decision{Source: peer.Name, IsFinal: true}, nil
			}
			return Decision{IsFinal: true}, nil
		}
		if order := peer.LogEnd.Compare(newest.LogEnd); order > 0 || order == 0 && peer.IsRunning && newest.Name != e.Self.Name {
			newest = peer
		}
	}
	record, holder := e.findNewestRecord()
	switch {
	case newest.LogEnd.IsBefore(record.Position):
		return Decision{}, fmt.Errorf("%s has seen the Raft index %d of term %d, and the newest data of the control nodes that answer ends at index %d of term %d",
			holder, record.Position.Index, record.Position.Term, newest.LogEnd.Index, newest.LogEnd.Term)
	case newest.IsRunning:
		return Decision{Source: newest.Name}, nil
	case newest.Name != e.Self.Name:
		return Decision{}, fmt.Errorf("%s has newer data, and must start first", newest.Name)
	}
	silentVoters := slices.DeleteFunc(slices.Clone(e.Voters), func(name string) bool {
		return name == e.Self.Name || slices.ContainsFunc(e.Peers, func(peer MemberState) bool { return peer.Name == name })
	})
	if 2*len(silentVoters) >= len(e.Voters) && len(silentVoters) > 0 {
		return Decision{}, fmt.Errorf("a quorum needs more control nodes, and none of %s answers", strings.Join(silentVoters, ", "))
	}
	if len(record.Set.Current) == 0 && !e.HasAwaitedReports {
		return Decision{}, errors.New("the data names no witnesses, and origins may have become ones since")
	}
	if len(silentVoters) > 0 && !e.HasAwaitedReports {
		return Decision{}, fmt.Errorf("origins may have seen changes that only %s has", strings.Join(silentVoters, ", "))
	}
	for _, report := range e.Reports {
		if report.Seen.ClusterID == e.Self.ClusterID && report.Seen.Number > e.MaxRevision {
			return Decision{}, fmt.Errorf("%s has seen the revision %d, and the newest data of the control nodes that answer ends by revision %d",
				report.Name, report.Seen.Number, e.MaxRevision)
		}
	}
	unverified := e.listUnverified(record.Set.Current, silentVoters)
	if slices.ContainsFunc(unverified, func(name string) bool { return !slices.Contains(e.Waived, name) }) {
		return Decision{}, fmt.Errorf("nodes that do not answer may have seen later changes; start them, or accept the loss of any such change with --etcd-unverified-nodes=%s",
			strings.Join(unverified, ","))
	}
	return Decision{IsFinal: true, NeedsNewTerm: len(unverified)+len(silentVoters) > 0}, nil
}

func (e Evidence) listPeersWithData() []MemberState {
	return slices.DeleteFunc(slices.Clone(e.Peers), func(peer MemberState) bool { return peer.ClusterID != e.Self.ClusterID })
}

func (e Evidence) findNewestRecord() (newest Record, holder string) {
	consider := func(record Record, name string) {
		if record.ClusterID == e.Self.ClusterID && !newest.Includes(record) {
			newest, holder = record, name
		}
	}
	for _, member := range append(e.listPeersWithData(), e.Self) {
		consider(member.Record, member.Name)
	}
	for _, report := range e.Reports {
		consider(report.Record, report.Name)
	}
	return newest, holder
}

// listUnverified returns nothing if a read quorum of the witnesses has answered, and otherwise all silent nodes. An answer that
// was read from the disk of a control node's machine may have been restored with it, so at least one must have another source.
func (e Evidence) listUnverified(witnesses []Node, silentVoters []string) []string {
	hasIndependentAnswer := slices.ContainsFunc(e.listPeersWithData(), func(peer MemberState) bool { return peer.HasHadQuorum })
	recordCount, silent := 0, silentVoters
	for _, node := range witnesses {
		index := slices.IndexFunc(e.Reports, func(report Report) bool { return report.Name == node.Name })
		if index < 0 {
			silent = append(silent, node.Name)
		} else if report := e.Reports[index]; report.Record.ClusterID == e.Self.ClusterID {
			recordCount++
			sharesMachine := report.Machine == e.Self.Machine || slices.ContainsFunc(e.Peers, func(peer MemberState) bool { return peer.Machine == report.Machine })
			hasIndependentAnswer = hasIndependentAnswer || !sharesMachine || report.FollowedClusterID == e.Self.ClusterID
		}
	}
	if recordCount >= getReadQuorum(witnesses) && (hasIndependentAnswer || len(silentVoters) == 0) {
		return nil
	}
	return silent
}
