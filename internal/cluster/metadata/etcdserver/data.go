package etcdserver

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/witness"
	"vaselka/internal/transport/durablefile"
)

// dataDirectory is that of one member, whose files are in the subdirectory "member".
type dataDirectory string

func (d dataDirectory) getPath(elements ...string) string {
	return filepath.Join(append([]string{string(d)}, elements...)...)
}

func (d dataDirectory) getWALPath() string { return datadir.ToWALDir(string(d)) }

// getRecordPath returns the file with the member's newest witness.Set, which is needed before etcd can be read.
func (d dataDirectory) getRecordPath() string { return d.getPath("member", "witnesses") }

func (d dataDirectory) hasData() bool { return wal.Exist(d.getWALPath()) }

// archive moves the data to a directory that etcd ignores.
func (d dataDirectory) archive() error {
	return os.Rename(d.getPath("member"), d.getPath(fmt.Sprint("member-copy-", time.Now().UnixNano())))
}

// raftLog is the content of a write-ahead log from one of its snapshots on.
type raftLog struct {
	identity *etcdserverpb.Metadata
	snapshot *walpb.Snapshot
	state    *raftpb.HardState
	entries  []*raftpb.Entry
}

func (l raftLog) getEnd() witness.Position {
	if len(l.entries) == 0 {
		return witness.Position{Term: l.snapshot.GetTerm(), Index: l.snapshot.GetIndex()}
	}
	last := l.entries[len(l.entries)-1]
	return witness.Position{Term: last.GetTerm(), Index: last.GetIndex()}
}

// listSnapshots returns at least one, in the order of their indexes.
func (d dataDirectory) listSnapshots() ([]*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), d.getWALPath())
	if err != nil || len(snapshots) == 0 {
		return nil, fmt.Errorf("read %s: %w", d.getWALPath(), cmp.Or(err, wal.ErrSnapshotNotFound))
	}
	return snapshots, nil
}

func (d dataDirectory) findNewestSnapshot() (*walpb.Snapshot, error) {
	snapshots, err := d.listSnapshots()
	if err != nil {
		return nil, err
	}
	return snapshots[len(snapshots)-1], nil
}

// readLog also works while etcd runs.
func (d dataDirectory) readLog(snapshot *walpb.Snapshot) (raftLog, error) {
	log := raftLog{identity: new(etcdserverpb.Metadata), snapshot: snapshot}
	reader, err := wal.OpenForRead(zap.NewNop(), d.getWALPath(), snapshot)
	if err == nil {
		defer reader.Close()
		var identity []byte
		if identity, log.state, log.entries, err = reader.ReadAll(); err == nil {
			err = proto.Unmarshal(identity, log.identity)
		}
	}
	if err != nil {
		return log, fmt.Errorf("read %s: %w", d.getWALPath(), err)
	}
	return log, nil
}

// storedData is what the files of a stopped member say.
type storedData struct {
	raftLog
	members map[types.ID]*membership.Member
	// mayHaveVoted is false for a member that has not completed its join.
	mayHaveVoted bool
	// maxRevision is witness.Evidence.MaxRevision.
	maxRevision int64
	// appliedIndex is that of the last entry that the database reflects.
	appliedIndex uint64
}

func (d dataDirectory) readStoredData() (data storedData, err error) {
	snapshot, err := d.findNewestSnapshot()
	if err == nil {
		data.raftLog, err = d.readLog(snapshot)
	}
	revision := int64(1) // That of an empty database.
	if path := datadir.ToBackendFileName(string(d)); err == nil && fileutil.Exist(path) {
		database := backend.NewDefaultBackend(zap.NewNop(), path)
		store := schema.NewMembershipBackend(zap.NewNop(), database)
		store.MustCreateBackendBuckets()
		members, isRemoved := store.MustReadMembersFromBackend()
		id := types.ID(data.identity.GetNodeID())
		data.members, data.mayHaveVoted = members, isRemoved[id] || members[id] != nil && !members[id].IsLearner
		revision, data.appliedIndex = readRevision(database)
		err = database.Close()
	}
	data.maxRevision = revision + data.countWritesAfter(data.appliedIndex)
	return data, err
}

// readRevision returns the revision of a database that no server uses, and the index of the last entry that it reflects.
func readRevision(database backend.Backend) (revision int64, appliedIndex uint64) {
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	transaction.UnsafeCreateBucket(schema.Key)
	transaction.UnsafeCreateBucket(schema.Meta)
	revision, _ = mvcc.UnsafeReadScheduledCompact(transaction) // A compaction may have removed the key of the newest revision.
	_ = transaction.UnsafeForEach(schema.Key, func(key, _ []byte) error {
		revision = max(revision, mvcc.BytesToRev(key).Main)
		return nil
	})
	appliedIndex, _ = schema.UnsafeReadConsistentIndex(transaction)
	return max(revision, 1), appliedIndex
}

// countWritesAfter counts the entries after index that can raise the revision, which each does by at most 1. Entries that the log's
// snapshot has replaced count too.
func (l raftLog) countWritesAfter(index uint64) int64 {
	count := int64(max(l.snapshot.GetIndex(), index) - index)
	for _, entry := range l.entries {
		var request etcdserverpb.InternalRaftRequest
		if entry.GetIndex() > index && entry.GetType() == raftpb.EntryNormal && proto.Unmarshal(entry.GetData(), &request) == nil &&
			(request.Put != nil || request.DeleteRange != nil || request.Txn != nil || request.LeaseRevoke != nil) {
			count++
		}
	}
	return count
}

// openLog opens the log of a stopped member at its end.
func (d dataDirectory) openLog(log raftLog) (*wal.WAL, error) {
	wal.Repair(zap.NewNop(), d.getWALPath()) // A power loss may have torn the last record. ReadAll reports other damage.
	writer, err := wal.Open(zap.NewNop(), d.getWALPath(), log.snapshot)
	if err != nil {
		return nil, err
	}
	if _, _, _, err = writer.ReadAll(); err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	return writer, nil
}

// appendToLog synchronizes the entries and the state of each addition in turn, in the log of a stopped member.
func (d dataDirectory) appendToLog(log raftLog, additions ...raftLog) error {
	writer, err := d.openLog(log)
	if err != nil {
		return err
	}
	for index := 0; index < len(additions) && err == nil; index++ {
		err = writer.Save(additions[index].state, additions[index].entries)
	}
	return errors.Join(err, writer.Close())
}

// writeTo sends the delimited messages snapshot, state and entries, the last of which is empty.
func (l raftLog) writeTo(output io.Writer) error {
	buffered, messages := bufio.NewWriterSize(output, 256<<10), []proto.Message{l.snapshot, l.state}
	for _, entry := range l.entries {
		messages = append(messages, entry)
	}
	for _, message := range append(messages, new(raftpb.Entry)) {
		if _, err := protodelim.MarshalTo(buffered, message); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

func decodeLog(input *bufio.Reader) (raftLog, error) {
	log := raftLog{snapshot: new(walpb.Snapshot), state: new(raftpb.HardState)}
	err := cmp.Or(protodelim.UnmarshalFrom(input, log.snapshot), protodelim.UnmarshalFrom(input, log.state))
	for err == nil {
		entry := new(raftpb.Entry)
		if err = protodelim.UnmarshalFrom(input, entry); entry.GetIndex() == 0 {
			break
		}
		log.entries = append(log.entries, entry)
	}
	return log, err
}

func (l raftLog) checkEnd(source witness.MemberState) error {
	if l.getEnd().IsBefore(source.LogEnd) {
		return fmt.Errorf("the copy ends at %+v, expected at least %+v", l.getEnd(), source.LogEnd)
	}
	return nil
}

// writeCopy sends the data of a running member: its log, and then its database. The order of the reads puts the database between the
// snapshot and the end of the log.
func (d dataDirectory) writeCopy(output io.Writer, database backend.Backend) error {
	snapshot, err := d.findNewestSnapshot()
	if err != nil {
		return err
	}
	content := database.Snapshot()
	defer content.Close()
	log, err := d.readLog(snapshot)
	if err == nil {
		err = log.writeTo(output)
	}
	if err == nil {
		_, err = content.WriteTo(output)
	}
	return err
}

// installCopy replaces the data of a stopped member with the output of writeCopy, unless that ends before source.LogEnd. The member keeps its
// identity, so the result is as if the leaders had sent it those entries. input must fail if it is truncated.
func (d dataDirectory) installCopy(input *bufio.Reader, own raftLog, source witness.MemberState) error {
	log, err := decodeLog(input)
	if err := cmp.Or(err, log.checkEnd(source)); err != nil {
		return err
	}
	log.identity, log.state = own.identity, own.mergeState(log.state)
	partial := dataDirectory(d.getPath("partial"))
	defer os.RemoveAll(string(partial))
	if err := cmp.Or(os.RemoveAll(d.getPath("member-replaced")), partial.createData(log, input)); err != nil {
		return err
	}
	if err := metadata.WriteChecksummedFile(partial.getRecordPath(), source.Record); err != nil {
		return err
	}
	if err := os.Rename(partial.getPath("member"), d.getPath("member-next")); err != nil {
		return err
	}
	return d.completeInstallation()
}

func (d dataDirectory) createData(log raftLog, database io.Reader) error {
	path := datadir.ToBackendFileName(string(d))
	if err := errors.Join(os.RemoveAll(string(d)), os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, database)
	identity, identityErr := proto.Marshal(log.identity)
	if err := errors.Join(err, identityErr, file.Sync(), file.Close(), durablefile.SyncDirectory(filepath.Dir(path))); err != nil {
		return err
	}
	writer, err := wal.Create(zap.NewNop(), d.getWALPath(), identity)
	if err != nil {
		return err
	}
	if log.snapshot.GetIndex() > 0 {
		err = writer.SaveSnapshot(log.snapshot)
	}
	return errors.Join(err, writer.Save(log.state, log.entries), writer.Close())
}

// completeInstallation puts a complete copy in use, instead of the member's data, which it keeps as "member-replaced". It continues
// where a crash has interrupted it.
func (d dataDirectory) completeInstallation() error {
	if !fileutil.Exist(d.getPath("member-next")) {
		return nil
	}
	if fileutil.Exist(d.getPath("member")) {
		if err := os.Rename(d.getPath("member"), d.getPath("member-replaced")); err != nil {
			return err
		}
	}
	return cmp.Or(os.Rename(d.getPath("member-next"), d.getPath("member")), durablefile.SyncDirectory(string(d)))
}
