package etcdserver

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"golang.org/x/time/rate"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wait"
)

// isolationCheckInterval bounds the time for which a member exchanges Raft messages with one that it has found to be unacceptable.
const isolationCheckInterval = 100 * time.Millisecond

// isolateMembers runs until ctx ends. etcd opens Raft connections of its own, and has no hook for them, so the member exchanges
// messages only with those whose addresses have last answered its own requests acceptably.
func (m *Member) isolateMembers(ctx context.Context, running *runningMember) {
	isCut, isProbing, wasProbed, releaseLog := map[types.ID]bool{}, new(sync.Map), new(sync.Map), rate.Sometimes{Interval: warningInterval}
	startProbe := func(address string) {
		if _, isBusy := isProbing.LoadOrStore(address, nil); !isBusy {
			go func() {
				defer isProbing.Delete(address)
				m.queryPeer(ctx, address, false)
				wasProbed.Store(address, nil)
			}()
		}
	}
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, isolationCheckInterval) {
		for _, member := range running.Cluster().Members() {
			if member.ID == running.MemberID() || len(member.PeerURLs) == 0 {
				continue
			}
			address := strings.TrimPrefix(member.PeerURLs[0], raftScheme)
			if _, isClosed := m.closedPeers.LoadAndDelete(address); isClosed {
				startProbe(address)
			}
			// A member of an earlier release would accept the writes of its own node, which drop what that does not know.
			isCompatible, isKnown := m.peerCompatibility.Load(address)
			if !isKnown {
				// A cut during the first probe could lose this member's first proposal, which etcd repeats only after 6 s.
				_, isSilent := wasProbed.Load(address)
				isCompatible = !isSilent
				startProbe(address)
			}
			if isCompatible.(bool) && !m.mayBeRevoked(address) {
				if isCut[member.ID] {
					running.MendPeer(member.ID)
				}
				delete(isCut, member.ID)
				continue
			}
			if isKnown && !isCompatible.(bool) {
				releaseLog.Do(func() {
					m.config.Logger.Error("refused a node of an incompatible release; upgrade or remove it", "other_node", member.Name, "raft_address", address)
				})
			}
			running.CutPeer(member.ID)
			isCut[member.ID] = true
			startProbe(address)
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

// dialAndMonitor makes the end of a peer's process, whose successor may be of another release, lead to a probe and then to a cut.
// A timeout cuts nobody, because the peer may only be slow.
func (m *Member) dialAndMonitor(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := m.peerTransport.DialContext(ctx, network, address)
	if errors.Is(err, syscall.ECONNREFUSED) {
		m.peerCompatibility.Delete(address)
	}
	if err != nil {
		return nil, err
	}
	return monitoredSocket{socket, func() { m.closedPeers.Store(address, nil) }}, nil
}

type monitoredSocket struct {
	net.Conn
	onClose func()
}

func (s monitoredSocket) Close() error {
	s.onClose()
	return s.Conn.Close()
}
