package etcdserver

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"

	"vaselka/internal/transport/wait"
)

// Raft notices a dead leader only by its silence, after 0.5 to 1 s, and every takeover of a lost zone waits for that.
// A port that refuses connections shows that the leader's process has ended. The kernel takes up to 400 ms to close that of a large one,
// which heartbeats cover. See journal/etcd-election.md.

const (
	// campaignInterval is the time that one member has to win before the next tries. One with a shorter log loses.
	campaignInterval = 150 * time.Millisecond
	// handshakeTimeout covers a member in another region.
	handshakeTimeout = 2 * time.Second
	redialDelay      = 10 * time.Millisecond
)

// leaderMonitor starts an election when the leader's process has ended, or its heartbeats have. An election is safe at any time.
type leaderMonitor struct {
	server *etcdserver.EtcdServer
	// dialPeer completes a TLS handshake with a Raft listener.
	dialPeer   func(ctx context.Context, address string) (net.Conn, error)
	heartbeats *heartbeats
}

func (m leaderMonitor) run(ctx context.Context) {
	for wait.Sleep(ctx, redialDelay) {
		leaderChanged, leader := m.server.LeaderChangedNotify(), m.server.Leader()
		leaderContext, cancel := context.WithCancel(ctx)
		if leader != 0 && leader != m.server.MemberID() {
			go m.replaceAfterFailure(leaderContext, leader)
		}
		select {
		case <-leaderChanged:
		case <-ctx.Done():
		}
		cancel()
	}
}

// replaceAfterFailure lets the running members campaign once each, in an order that all agree on, until ctx ends.
func (m leaderMonitor) replaceAfterFailure(ctx context.Context, leader types.ID) {
	m.waitForFailure(ctx, leader)
	for _, member := range m.heartbeats.rankSuccessors(leader, m.server.MemberID(), m.listVoters()) {
		if member.ID == m.server.MemberID() {
			break
		}
		// A member of the leader's zone may accept connections, and never answer.
		campaignContext, cancel := cancelWhen(ctx, func() bool { return m.heartbeats.isSilent(member.ID, time.Now()) })
		m.waitForCampaign(campaignContext, member)
		cancel()
	}
	if ctx.Err() == nil {
		m.server.Logger().Warn("the leader's process has ended or is silent; starting an election")
		// After a failure, Raft's own timeout starts the election.
		_ = m.server.Process(ctx, &raftpb.Message{
			Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(leader)), To: new(uint64(m.server.MemberID())), Term: new(m.server.Term()),
		})
	}
}

// waitForCampaign gives member the time to win, if it runs. The handshake adds two round trips, which a distant member needs for
// its votes and its first heartbeat.
func (m leaderMonitor) waitForCampaign(ctx context.Context, member *membership.Member) {
	if conn, err := m.dial(ctx, member); err == nil {
		_ = conn.Close()
		wait.Sleep(ctx, campaignInterval)
	}
}

func (m leaderMonitor) listVoters() []*membership.Member {
	return slices.DeleteFunc(m.server.Cluster().Members(), func(member *membership.Member) bool { return member.IsLearner })
}

// waitForFailure returns when the leader has exited or is silent, or ctx ends.
func (m leaderMonitor) waitForFailure(ctx context.Context, leader types.ID) {
	ctx, cancel := cancelWhen(ctx, func() bool {
		return m.heartbeats.isSilent(leader, time.Now()) && m.heartbeats.isLeaderSilent(leader, m.listVoters(), time.Now())
	})
	defer cancel()
	m.waitForExit(ctx, leader)
}

// cancelWhen returns a context that ends once condition, which it polls, is true.
func cancelWhen(ctx context.Context, condition func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for !condition() && wait.Sleep(ctx, redialDelay) {
			continue
		}
	}()
	return ctx, cancel
}

// waitForExit holds a connection to the member until its port refuses one, or ctx ends.
func (m leaderMonitor) waitForExit(ctx context.Context, id types.ID) {
	for {
		conn, err := m.dial(ctx, m.server.Cluster().Member(id))
		if err == nil {
			stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
			_, _ = io.Copy(io.Discard, conn) // The member sends nothing.
			stop()
			_ = conn.Close()
		}
		if errors.Is(err, syscall.ECONNREFUSED) || !wait.Sleep(ctx, redialDelay) {
			return
		}
	}
}

func (m leaderMonitor) dial(ctx context.Context, member *membership.Member) (net.Conn, error) {
	if member == nil {
		return nil, net.ErrClosed
	}
	return m.dialPeer(ctx, strings.TrimPrefix(member.PeerURLs[0], raftScheme))
}
