package etcdserver

import (
	"context"
	"crypto/x509"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"golang.org/x/time/rate"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
)

// isolationCheckInterval is the interval between the probes of a member that is cut off, and bounds the delay of a revocation.
const isolationCheckInterval = 100 * time.Millisecond

// isolateMembers runs until ctx ends. etcd opens Raft connections of its own, and has no hook for them, so the member exchanges
// messages only with those whose present processes have answered its own requests acceptably.
func (m *Member) isolateMembers(ctx context.Context, running *runningMember) {
	isCut, isProbing, wasProbed, releaseLog := map[types.ID]bool{}, new(sync.Map), new(sync.Map), rate.Sometimes{Interval: warningInterval}
	ticker := time.NewTicker(isolationCheckInterval)
	defer ticker.Stop()
	for {
		for _, member := range running.Cluster().Members() {
			if member.ID == running.MemberID() || len(member.PeerURLs) == 0 {
				continue
			}
			address := strings.TrimPrefix(member.PeerURLs[0], raftScheme)
			record := m.peerReleases.getRecord(address)
			// A member of an earlier release would accept the writes of its own node, which drop what that does not know.
			// A cut during the first probe could lose this member's first proposal, which etcd repeats only after 6 s.
			_, isSilent := wasProbed.Load(address)
			isAdmitted := (record.release == releaseCompatible || record.release == releaseUnknown && !isSilent) && !m.mayBeRevoked(address)
			if !isAdmitted {
				running.CutPeer(member.ID)
			} else if isCut[member.ID] {
				running.MendPeer(member.ID)
			}
			isCut[member.ID] = !isAdmitted
			if record.release == releaseIncompatible {
				releaseLog.Do(func() {
					m.config.Logger.Error("refused a node of an incompatible release; upgrade or remove it", "other_node", member.Name, "raft_address", address)
				})
			}
			if isAdmitted && record.release == releaseCompatible && !record.needsProbe {
				continue
			}
			if _, isBusy := isProbing.LoadOrStore(address, nil); !isBusy {
				go func() {
					defer isProbing.Delete(address)
					m.queryPeer(ctx, address, false)
					wasProbed.Store(address, nil)
				}()
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-m.peerReleases.changes:
		}
	}
}

// mayBeRevoked reports whether any control node's certificate is revoked, and address has not last presented another.
func (m *Member) mayBeRevoked(address string) bool {
	if !slices.ContainsFunc(m.config.Credentials.ListRevocations(), func(revocation pki.Revocation) bool { return revocation.Role == topology.RoleControl }) {
		return false
	}
	certificate, isKnown := m.peerCertificates.Load(address)
	return !isKnown || m.config.Credentials.CheckRevocation(certificate.(*x509.Certificate)) != nil
}

// dialAndMonitor makes the end of a peer's process cut the peer off until it answers again.
func (m *Member) dialAndMonitor(ctx context.Context, _, address string) (net.Conn, error) {
	conn, err := m.dialPeer(ctx, m.peerTransport.DialContext, address)
	if err != nil {
		m.peerReleases.recordFailure(address, err)
		return nil, err
	}
	return monitoredConn{conn, address, m.peerReleases}, nil
}
