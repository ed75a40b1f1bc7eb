package metadata

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

const (
	witnessHeader = "vaselka-witness-bin"
	// refusalDuration is how long a member refuses requests after the last report of a rollback. Clients repeat
	// theirs several times a second.
	refusalDuration = 10 * time.Second
	rollbackAdvice  = `: control nodes have started from old data; see "Old data of control nodes" in docs/deployment.md`
)

// rollbackError says what etcd has lost. It has a gRPC status, so that a member can pass it to its clients.
type rollbackError string

func newRollbackError(loss string) rollbackError {
	return rollbackError("etcd is refused, because it lacks " + loss + rollbackAdvice)
}

func (e rollbackError) Error() string { return string(e) }

// Is ignores the reporter's address, which a member appends.
func (e rollbackError) Is(target error) bool {
	cause, isRollback := target.(rollbackError)
	return isRollback && strings.HasPrefix(string(e), string(cause))
}

func (e rollbackError) GRPCStatus() *status.Status { return status.New(codes.DataLoss, string(e)) }

// parseRollbackError returns nil unless err wraps a rollbackError, or a member's answer with one.
func parseRollbackError(err error) *rollbackError {
	var source interface{ GRPCStatus() *status.Status }
	if errors.As(err, &source) && source.GRPCStatus().Code() == codes.DataLoss {
		return new(rollbackError(source.GRPCStatus().Message()))
	}
	return nil
}

// historyReader is one etcd member, remote or in this process.
type historyReader interface {
	Range(context.Context, *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error)
	Txn(context.Context, *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error)
}

type remoteReader struct{ member *member }

func (r remoteReader) Range(ctx context.Context, request *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	return r.member.Range(ctx, request)
}

func (r remoteReader) Txn(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	return r.member.Txn(ctx, request)
}

// historyState is the key of the history ID, and etcd's revision when it was read.
type historyState struct {
	entry     Entry[string]
	revision  int64
	clusterID uint64
	epochs    EpochList
}

func (w Witness) askMembers(ctx context.Context, client *Client) (historyState, *member, error) {
	return callMembers(ctx, client, func(ctx context.Context, member *member) (historyState, error) {
		hadSeenPopulated := client.hasSeenPopulated.Load()
		history, err := w.readHistory(ctx, remoteReader{member})
		if err == nil && !hadSeenPopulated && client.refuseEmptyHistory(history.entry) != nil {
			// The answer may be older than that of the concurrent probe which has found etcd populated.
			history, err = w.readHistory(ctx, remoteReader{member})
		}
		if err == nil {
			err = client.refuseEmptyHistory(history.entry)
		}
		return history, err
	})
}

// readHistory is a linearizable read of the history ID and of etcd's revision. It returns a rollbackError if etcd has
// the history of w, but not its state, or an earlier history.
func (w Witness) readHistory(ctx context.Context, reader historyReader) (history historyState, err error) {
	table, changes := NewTable[string](nil, historyTableName), w.listChanges()
	reads := []*etcdserverpb.RequestOp{buildReadOperation(table.buildGetRequest(historyKey))}
	for _, change := range changes {
		reads = append(reads, buildReadOperation(&etcdserverpb.RangeRequest{Key: []byte(change.Key)}))
	}
	response, err := reader.Txn(ctx, &etcdserverpb.TxnRequest{Success: reads})
	if err != nil {
		return history, err
	}
	history.entry, err = table.decodeResponse(historyKey, response.Responses[0].GetResponseRange())
	history.revision, history.clusterID = response.Header.Revision, response.Header.ClusterId
	history.epochs = decodeEpochList(response.Responses[0].GetResponseRange(), history.revision)
	if historyID, _, _ := strings.Cut(history.entry.Value, " "); !history.entry.Exists() || historyID != w.HistoryID {
		if w.IsPopulated && history.entry.Exists() && parseHistoryTime(historyID) < parseHistoryTime(w.HistoryID) {
			return history, errEarlierHistory
		}
		return history, err
	}
	if history.revision < w.Revision {
		return history, newRollbackError(fmt.Sprintf("the revisions %d to %d, which a node has seen", history.revision+1, w.Revision))
	}
	for index, change := range changes {
		if err := change.verify(ctx, reader, response.Responses[1+index].GetResponseRange().Kvs); err != nil {
			return history, err
		}
	}
	if history.epochs.contradictsEpoch(w.Epoch) {
		return history, newRollbackError(fmt.Sprintf("the changes up to revision %d that a node has seen", w.Epoch.Revision))
	}
	return history, nil
}

// verify takes the key's current state, and reads the earlier one only if a later change may have replaced it.
func (w witnessedChange) verify(ctx context.Context, reader historyReader, current []*mvccpb.KeyValue) error {
	if !w.matches(current) && (len(current) == 0 || current[0].ModRevision > w.Revision) {
		past, err := reader.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(w.Key), Revision: w.Revision})
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return nil
		}
		if err != nil {
			return err
		}
		current = past.Kvs
	}
	if !w.matches(current) {
		return newRollbackError(w.String() + ", which a node has seen")
	}
	return nil
}

// GetRollbackError returns an error while the client's probes show that etcd has lost confirmed changes. Its other
// requests then fail as in an outage, so the caches keep the newer state. It does not block.
func (c *Client) GetRollbackError() error {
	if err := c.rollback.Load(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, *err)
	}
	return nil
}

// checkResponse fails if a response shows a rollback. knownRevision had been seen before its request was sent.
func (c *Client) checkResponse(ctx context.Context, header *etcdserverpb.ResponseHeader, knownRevision int64) error {
	if clusterID := c.clusterID.Load(); clusterID != 0 && clusterID != header.GetClusterId() {
		if _, err := c.sendProbe(ctx); err != nil || c.clusterID.Load() == header.GetClusterId() {
			return err
		}
		return fmt.Errorf("%w: a member answered for the cluster %x, expected %x", ErrUnavailable, header.GetClusterId(), clusterID)
	}
	if header.GetRevision() < knownRevision {
		current, err := c.sendProbe(ctx) // It succeeds if etcd has been rebuilt, or another member answers.
		if err == nil && current.revision >= knownRevision {
			return fmt.Errorf("%w: a member answered at revision %d, expected at least %d", ErrUnavailable, header.GetRevision(), knownRevision)
		}
		return err
	}
	return c.GetRollbackError()
}

// WaitWhileRolledBack returns at once unless a probe shows a rollback within timeout. It does not wait for an earlier
// history, which is that of another etcd cluster.
func (c *Client) WaitWhileRolledBack(ctx context.Context, timeout time.Duration) {
	if c.GetWitness().HistoryID == "" {
		return
	}
	for {
		probeContext, cancel := context.WithTimeout(ctx, timeout)
		_, _, _ = c.readHistory(probeContext, false) // Without a quorum there is nothing to compare.
		cancel()
		if err := c.GetRollbackError(); err == nil || errors.Is(err, errEarlierHistory) || !sleepWithJitter(ctx, retryDelay) {
			return
		}
	}
}

// CheckWitness fails if etcd is unavailable, or lacks the state that another node has seen.
func (c *Client) CheckWitness(ctx context.Context, witness Witness) error {
	_, _, err := witness.askMembers(attachWitness(ctx, witness), c)
	return err
}

func attachWitness(ctx context.Context, witness Witness) context.Context {
	return grpcmetadata.AppendToOutgoingContext(ctx, witnessHeader, witness.encode())
}

// RollbackGuard makes an embedded member refuse all clients while one of them shows that etcd has lost confirmed
// changes. Otherwise the nodes that have restarted would act on the old state.
type RollbackGuard struct {
	refusal atomic.Pointer[rollbackRefusal]
}

type rollbackRefusal struct {
	err        rollbackError
	reportedAt time.Time
}

// CheckWitness compares store with the Witness that the request in ctx carries, if any.
func (g *RollbackGuard) CheckWitness(ctx context.Context, store etcdserverpb.KVServer) {
	var witness Witness
	values := grpcmetadata.ValueFromIncomingContext(ctx, witnessHeader)
	if store == nil || len(values) != 1 || json.Unmarshal([]byte(values[0]), &witness) != nil {
		return
	}
	_, err := witness.readHistory(ctx, store)
	if rollback := parseRollbackError(err); rollback != nil {
		if reporter, isKnown := peer.FromContext(ctx); isKnown {
			*rollback += rollbackError(fmt.Sprintf(" (reported by the origin or control node at %s)", reporter.Addr))
		}
		g.refusal.Store(&rollbackRefusal{err: *rollback, reportedAt: time.Now()})
	}
}

// GetRefusal returns the gRPC error with which the member must answer, or nil.
func (g *RollbackGuard) GetRefusal() error {
	if refusal := g.refusal.Load(); refusal != nil && time.Since(refusal.reportedAt) < refusalDuration {
		return refusal.err
	}
	return nil
}
