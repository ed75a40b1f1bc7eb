package etcdserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/time/rate"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/transport/wait"
)

// A member that starts from its disk may have a snapshot of it. It therefore exchanges Raft messages with a peer only after
// comparing their data. See journal/bugs/loss-12-old-control-disk.md.

const (
	comparisonInterval = 100 * time.Millisecond
	// firstComparisonTimeout bounds the wait for all peers, before the first is admitted.
	firstComparisonTimeout = 300 * time.Millisecond
	// hashTimeout covers the hash of a database of the largest usual size.
	hashTimeout = 30 * time.Second
	// comparisonDelayFactor is the least ratio of the delay after a comparison to the duration of its hash, which blocks the peer's writes.
	comparisonDelayFactor = 10
)

type peerRelation int

const (
	peerUnreachable peerRelation = iota
	// peerDiverged has other changes under the same revisions.
	peerDiverged
	// peerContained has no change that this member lacks.
	peerContained
	// peerAhead has revisions that this member lacks.
	peerAhead
)

type peerComparison struct {
	id       types.ID
	relation peerRelation
	revision int64
	// hashDuration is 0 if the peer is unreachable.
	hashDuration time.Duration
	isAdmitted   bool
	// hasEqualHash is false if the hashes differ, or a compaction has made them incomparable.
	hasEqualHash bool
	// isProvisional keeps the peer from being admitted while its epochs are compared.
	isProvisional bool
}

// selectPeers returns the peers with which a member may exchange Raft messages. One that is ahead must not meet a leader that
// lacks its entries. So it waits while there is a leader, and otherwise no quorum is possible without its vote. One that
// has taken part in the election stays, or its first proposal would be lost.
func selectPeers(peers []peerComparison, leader types.ID) (selected []types.ID) {
	isBehind := slices.ContainsFunc(peers, func(peer peerComparison) bool { return peer.relation == peerAhead })
	for _, peer := range slices.SortedStableFunc(slices.Values(peers), func(a, b peerComparison) int {
		return cmp.Or(cmp.Compare(b.relation, a.relation), cmp.Compare(b.revision, a.revision))
	}) {
		isNeededForQuorum := len(selected) < (len(peers)+1)/2
		// etcd's filter passes the messages that a peer sends without a stream, so a resumed leader is known before its comparison.
		isVerifiedLeader := peer.id == leader && peer.relation != peerDiverged && (peer.relation != peerUnreachable || peer.isAdmitted)
		if peer.relation == peerAhead && (leader == 0 || peer.isAdmitted) || isVerifiedLeader ||
			peer.relation == peerContained && (leader != 0 || !isBehind || isNeededForQuorum) {
			selected = append(selected, peer.id)
		}
	}
	return slices.DeleteFunc(selected, func(id types.ID) bool {
		return slices.ContainsFunc(peers, func(peer peerComparison) bool { return peer.id == id && peer.isProvisional && !peer.isAdmitted })
	})
}

// peerAdmission applies selectPeers until each peer has been peerContained while the member had a leader.
type peerAdmission struct {
	server    *etcdserver.EtcdServer
	client    *http.Client
	tlsConfig *tls.Config
	logger    *slog.Logger
	peers     []peerComparison
	// initialLeader led a quorum when this member started, or is 0.
	initialLeader types.ID
}

// newPeerAdmission must directly follow the member's start.
func newPeerAdmission(server *etcdserver.EtcdServer, initialLeader types.ID, tlsConfig *tls.Config, logger *slog.Logger) *peerAdmission {
	dialer := newPeerDialer(tlsConfig, surveyTimeout)
	admission := &peerAdmission{
		server: server, tlsConfig: tlsConfig, logger: logger, initialLeader: initialLeader,
		client: &http.Client{Timeout: hashTimeout, Transport: &http.Transport{DialTLSContext: dialer.DialContext, DisableKeepAlives: true}},
	}
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			admission.peers = append(admission.peers, peerComparison{id: member.ID})
		}
	}
	admission.admitPeers([]types.ID{initialLeader})
	return admission
}

func (a *peerAdmission) admitPeers(ids []types.ID) {
	for index, peer := range a.peers {
		a.peers[index].isAdmitted = slices.Contains(ids, peer.id)
		switch {
		case a.server.Cluster().Member(peer.id) == nil: // etcd panics if a node that is no member is cut twice.
		case a.peers[index].isAdmitted:
			a.server.MendPeer(peer.id)
		default:
			a.server.CutPeer(peer.id)
		}
	}
}

func (a *peerAdmission) run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	comparisons := make(chan peerComparison, 2*len(a.peers))
	startComparison := func(previous peerComparison, delay time.Duration) {
		tasks.Go(func() {
			if !wait.Sleep(ctx, delay) {
				return
			}
			result := a.comparePeer(ctx, previous.id)
			if (result.relation == peerContained || result.relation == peerAhead) && !result.hasEqualHash && !previous.isAdmitted {
				provisional := result
				if provisional.isProvisional = true; previous.relation != peerDiverged {
					comparisons <- provisional
				}
				if hasDiverged, err := a.compareEpochs(ctx, result.id, calculateEpochTimeout(result, a.server.Leader())); hasDiverged || err != nil && previous.relation == peerDiverged {
					result.relation = peerDiverged
				}
			}
			comparisons <- result
		})
	}
	for _, peer := range a.peers {
		startComparison(peer, 0)
	}
	divergenceLog := rate.Sometimes{Interval: 10 * time.Second}
	comparedIDs, firstTimeout := map[types.ID]bool{}, time.After(firstComparisonTimeout)
	for pendingCount := len(a.peers); pendingCount > 0; {
		select {
		case <-ctx.Done():
			return
		case <-firstTimeout:
			firstTimeout = nil
		case <-time.After(comparisonInterval): // The member may have lost its leader.
		case result := <-comparisons:
			index := slices.IndexFunc(a.peers, func(peer peerComparison) bool { return peer.id == result.id })
			result.isAdmitted = a.peers[index].isAdmitted
			a.peers[index] = result
			switch comparedIDs[result.id] = true; {
			case result.isProvisional:
			case result.relation == peerContained && a.server.Leader() != 0, a.server.IsIDRemoved(uint64(result.id)):
				pendingCount--
			case result.relation == peerDiverged:
				divergenceLog.Do(func() {
					a.logger.Error(`this etcd member ignores another, whose data has other changes; see "Old data of control nodes" in docs/deployment.md`, "member_id", result.id.String())
				})
				startComparison(result, max(surveyTimeout, comparisonDelayFactor*result.hashDuration))
			default:
				startComparison(result, max(comparisonInterval, comparisonDelayFactor*result.hashDuration))
			}
		}
		if firstTimeout == nil || len(comparedIDs) == len(a.peers) {
			a.admitPeers(append(selectPeers(a.peers, a.server.Leader()), a.initialLeader))
		}
	}
}

func (a *peerAdmission) comparePeer(ctx context.Context, id types.ID) peerComparison {
	member := a.server.Cluster().Member(id)
	if member == nil {
		return peerComparison{id: id}
	}
	startedAt := time.Now()
	peer, err := etcdserver.HashByRev(ctx, a.server.Cluster().ID(), a.client, member.PeerURLs[0], 0)
	if err != nil {
		return peerComparison{id: id}
	}
	result := peerComparison{id: id, relation: peerContained, revision: peer.Header.GetRevision()}
	result.hashDuration = min(time.Since(startedAt), surveyTimeout) // The peer may have been paused.
	if a.server.KV().Rev() < result.revision && a.server.Leader() != 0 {
		wait.Sleep(ctx, comparisonInterval) // The newest writes may be in flight.
	}
	commonRevision := min(a.server.KV().Rev(), result.revision)
	if commonRevision < result.revision {
		result.relation = peerAhead
		if peer, err = etcdserver.HashByRev(ctx, a.server.Cluster().ID(), a.client, member.PeerURLs[0], commonRevision); err != nil {
			return result
		}
	}
	// Hashes are comparable only from the same compaction.
	own, _, err := a.server.KV().HashStorage().HashByRev(commonRevision)
	if err == nil && own.CompactRevision == peer.CompactRevision {
		if result.hasEqualHash = own.Hash == peer.Hash; !result.hasEqualHash {
			result.relation = peerDiverged
		}
	}
	return result
}

// calculateEpochTimeout bounds the wait for a starting peer, which serves no client before it has a quorum. Without a
// leader the quorum may need that peer, so it gets only a multiple of the time in which it has just answered.
func calculateEpochTimeout(peer peerComparison, leader types.ID) time.Duration {
	const maxTimeout = 3 * time.Second
	if leader != 0 {
		return maxTimeout
	}
	return min(max(firstComparisonTimeout, comparisonDelayFactor*peer.hashDuration), surveyTimeout)
}

// compareEpochs asks the peer's client port, because its Raft port serves no keys.
func (a *peerAdmission) compareEpochs(ctx context.Context, id types.ID, timeout time.Duration) (hasDiverged bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	member := a.server.Cluster().Member(id)
	if member == nil {
		return false, fmt.Errorf("etcd has no member %s", id)
	}
	client, err := metadata.NewClient(listClientAddresses(member.ClientURLs, strings.TrimPrefix(member.PeerURLs[0], raftScheme)), a.tlsConfig, a.logger)
	if err != nil {
		return false, err
	}
	defer client.Close()
	own, err := metadata.ReadEpochList(ctx, a.server)
	if err != nil {
		return false, err
	}
	peer, err := client.ReadEpochList(ctx)
	return own.HasDivergedFrom(peer), err
}
