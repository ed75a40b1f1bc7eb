package metadata

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"vaselka/internal/cluster/metadata/witness"
	"vaselka/internal/cluster/topology"
)

// releaseTimeout covers several changes of the witnesses. It expires if their quorum is lost, which waiting does not repair.
const releaseTimeout = 3 * time.Second

// Witness is an origin's part of package witness. The origin calls the members, because their addresses are configured, and its
// own is known only to an etcd that runs.
type Witness struct {
	client *Client
	node   witness.Node
	path   string
	// untilDrain ends when the origin starts to drain.
	untilDrain context.Context
	// StartDrain asks the members to select another witness.
	StartDrain context.CancelFunc

	// mutex is held while the file is written.
	mutex  sync.Mutex
	stored witnessFile
}

type witnessFile struct {
	observation
	// Addresses are those of etcd's members in the client that made the observation, separated by spaces.
	Addresses string           `json:"addresses,omitempty"`
	Record    witness.Record   `json:"record,omitzero"`
	Seen      witness.Revision `json:"seen,omitzero"`
}

// GetWitnessPath returns the file of an origin's Witness.
func GetWitnessPath(dataDirectory string) string {
	return filepath.Join(dataDirectory, "etcd-witness-origin")
}

// NewWitness lets client continue from the file in dataDirectory, so it must precede the first request. A witness whose file is
// missing or damaged counts for no start until it has a new record.
func NewWitness(client *Client, self topology.Node, dataDirectory string) *Witness {
	w := &Witness{client: client, node: witness.Node{Name: self.Name, Region: self.Region, Zone: self.Zone, Machine: self.Machine}, path: GetWitnessPath(dataDirectory)}
	w.untilDrain, w.StartDrain = context.WithCancel(context.Background())
	if err := ReadChecksummedFile(w.path, &w.stored); err != nil && !errors.Is(err, os.ErrNotExist) {
		client.logger.Warn("ignoring the record of etcd's newest state", "path", w.path, "error", err)
	}
	addresses := strings.Fields(w.stored.Addresses)
	client.history.newest, client.history.seen = w.stored.observation, w.stored.Seen
	client.history.newest.isMoved = len(addresses) > 0 && !slices.ContainsFunc(client.members, func(member *member) bool { return slices.Contains(addresses, member.address) })
	return w
}

// Run exchanges records with every member until ctx ends.
func (w *Witness) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, member := range w.client.members {
		tasks.Go(func() {
			for ctx.Err() == nil {
				if w.exchangeRecords(ctx, member) != nil {
					sleepWithJitter(ctx, retryDelay/2)
				}
			}
		})
	}
	for {
		select {
		case <-w.client.history.changed:
			if err := w.storeRecord(witness.Record{}); err != nil {
				w.client.logger.Warn("etcd's history was not recorded", "error", err)
			}
			sleepWithJitter(ctx, retryDelay) // A failover writes many revisions.
		case <-ctx.Done():
			return
		}
	}
}

// WaitForRelease follows StartDrain, and returns once no member that answers needs this origin for a change of the witnesses.
// Origins that are replaced in turn would otherwise stop faster than the set changes, and leave it without a quorum. One member's
// answer is not enough, because a substitute that has just become healthy may not have reached that member yet.
func (w *Witness) WaitForRelease(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, member := range w.client.members {
		calls.Go(func() {
			// A member that fails cannot tell.
			_, _ = sendReport(ctx, member, witness.ReleaseMethod, witness.Report{Node: w.node, IsDraining: true})
		})
	}
	calls.Wait()
}

func sendReport(ctx context.Context, member *member, method string, report witness.Report) (record witness.Record, _ error) {
	var response wrapperspb.BytesValue
	request, err := json.Marshal(report)
	if err == nil {
		err = member.connection.Invoke(ctx, method, wrapperspb.Bytes(request), &response)
	}
	if err == nil {
		err = json.Unmarshal(response.Value, &record)
	}
	return record, err
}

func (w *Witness) exchangeRecords(ctx context.Context, member *member) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	report := witness.Report{
		Node: w.node, Seen: w.client.history.getSeen(), FollowedClusterID: w.client.history.getNewest().clusterID, IsDraining: w.untilDrain.Err() != nil,
	}
	if !report.IsDraining {
		defer context.AfterFunc(w.untilDrain, cancel)()
	}
	w.mutex.Lock()
	report.Record = w.stored.Record
	w.mutex.Unlock()
	record, err := sendReport(ctx, member, witness.ExchangeMethod, report)
	if err != nil || record.ClusterID == 0 {
		return err
	}
	// A witness whose disk fails stops reporting, so that another is selected.
	for w.storeRecord(record) != nil {
		if !sleepWithJitter(ctx, probeInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// storeRecord synchronizes the client's observation, and record if that is of the same cluster and newer than the stored one.
func (w *Witness) storeRecord(record witness.Record) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	next := witnessFile{observation: w.client.history.getNewest(), Addresses: w.client.addresses, Seen: w.client.history.getSeen()}
	if next.clusterID == w.stored.Record.ClusterID {
		next.Record = w.stored.Record
	}
	if record.ClusterID != 0 {
		if record.ClusterID != next.clusterID || next.Record.Includes(record) {
			return nil
		}
		next.Record = record
	}
	if err := WriteChecksummedFile(w.path, next); err != nil {
		return err
	}
	w.stored = next
	return nil
}
