package etcdserver

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/witness"
)

// Any data that a member finds on its disk may be a restored snapshot. It starts etcd only as witness.Evidence.DecideStart allows.

// reportDelay covers the longest delay between an origin's attempts to reach a member.
const reportDelay = time.Second

// verifyData returns once the member's log contains every confirmed change.
func (m *Member) verifyData(ctx context.Context) error {
	reports, err := m.witnesses.serveWhileWaiting(m.config.ClientListen, m.config.Credentials.NewGRPCCredentials())
	if err != nil {
		return err
	}
	defer reports.Stop()
	startedAt := time.Now()
	for isVerified := false; ; {
		data, err := m.directory.readStoredData()
		if err != nil {
			return err
		}
		var record witness.Record
		_ = metadata.ReadChecksummedFile(m.directory.getRecordPath(), &record) // Data from before the first witness has none.
		m.setStoppedStatus(witness.MemberState{ClusterID: data.identity.GetClusterID(), LogEnd: data.getEnd(), Record: record}, "")
		if isVerified {
			return nil
		}
		if err := m.repeatWhileWaiting(ctx, "this etcd member's data may be old, so it is waiting", func() (err error) {
			isVerified, err = m.tryVerification(ctx, data, time.Since(startedAt) > reportDelay)
			return err
		}); err != nil {
			return err
		}
	}
}

// tryVerification returns the reason to wait, or whether the member may start. Otherwise it has replaced its data and record.
func (m *Member) tryVerification(ctx context.Context, data storedData, hasAwaitedReports bool) (isVerified bool, _ error) {
	evidence := witness.Evidence{
		Self: m.stoppedStatus.Load().MemberState, MaxRevision: data.maxRevision, HasAwaitedReports: hasAwaitedReports, Waived: m.config.UnverifiedNodes,
	}
	addresses := map[string]string{}
	for _, member := range data.members {
		if !member.IsLearner {
			name := m.findConfiguredName(member.Name, member.PeerURLs[0])
			addresses[name], evidence.Voters = strings.TrimPrefix(member.PeerURLs[0], raftScheme), append(evidence.Voters, name)
		}
	}
	if maps.Copy(addresses, m.config.Members); len(evidence.Voters) == 0 {
		evidence.Voters = slices.Collect(maps.Keys(addresses))
	}
	slices.Sort(evidence.Voters)
	delete(addresses, m.config.Name)
	statuses := m.queryPeers(ctx, addresses, evidence.Self.ClusterID)
	if err := m.checkReplacement(ctx, statuses, evidence.Self.ClusterID, len(evidence.Voters), false); err != nil {
		return false, fatalError{err}
	}
	var queryErrors []error
	for _, status := range statuses {
		if status.err == nil {
			evidence.Peers = append(evidence.Peers, status.MemberState)
		} else {
			queryErrors = append(queryErrors, fmt.Errorf("%s: %w", status.Name, status.err))
		}
	}
	evidence.Reports = m.witnesses.listReports()
	decision, err := evidence.DecideStart()
	if err != nil {
		return false, errors.Join(append(queryErrors, err)...)
	}
	if len(statuses) == 1 && statuses[0].HasQuorum && statuses[0].ClusterID == evidence.Self.ClusterID && !statuses[0].hasMember(data.identity.GetNodeID()) {
		return false, fatalError{m.describeRemoval(data.mayHaveVoted)}
	}
	if decision.NeedsNewTerm {
		// Elections are rarer than seconds, so the clock gives a term above those which the silent nodes know.
		term := max(data.state.GetTerm()+1, uint64(time.Now().Unix()))
		return true, m.directory.appendToLog(data.raftLog, raftLog{state: &raftpb.HardState{Term: &term, Commit: new(data.state.GetCommit())}})
	}
	if decision.Source == "" {
		return true, nil
	}
	source := statuses[slices.IndexFunc(statuses, func(status peerStatus) bool { return status.Name == decision.Source })]
	if !source.hasMember(data.identity.GetNodeID()) {
		return false, fmt.Errorf("%s has newer data, in which this node is no member", source.Name)
	}
	// A further decision would need the members and the revision of the source's database.
	if decision.IsFinal {
		tail, err := m.fetchTail(ctx, source, data)
		if err == nil {
			return true, m.logCatchUp(source, data.raftLog, "log", m.directory.installTail(tail, data.raftLog, source.MemberState))
		}
		m.config.Logger.Info("this etcd member needs a copy of the database", "source", source.Name, "error", err)
	}
	return decision.IsFinal, m.copyData(ctx, source, data.raftLog)
}

// findConfiguredName also names a member that has never run.
func (m *Member) findConfiguredName(storedName, raftURL string) string {
	for name, address := range m.config.Members {
		if raftScheme+address == raftURL {
			return name
		}
	}
	return cmp.Or(storedName, strings.TrimPrefix(raftURL, raftScheme))
}

// copyData replaces the member's data and record with those of source.
func (m *Member) copyData(ctx context.Context, source peerStatus, own raftLog) error {
	err := m.fetchFromPeer(ctx, source.address, copyPath, func(body io.Reader) error {
		return m.directory.installCopy(bufio.NewReader(body), own, source.MemberState)
	})
	return m.logCatchUp(source, own, "data", err)
}

// logCatchUp returns err with the source, and with the name of what was copied.
func (m *Member) logCatchUp(source peerStatus, own raftLog, copiedName string, err error) error {
	if err != nil {
		return fmt.Errorf("copy the %s of %s: %w", copiedName, source.Name, err)
	}
	m.config.Logger.Info("this etcd member has caught up from another", "source", source.Name, "copied", copiedName,
		"previous_index", own.getEnd().Index, "index", source.LogEnd.Index)
	return nil
}
