package etcdserver

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/witness"
)

// A member that is only a little behind fetches the entries that it lacks, and keeps its database. By Raft's log matching, two logs
// with the same position have the same entries up to it, so the result is the log of a whole copy.

const (
	tailPathFormat = tailPath + "%d/%d"
	// maxTailEntryCount takes a few seconds to apply, and a copy of the database about as long.
	maxTailEntryCount = 50_000
)

// findTerm returns the term of an entry, or of the snapshot.
func (l raftLog) findTerm(index uint64) (term uint64, isFound bool) {
	switch start := l.snapshot.GetIndex(); {
	case index == start:
		return l.snapshot.GetTerm(), true
	case index < start || index > l.getEnd().Index:
		return 0, false
	default:
		return l.entries[index-start-1].GetTerm(), true
	}
}

func (l raftLog) contains(position witness.Position) bool {
	term, isFound := l.findTerm(position.Index)
	return isFound && term == position.Term
}

// findTailStart returns the last position that the member may have applied. Only a copy can replace the entries up to it.
func (d storedData) findTailStart() (start witness.Position, isFound bool) {
	start.Index = max(d.state.GetCommit(), d.appliedIndex)
	start.Term, isFound = d.findTerm(start.Index)
	return start, isFound && d.appliedIndex >= d.snapshot.GetIndex()
}

// readTail returns the entries of a running member after start, which its log must contain.
func (d dataDirectory) readTail(start witness.Position) (raftLog, error) {
	snapshots, err := d.listSnapshots()
	if err != nil {
		return raftLog{}, err
	}
	first := len(snapshots) - 1
	for first > 0 && snapshots[first].GetIndex() > start.Index {
		first--
	}
	log, err := d.readLog(snapshots[first])
	if err != nil {
		return raftLog{}, err
	}
	// A leader's snapshot leaves the entries that it has replaced in the file.
	isReplaced := slices.ContainsFunc(snapshots[first:], func(snapshot *walpb.Snapshot) bool {
		return !log.contains(witness.Position{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()})
	})
	if isReplaced || !log.contains(start) {
		return raftLog{}, fmt.Errorf("the log does not continue from %+v", start)
	}
	log.entries = log.entries[start.Index-log.snapshot.GetIndex():]
	log.snapshot = &walpb.Snapshot{Term: &start.Term, Index: &start.Index}
	return log, nil
}

// installTail adds a result of readTail to the log of a stopped member, unless it ends before source.LogEnd. As in Raft, the member loses
// only entries that conflict with it, also if it crashes during the call.
func (d dataDirectory) installTail(tail raftLog, own raftLog, source witness.MemberState) error {
	if err := tail.checkEnd(source); err != nil {
		return err
	}
	entries := tail.entries
	for len(entries) > 0 && own.contains(witness.Position{Term: entries[0].GetTerm(), Index: entries[0].GetIndex()}) {
		entries = entries[1:]
	}
	// The term is stored first, because Raft accepts no entry of a later one.
	before, after := own.mergeState(tail.state), own.mergeState(tail.state)
	before.Commit, after.Commit = own.state.Commit, new(max(own.state.GetCommit(), after.GetCommit()))
	if err := d.appendToLog(own, raftLog{state: before}, raftLog{state: after, entries: entries}); err != nil {
		return err
	}
	return metadata.WriteChecksummedFile(d.getRecordPath(), source.Record)
}

// mergeState returns the state of a member that takes another's entries. It may have voted in their term, and forgotten it.
func (l raftLog) mergeState(other *raftpb.HardState) *raftpb.HardState {
	return &raftpb.HardState{Term: new(max(l.state.GetTerm(), other.GetTerm())), Vote: new(l.identity.GetNodeID()), Commit: new(other.GetCommit())}
}

func (m *Member) serveTail(writer http.ResponseWriter, request *http.Request) {
	var start witness.Position
	var tail raftLog
	_, err := fmt.Sscanf(request.URL.Path, tailPathFormat, &start.Term, &start.Index)
	if err == nil {
		err = m.useServer(request.Context(), func(_ context.Context, running *runningMember) (err error) {
			if index := running.AppliedIndex(); index > start.Index+maxTailEntryCount {
				return fmt.Errorf("the log has reached the index %d, over %d entries after %d", index, maxTailEntryCount, start.Index)
			}
			tail, err = m.directory.readTail(start)
			return err
		})
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
		return
	}
	_ = tail.writeTo(writer) // The receiver requires the last message.
}

// fetchTail returns the entries of source that follow those which data may have applied.
func (m *Member) fetchTail(ctx context.Context, source peerStatus, data storedData) (tail raftLog, _ error) {
	start, isFound := data.findTailStart()
	if !isFound {
		return tail, fmt.Errorf("the database is at the index %d, outside the log", data.appliedIndex)
	}
	err := m.fetchFromPeer(ctx, source.address, fmt.Sprintf(tailPathFormat, start.Term, start.Index), func(body io.Reader) (err error) {
		tail, err = decodeLog(bufio.NewReader(body))
		return err
	})
	return tail, err
}
