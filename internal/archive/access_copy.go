package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
)

// The copy of access outlasts etcd, so that a recovery lifts no restriction that followed its backup. Each history of etcd has a fixed
// number of objects, so a recovery's reads do not depend on the number of changes or channels.

const (
	// AccessShardCount is the number of objects of one history. A channel's shard is the remainder of its ID.
	AccessShardCount = 64
	accessPrefix     = "v1/access/"
	// accessIdleTimeout is the time without an answer of the store after which ReadAccessShards fails.
	accessIdleTimeout = 3 * time.Second
)

// AccessShard is the newest access of some channels in one history.
type AccessShard struct {
	HistoryTime int64                           `json:"history_time"`
	Index       uint64                          `json:"index"`
	Channels    map[uint64]metadata.AccessState `json:"channels"`
	// ForgottenRevision is the highest of the deleted channels that have been removed from Channels.
	ForgottenRevision int64 `json:"forgotten_revision,omitempty"`
	// RevokedTokenHashes has, in shard 0, the revoked admin tokens by name.
	RevokedTokenHashes map[string][]string `json:"revoked_token_hashes,omitempty"`
	// RevokedCertificates is set in shard 0 once a certificate has been revoked.
	RevokedCertificates *pki.SignedRevocations `json:"revoked_certificates,omitempty"`
}

func formatAccessKeyPrefix(historyTime int64) string {
	return fmt.Sprintf("%s%016x", accessPrefix, historyTime)
}

// UpdateAccessShard reads a shard, calls modify, and stores the shard if modify has changed it and nobody else has. A damaged one starts empty.
func (a *Archive) UpdateAccessShard(ctx context.Context, historyTime int64, index uint64, modify func(*AccessShard) (isChanged bool, _ error)) error {
	key := fmt.Sprintf("%s-%02d", formatAccessKeyPrefix(historyTime), index)
	data, version, err := a.store.Get(ctx, key)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	shard, _ := decodeJSON[AccessShard](data)
	if shard.HistoryTime, shard.Index = historyTime, index; shard.Channels == nil {
		shard.Channels = map[uint64]metadata.AccessState{}
	}
	isChanged, err := modify(&shard)
	if err == nil && isChanged {
		_, err = a.store.CompareAndSwap(ctx, key, version, encodeJSON(shard))
	}
	return err
}

// ReadAccessShards returns the shards of the histories from firstHistoryTime on, except excludedHistoryTime. With an error, it returns those that
// it has read.
func (a *Archive) ReadAccessShards(ctx context.Context, firstHistoryTime, excludedHistoryTime int64) (shards []AccessShard, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(accessIdleTimeout, func() { cancel(fmt.Errorf("the store has not answered for %v", accessIdleTimeout)) })
	defer idleTimer.Stop()
	var mutex sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(AccessShardCount)
	for entry, err := range a.store.List(ctx, accessPrefix, formatAccessKeyPrefix(firstHistoryTime)) {
		if idleTimer.Reset(accessIdleTimeout); strings.HasPrefix(entry.Key, formatAccessKeyPrefix(excludedHistoryTime)) {
			continue
		}
		reads.Go(func() error {
			if err != nil {
				return err
			}
			data, _, err := a.store.Get(ctx, entry.Key)
			if err != nil {
				return err
			}
			idleTimer.Reset(accessIdleTimeout)
			shard, err := decodeJSON[AccessShard](data)
			if err != nil {
				return fmt.Errorf("%s: %w", entry.Key, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			shards = append(shards, shard)
			return nil
		})
	}
	err := reads.Wait()
	if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	return shards, err
}
