package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/witness"
	"vaselka/internal/transport/wait"
)

const (
	witnessTableName, witnessSetKey = "witnesses", "set"
	// monitorInterval bounds how long the witnesses lack a write for which nobody calls ConfirmChanges, such as a takeover's.
	monitorInterval = 200 * time.Millisecond
)

func newWitnessTable(client *metadata.Client) *metadata.Table[witness.Set] {
	return metadata.NewTable[witness.Set](client, witnessTableName)
}

// ConfirmChanges returns nil once no restored disk of a control node can undo the writes that had completed before the call.
func (m *Member) ConfirmChanges(ctx context.Context) error {
	record, err := m.readCurrentRecord(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Origins report only to the addresses that they have started with, which lack a member that was added or moved since.
	confirmedByPeer := make(chan struct{}, len(m.config.Members))
	if !m.witnesses.hasHeardAll() {
		for name, address := range m.config.Members {
			go func() {
				path := confirmationPath + strconv.FormatUint(record.ClusterID, 10)
				if name != m.config.Name && m.fetchFromPeer(ctx, address, path, func(io.Reader) error { return nil }) == nil {
					confirmedByPeer <- struct{}{}
				}
			}()
		}
	}
	return m.confirmRecord(ctx, record, confirmedByPeer)
}

// serveConfirmation is ConfirmChanges for another member of the same cluster, through the reports that this one gets.
func (m *Member) serveConfirmation(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), peerReadTimeout)
	defer cancel()
	record, err := m.readCurrentRecord(ctx)
	if err == nil && request.URL.Path != confirmationPath+strconv.FormatUint(record.ClusterID, 10) {
		err = errors.New("this member belongs to another cluster")
	}
	if err == nil {
		err = m.confirmRecord(ctx, record, nil)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}

func (m *Member) confirmRecord(ctx context.Context, record witness.Record, confirmedByPeer <-chan struct{}) error {
	for {
		awaited, changed := m.witnesses.publishRecord(record)
		if len(awaited) == 0 {
			// A member with old data may have asked the witnesses just before they stored the record. No quorum has followed it if this succeeds.
			_, err := m.readCurrentRecord(ctx)
			return err
		}
		select {
		case <-confirmedByPeer:
			return nil
		case <-changed:
		case <-time.After(monitorInterval): // The set may have changed.
		case <-ctx.Done():
			return fmt.Errorf(`etcd's witnesses %s have not stored it; start them, or run "vaselka node remove" for those that will not return`, strings.Join(awaited, ", "))
		}
	}
}

func (m *Member) readCurrentRecord(ctx context.Context) (record witness.Record, err error) {
	err = m.useServer(ctx, func(ctx context.Context, running *runningMember) error {
		// etcd fails the reads that wait when its leader changes.
		err := running.LinearizableReadNotify(ctx)
		for err != nil && wait.Sleep(ctx, retryDelay) {
			err = running.LinearizableReadNotify(ctx)
		}
		if err != nil {
			return fmt.Errorf("this node's etcd member has no quorum: %w", err)
		}
		committedIndex := running.CommittedIndex()
		select {
		case <-running.ApplyWait(committedIndex):
		case <-ctx.Done():
			return ctx.Err()
		}
		if record, err = running.readLocalRecord(ctx); err == nil && record.Position.Index < committedIndex {
			err = errors.New("this node's etcd member has applied no entry since a snapshot, so its position is unknown")
		}
		return err
	})
	return record, err
}

// checkReports fails if an origin has seen more than the quorum has committed. That needs a start which no witness could verify,
// as from data that is older than the first of them while all origins were down.
func (m *Member) checkReports(ctx context.Context, running *runningMember) error {
	reports := m.witnesses.listReports()
	if running.Leader() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	current, err := m.readCurrentRecord(ctx)
	for _, report := range reports {
		if err == nil && report.Record.ClusterID == current.ClusterID && !current.Includes(report.Record) {
			return fmt.Errorf(`%s has seen the Raft position %+v, and etcd is at %+v; see "Old data of control nodes" in docs/guide/operations.md`,
				report.Name, report.Record.Position, current.Position)
		}
	}
	return nil
}

// readLocalRecord needs no quorum. etcd updates the term after the index, so this order of reads gives no position beyond its log.
func (r *runningMember) readLocalRecord(ctx context.Context) (witness.Record, error) {
	term := r.Term()
	record := witness.Record{ClusterID: uint64(r.Cluster().ID()), Position: witness.Position{Term: term, Index: r.AppliedIndex()}}
	entry, err := newWitnessTable(nil).GetLocal(ctx, r, witnessSetKey)
	record.Set = entry.Value
	return record, err
}

// maintainWitnesses publishes the member's position until ctx ends. The leader also selects the witnesses, or the others if the origins do not know it.
func (m *Member) maintainWitnesses(ctx context.Context, running *runningMember) {
	table, startedAt := newWitnessTable(m.client), time.Now()
	// firstRecord is the first with the current set. Its position is not before the set's entry, so each witness that has it knows the set.
	var firstRecord witness.Record
	var setRevision int64
	heardAt := startedAt
	for ; ctx.Err() == nil; wait.Sleep(ctx, monitorInterval) {
		entry, err := table.GetLocal(ctx, running, witnessSetKey)
		select {
		case <-running.ApplyWaitCommit():
		case <-ctx.Done():
			return
		}
		record, recordErr := running.readLocalRecord(ctx)
		if err != nil || recordErr != nil || !record.Set.Equal(entry.Value) {
			continue
		}
		if firstRecord.ClusterID == 0 || entry.Revision != setRevision {
			if firstRecord, setRevision = record, entry.Revision; entry.Exists() {
				// After a failure the previous file still leads to the current set, and etcd reports a failing disk itself.
				_ = metadata.WriteChecksummedFile(m.directory.getRecordPath(), record)
			}
		}
		m.witnesses.publishRecord(record)
		awaited, _ := m.witnesses.publishRecord(firstRecord)
		available, hasHeardAll := m.witnesses.listAvailable(), m.witnesses.hasHeardAll()
		if len(awaited) == 0 && len(available) > 0 {
			heardAt = time.Now()
		}
		isLeader := running.Leader() == running.MemberID()
		running.isUnheardLeader.Store(isLeader && time.Since(heardAt) > witnessTimeout)
		if !isLeader && !running.isPlanningDelegated.Load() || len(awaited) > 0 || !hasHeardAll && time.Since(startedAt) < witnessTimeout {
			continue
		}
		if next := record.Set.Plan(available); !next.Equal(record.Set) {
			if _, isSwapped, _ := table.CompareAndSwap(ctx, witnessSetKey, entry.Revision, next); isSwapped && len(next.Previous) == 0 {
				m.config.Logger.Info("etcd has new witnesses", "witnesses", next.Current)
			}
		}
	}
}

// removeWitness reports whether the named node was one.
func (m *Member) removeWitness(ctx context.Context, name string) (isFound bool, _ error) {
	table := newWitnessTable(m.client)
	for {
		entry, err := table.Get(ctx, witnessSetKey)
		next := entry.Value.Remove(name)
		if err != nil || next.Equal(entry.Value) {
			return isFound, err
		}
		isFound = true
		if _, _, err := table.CompareAndSwap(ctx, witnessSetKey, entry.Revision, next); err != nil {
			return true, err
		}
	}
}
