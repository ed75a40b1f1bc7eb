package metadata

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wait"
)

// Raft cannot detect that a quorum has started from old disks, but a client that saw the lost writes can. Each client
// therefore keeps a Witness, which its probes compare with etcd. See journal/bugs/loss-12-old-control-disk.md.

const (
	// witnessSaveInterval bounds the rate of file writes, and so the age of the file.
	witnessSaveInterval = 100 * time.Millisecond
	revocationKey       = "revocation"
)

// Witness is the newest state of one etcd history that a client has seen.
type Witness struct {
	HistoryID string `json:"history_id"`
	Revision  int64  `json:"revision"`
	// IsPopulated reports that the history has had a channel or a restore, so that no earlier one may replace it.
	IsPopulated bool `json:"populated,omitempty"`
	// Addresses are those of etcd's members in the client that last reached this history, separated by spaces.
	Addresses string `json:"addresses,omitempty"`
	// A rolled-back etcd soon reuses the lost revision numbers, but not for the same changes. Write is the newest write,
	// and Deletion the newest deletion that no lease has caused.
	Write    witnessedChange `json:"write,omitzero"`
	Deletion witnessedChange `json:"deletion,omitzero"`
	// Epoch is that of the newest probe. Unlike Write and Deletion, it can be compared after a compaction.
	Epoch epoch `json:"epoch,omitzero"`
}

// witnessedChange is the state of one key at Revision.
type witnessedChange struct {
	Key        string `json:"key"`
	Revision   int64  `json:"revision"`
	IsDeletion bool   `json:"deletion,omitempty"`
	// Checksum is that of the value, which includes a random write ID.
	Checksum uint32 `json:"checksum,omitempty"`
}

// matches reports whether pairs, the result of reading the key, is that state.
func (w witnessedChange) matches(pairs []*mvccpb.KeyValue) bool {
	if len(pairs) == 0 || w.IsDeletion {
		return len(pairs) == 0 && w.IsDeletion
	}
	return pairs[0].ModRevision == w.Revision && crc32.ChecksumIEEE(pairs[0].Value) == w.Checksum
}

func (w Witness) listChanges() (changes []witnessedChange) {
	if w.Write.Revision > 0 {
		changes = append(changes, w.Write)
	}
	if w.Deletion.Revision > w.Write.Revision {
		changes = append(changes, w.Deletion)
	}
	return changes
}

// witnessRecorder maintains the Witness of a client.
type witnessRecorder struct {
	mutex   sync.Mutex
	witness Witness
	// addresses is the client's own value of Witness.Addresses.
	addresses string
	// changed has a capacity of one.
	changed chan struct{}
}

// GetWitness returns the newest state of etcd that the client has seen.
func (c *Client) GetWitness() Witness {
	c.recorder.mutex.Lock()
	defer c.recorder.mutex.Unlock()
	return c.recorder.witness
}

// enterHistory takes the result of a probe. A rebuilt etcd has another history, which owes nothing to the previous one.
func (r *witnessRecorder) enterHistory(historyID string, revision int64, isPopulated bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if historyID != r.witness.HistoryID {
		r.witness = Witness{HistoryID: historyID}
	}
	r.witness.Addresses = r.addresses
	if isPopulated && !r.witness.IsPopulated {
		r.witness.IsPopulated = true
		signal(r.changed)
	}
	r.advanceRevision(revision)
}

func (r *witnessRecorder) recordEpoch(historyID string, current epoch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if historyID == r.witness.HistoryID && current.Revision > r.witness.Epoch.Revision {
		r.witness.Epoch = current
		signal(r.changed)
	}
}

func (r *witnessRecorder) recordChange(historyID string, pair *mvccpb.KeyValue, isDeletion bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if historyID != r.witness.HistoryID {
		return
	}
	newest := &r.witness.Write
	if isDeletion {
		newest = &r.witness.Deletion
	}
	r.advanceRevision(pair.ModRevision)
	// A lease can expire in both histories.
	if pair.ModRevision > newest.Revision && (!isDeletion || !isInTables(pair.Key, nil, nodeTableName)) {
		*newest = witnessedChange{Key: string(pair.Key), Revision: pair.ModRevision, IsDeletion: isDeletion, Checksum: crc32.ChecksumIEEE(pair.Value)}
		signal(r.changed)
	}
}

func (r *witnessRecorder) advanceRevision(revision int64) {
	if revision > r.witness.Revision {
		r.witness.Revision = revision
		signal(r.changed)
	}
}

// GetWitnessPath returns the file of a role's Witness. Roles can share a directory, but may not read the same keys.
func GetWitnessPath(dataDirectory string, role topology.Role) string {
	return filepath.Join(dataDirectory, "etcd-witness-"+string(role))
}

// LoadWitness continues from the file of SaveWitness. It must precede the client's first request. A missing or
// damaged file is skipped: other nodes have witnesses too.
func (c *Client) LoadWitness(path string) {
	var witness Witness
	data, err := os.ReadFile(path)
	if err == nil {
		witness, err = decodeWitnessFile(data)
	}
	if err == nil {
		c.recorder.witness = witness
	} else if !errors.Is(err, os.ErrNotExist) {
		c.logger.Warn("ignoring the record of etcd's newest state", "path", path, "error", err)
	}
}

// SaveWitness keeps the client's Witness in a file until ctx ends.
func (c *Client) SaveWitness(ctx context.Context, path string) {
	for isLast := false; !isLast; {
		select {
		case <-c.recorder.changed:
		case <-ctx.Done():
			isLast = true
		}
		if witness := c.GetWitness(); witness.HistoryID != "" {
			// After a failure the previous file is still true, and the disk's other users report its faults.
			_ = replaceFile(path, witness.encodeFile(), (*os.File).Sync)
		}
		wait.Sleep(ctx, witnessSaveInterval)
	}
}

// replaceFile leaves the previous or the new content after a power loss, and the new one once it has returned.
func replaceFile(path string, data []byte, syncFile func(*os.File) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, syncFile(file), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(syncFile(directory), directory.Close())
}

func (w Witness) encode() string {
	data, _ := json.Marshal(w) // It has only strings, numbers and booleans.
	return string(data)
}

// encodeFile adds a line with a checksum, because a damaged Witness would accuse a correct etcd.
func (w Witness) encodeFile() []byte {
	text := w.encode()
	return fmt.Appendf(nil, "%s\n%08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

func decodeWitnessFile(data []byte) (witness Witness, err error) {
	text, _, _ := bytes.Cut(data, []byte("\n"))
	if err = json.Unmarshal(text, &witness); err == nil && !bytes.Equal(data, witness.encodeFile()) {
		err = errors.New("the checksum does not match")
	}
	return witness, err
}

// BuildWitnessedWrite returns a Clause that lets the nodes which run WitnessRevocations detect the loss of a
// transaction whose other keys they may not read.
func BuildWitnessedWrite() (Clause, error) {
	return NewTable[string](nil, historyTableName).BuildPut(revocationKey, "")
}

// WitnessRevocations adds the writes of BuildWitnessedWrite to the client's Witness until ctx ends.
func (c *Client) WitnessRevocations(ctx context.Context) {
	NewTable[string](c, historyTableName).Run(ctx)
}

func (w witnessedChange) String() string {
	return fmt.Sprintf("the change of %.200q at revision %d", w.Key, w.Revision)
}
