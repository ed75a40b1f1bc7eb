package etcdserver

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"

	"vaselka/internal/cluster/metadata/witness"
)

// buildEntries returns entries of the given terms from firstIndex on.
func buildEntries(firstIndex uint64, terms ...uint64) (entries []*raftpb.Entry) {
	for offset, term := range terms {
		entries = append(entries, &raftpb.Entry{Index: new(firstIndex + uint64(offset)), Term: &term})
	}
	return entries
}

// createLog returns a member whose log has entries of the given terms from index 1 on.
func createLog(t *testing.T, nodeID, commitIndex uint64, terms ...uint64) (dataDirectory, raftLog) {
	directory := dataDirectory(t.TempDir())
	log := raftLog{
		identity: &etcdserverpb.Metadata{NodeID: &nodeID}, snapshot: &walpb.Snapshot{Index: new(uint64(0)), Term: new(uint64(0))},
		state: &raftpb.HardState{Term: &terms[len(terms)-1], Commit: &commitIndex}, entries: buildEntries(1, terms...),
	}
	require.NoError(t, directory.createData(log, bytes.NewReader(nil)))
	return directory, log
}

func TestTailGivesAMemberTheLogOfItsSource(t *testing.T) {
	sourceTerms := []uint64{1, 1, 2, 2, 4, 4, 4}
	source, sourceLog := createLog(t, 1, 6, sourceTerms...)
	for name, terms := range map[string][]uint64{"prefix": {1, 1}, "uncommitted prefix": {1, 1, 2, 2}, "longer conflict": {1, 1, 2, 3, 3, 3, 3, 3, 3}} {
		directory, own := createLog(t, 2, 2, terms...)
		start, isFound := storedData{raftLog: own, appliedIndex: 1}.findTailStart()
		require.True(t, isFound)
		tail, err := source.readTail(start)
		require.NoError(t, err, name)
		var encoded bytes.Buffer
		require.NoError(t, tail.writeTo(&encoded))
		for length := range encoded.Len() {
			_, err := decodeLog(bufio.NewReader(bytes.NewReader(encoded.Bytes()[:length])))
			require.Error(t, err, "a tail that is truncated to %d bytes", length)
		}
		tail, err = decodeLog(bufio.NewReader(&encoded))
		require.NoError(t, err)

		require.ErrorContains(t, directory.installTail(tail, own, witness.MemberState{LogEnd: witness.Position{Term: 4, Index: 8}}), "expected at least")
		require.NoError(t, directory.installTail(tail, own, witness.MemberState{LogEnd: sourceLog.getEnd()}))
		actual, err := directory.readLog(own.snapshot)
		require.NoError(t, err)
		var actualTerms []uint64
		for _, entry := range actual.entries {
			actualTerms = append(actualTerms, entry.GetTerm())
		}
		require.Equal(t, sourceTerms, actualTerms, name)
		require.Equal(t, []uint64{4, 2, 6}, []uint64{actual.state.GetTerm(), actual.state.GetVote(), actual.state.GetCommit()}, "term, vote and commit")
	}
}

func TestMemberThatHasAppliedOtherEntriesGetsNoTail(t *testing.T) {
	source, _ := createLog(t, 1, 5, 1, 1, 3, 3, 3)
	_, own := createLog(t, 2, 2, 1, 1, 2, 2)
	start, isFound := storedData{raftLog: own, appliedIndex: 3}.findTailStart()
	require.True(t, isFound)
	_, err := source.readTail(start)
	require.ErrorContains(t, err, "does not continue")
	_, isFound = storedData{raftLog: own, appliedIndex: 5}.findTailStart()
	require.False(t, isFound, "a database that is ahead of its log")
}

func TestEntriesThatASnapshotHasReplacedAreInNoTail(t *testing.T) {
	source, log := createLog(t, 1, 2, 1, 1, 2, 2)
	writer, err := source.openLog(log)
	require.NoError(t, err)
	require.NoError(t, writer.SaveSnapshot(&walpb.Snapshot{Index: new(uint64(4)), Term: new(uint64(3)), ConfState: new(raftpb.ConfState)}))
	require.NoError(t, writer.Save(&raftpb.HardState{Term: new(uint64(3)), Commit: new(uint64(5))}, buildEntries(5, 3)))
	require.NoError(t, writer.Close())
	_, err = source.readTail(witness.Position{Term: 1, Index: 2})
	require.ErrorContains(t, err, "does not continue")
	tail, err := source.readTail(witness.Position{Term: 3, Index: 4})
	require.NoError(t, err)
	require.Equal(t, witness.Position{Term: 3, Index: 5}, tail.getEnd())
}
