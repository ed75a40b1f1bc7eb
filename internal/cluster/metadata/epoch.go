package metadata

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A history can fork whenever a quorum forms from members that have started from their disks. Such members rewrite the key of
// the history ID, which starts an epoch. The value lists the earlier epochs, so the fork still shows after a compaction.
// See journal/bugs/loss-12-old-control-disk.md.

// maxEarlierEpochCount bounds the value, which every probe reads. A restart of all members adds an epoch for each.
const maxEarlierEpochCount = 16

// epoch is one write of the history ID's key, and a revision at which that write was the newest.
type epoch struct {
	WriteID  uint64 `json:"id,string"`
	Revision int64  `json:"revision"`
}

// historyEnvelope is the stored form of the history ID. Earlier releases ignore EarlierEpochs.
type historyEnvelope struct {
	envelope[string]
	EarlierEpochs []epoch `json:"earlier_epochs,omitempty"`
}

// EpochList has the newest epochs of a member's data, oldest first and without a gap, each with its first revision.
type EpochList struct {
	epochs []epoch
	// revision is that of the data.
	revision int64
}

// decodeEpochList returns no epochs if the key is absent or invalid.
func decodeEpochList(response *etcdserverpb.RangeResponse, revision int64) EpochList {
	var stored historyEnvelope
	if len(response.GetKvs()) == 0 || json.Unmarshal(response.Kvs[0].Value, &stored) != nil {
		return EpochList{}
	}
	return EpochList{append(stored.EarlierEpochs, epoch{stored.WriteID, response.Kvs[0].ModRevision}), revision}
}

// getCurrentEpoch returns the newest epoch with the revision of the data, or zero.
func (l EpochList) getCurrentEpoch() epoch {
	if len(l.epochs) == 0 {
		return epoch{}
	}
	return epoch{l.epochs[len(l.epochs)-1].WriteID, l.revision}
}

// contradictsEpoch reports whether the data had another epoch at seen.Revision. It is false for a revision outside the list.
func (l EpochList) contradictsEpoch(seen epoch) bool {
	for _, listed := range slices.Backward(l.epochs) {
		if listed.Revision <= seen.Revision {
			return seen.Revision <= l.revision && listed.WriteID != seen.WriteID
		}
	}
	return false
}

// HasDivergedFrom reports whether the two members were in different epochs at the highest revision that both have.
func (l EpochList) HasDivergedFrom(other EpochList) bool {
	return l.contradictsEpoch(other.getCurrentEpoch()) || other.contradictsEpoch(l.getCurrentEpoch())
}

// readLocalHistoryKey needs no quorum.
func readLocalHistoryKey(ctx context.Context, store historyReader) (*etcdserverpb.RangeResponse, error) {
	request := NewTable[string](nil, historyTableName).buildGetRequest(historyKey)
	request.Serializable = true
	return store.Range(ctx, request)
}

// ReadEpochList reads the data of one member. It needs no quorum.
func ReadEpochList(ctx context.Context, store historyReader) (EpochList, error) {
	response, err := readLocalHistoryKey(ctx, store)
	return decodeEpochList(response, response.GetHeader().GetRevision()), err
}

// ReadEpochList reads the data of any one of the client's members.
func (c *Client) ReadEpochList(ctx context.Context) (EpochList, error) {
	list, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (EpochList, error) {
		return ReadEpochList(ctx, remoteReader{member})
	})
	return list, err
}

// StartEpoch rewrites the history ID through a member in this process. It prepares the write without a quorum, so that it
// precedes those of the member's clients. It leaves an etcd that is not populated to replaceEmptySuffix, which allows no other writer.
func StartEpoch(ctx context.Context, store historyReader) error {
	table := NewTable[string](nil, historyTableName)
	current, err := readLocalHistoryKey(ctx, store)
	if err != nil {
		return err
	}
	for {
		entry, err := table.decodeResponse(historyKey, current)
		if err != nil {
			return err
		}
		transaction := table.buildTransaction(historyKey, entry.Revision, nil)
		if isPopulatedHistory(entry) {
			epochs := decodeEpochList(current, entry.Revision).epochs
			value, err := json.Marshal(historyEnvelope{
				envelope:      envelope[string]{Version: formatVersion, WriteID: rand.Uint64(), Value: entry.Value},
				EarlierEpochs: epochs[max(0, len(epochs)-maxEarlierEpochCount):],
			})
			if err != nil {
				return err
			}
			transaction.Success = []*etcdserverpb.RequestOp{{
				Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: current.Kvs[0].Key, Value: value}},
			}}
		}
		response, err := store.Txn(ctx, transaction)
		if err != nil || response.Succeeded {
			return err
		}
		current = response.Responses[0].GetResponseRange()
	}
}
