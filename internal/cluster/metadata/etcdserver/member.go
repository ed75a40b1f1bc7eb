package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/transport/wait"
)

const (
	retryDelay          = 100 * time.Millisecond
	clusterCheckDelay   = time.Second
	firstWaitingWarning = 3 * time.Second
	warningInterval     = 10 * time.Second
	// peerReadTimeout ends a copy whose source has stopped sending.
	peerReadTimeout = 10 * time.Second
)

var errNotRunning = errors.New("this node's etcd member is not running")

// Member is the etcd member of a control node.
type Member struct {
	config    Config
	directory dataDirectory
	// client knows the addresses of the other members.
	client        *metadata.Client
	peerTransport *http.Transport
	witnesses     *witnessService

	// peerCertificates maps a Raft address to the *x509.Certificate that it has last presented.
	peerCertificates sync.Map
	peerReleases     *peerReleases
	linkMutex        sync.Mutex

	// running is nil until etcd has started, and stoppedStatus until the data has been read.
	running       atomic.Pointer[runningMember]
	stoppedStatus atomic.Pointer[peerStatus]
	// clientServer is nil until etcd has a quorum.
	clientServer atomic.Pointer[grpc.Server]
	// raftCaller is the address of a member that has sent a Raft request while etcd was not running.
	raftCaller atomic.Pointer[string]
	// hasMemberWithoutLeaseExpiry reports that a member has lately answered without peerStatus.ExpiresLeases.
	hasMemberWithoutLeaseExpiry atomic.Bool
	// soleMemberRequests restarts etcd as the only member.
	soleMemberRequests chan struct{}
}

// runningMember is one run of etcd.
type runningMember struct {
	*etcdserver.EtcdServer
	// untilStop ends when etcd starts to stop.
	untilStop   context.Context
	peerHandler http.Handler
	heartbeats  *heartbeats
	// isUnheardLeader is peerStatus.IsUnheardLeader of this member, and isPlanningDelegated that of any.
	isUnheardLeader, isPlanningDelegated atomic.Bool
	leases                               *leaseForwarder
}

// GetLocalStore returns nil unless etcd runs and has had a quorum, before which its data may be empty or far behind.
func (m *Member) GetLocalStore() metadata.LocalStore {
	if running := m.running.Load(); running != nil && running.isReady() && running.untilStop.Err() == nil {
		return running
	}
	return nil
}

func (r *runningMember) isReady() bool {
	select {
	case <-r.ReadyNotify():
		return true
	default:
		return false
	}
}

func (r *runningMember) isVoter() bool {
	own := r.Cluster().Member(r.MemberID())
	return own != nil && !own.IsLearner
}

// NewMember returns a member that starts in Run.
func NewMember(config Config, client *metadata.Client) (*Member, error) {
	if err := config.openCredentials(); err != nil {
		return nil, err
	}
	peerTransport, err := transport.NewTimeoutTransport(transport.TLSInfo{}, statusTimeout, peerReadTimeout, peerReadTimeout)
	if err != nil {
		return nil, err
	}
	m := &Member{
		config: config, directory: dataDirectory(config.DataDirectory), client: client, peerTransport: peerTransport, soleMemberRequests: make(chan struct{}),
		peerReleases: newPeerReleases(),
	}
	// monitorCluster would otherwise make a handshake with each member every clusterCheckDelay.
	peerTransport.MaxIdleConnsPerHost, peerTransport.IdleConnTimeout = 1, 2*clusterCheckDelay
	peerTransport.Proxy, peerTransport.DialTLSContext = nil, m.dialAndMonitor
	m.witnesses = newWitnessService(m.readCurrentRecord)
	return m, nil
}

// Run runs the member until ctx ends or the member fails. It calls onJoined once the member has caught up with a quorum, and votes.
func (m *Member) Run(ctx context.Context, onJoined func()) error {
	peerServer, err := m.servePeers()
	if err != nil {
		return err
	}
	defer peerServer.Close()
	defer m.peerTransport.CloseIdleConnections()
	onJoined = sync.OnceFunc(onJoined)
	for start := m.startOrJoin; ; {
		server, err := start(ctx)
		if err == nil {
			err = m.superviseServer(ctx, server, onJoined)
		}
		switch start = m.startOrJoin; {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errBecomingSoleMember):
			start = m.startAsSoleMember
		case errors.Is(err, errJoinCanceled):
			m.config.Logger.Warn("joining the etcd cluster again", "error", err)
			if err := m.directory.archive(); err != nil {
				return err
			}
		case errors.Is(err, errWithdrawn):
			return errors.Join(err, m.directory.archive())
		default:
			return err
		}
	}
}

// startServer starts etcd behind the listener of servePeers.
func (m *Member) startServer(config Config) (*embed.Etcd, error) {
	config.RaftListen, config.Interceptors = "", append(slices.Clip(config.Interceptors), grpc.ChainUnaryInterceptor(m.failOnLeaderChange, m.extendLeases), grpc.ChainStreamInterceptor(m.interceptRenewals))
	config.hasRegions = m.client.PrefersNearestMember
	config.onServe = func(server *grpc.Server) {
		m.witnesses.register(server)
		m.clientServer.Store(server)
	}
	m.linkMutex.Lock()
	defer m.linkMutex.Unlock()
	return Start(config)
}

// superviseServer returns, with etcd stopped, when ctx ends or the member must not continue.
func (m *Member) superviseServer(ctx context.Context, server *embed.Etcd, onJoined func()) error {
	ctx, cancel := context.WithCancel(ctx)
	running := &runningMember{EtcdServer: server.Server, untilStop: ctx, peerHandler: etcdhttp.NewPeerHandler(server.GetLogger(), server.Server)}
	running.heartbeats = newHeartbeats(m.client.PrefersNearestMember)
	go running.heartbeats.receiveAll(ctx, server.Server, m.dialPeer)
	dialPeer := func(ctx context.Context, address string) (net.Conn, error) {
		return m.dialPeer(ctx, new(net.Dialer).DialContext, address)
	}
	running.leases = startLeaseForwarder(running, dialPeer)
	m.running.Store(running)
	defer func() {
		cancel()
		// Otherwise Close waits 6 s for watches, which never end. Clients repeat their requests at another member.
		if clientServer := m.clientServer.Swap(nil); clientServer != nil {
			clientServer.Stop()
		}
		if !running.isReady() {
			running.HardStop() // Close would wait for the member to become ready.
		}
		server.Close() // It passes the leadership to another member.
		m.stoppedStatus.Store(nil)
		m.running.Store(nil)
	}()
	// A removed member's data no longer shows whether it was a learner.
	var hasVoted atomic.Bool
	hasVoted.Store(running.isVoter() || running.IsIDRemoved(uint64(running.MemberID())))
	go leaderMonitor{server.Server, dialPeer, running.heartbeats}.run(ctx)
	go m.isolateMembers(ctx, running)
	failure := make(chan error, 1)
	// etcd closes its store only after the goroutines of GoAttach have returned.
	running.GoAttach(func() { failure <- m.monitorCluster(ctx, running) })
	running.GoAttach(func() { m.maintainWitnesses(ctx, running) })
	running.GoAttach(func() { expireLeases(ctx, running, func() bool { return running.Leader() == running.MemberID() }) })
	go func() {
		if m.waitUntilVoting(ctx, running) {
			hasVoted.Store(true)
			onJoined()
		}
	}()
	select {
	case <-ctx.Done():
		return nil
	case err := <-failure:
		return err
	case <-m.soleMemberRequests:
		return errBecomingSoleMember
	case err := <-server.Err():
		select {
		case <-running.StoppingNotify(): // The error says only that.
		default:
			return fmt.Errorf("etcd failed: %w", err)
		}
	case <-running.StoppingNotify():
	}
	return m.describeRemoval(hasVoted.Load())
}

// useServer calls use while etcd's store is open, with a context that ends when etcd starts to stop.
func (m *Member) useServer(ctx context.Context, use func(context.Context, *runningMember) error) error {
	running := m.running.Load()
	if running == nil {
		return errNotRunning
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(running.untilStop, cancel)()
	result := make(chan error, 1)
	running.GoAttach(func() { result <- use(ctx, running) })
	select {
	case err := <-result:
		return err
	case <-running.StopNotify():
		return errNotRunning
	}
}

// monitorCluster returns the first reason to stop the member, or nil when ctx ends.
func (m *Member) monitorCluster(ctx context.Context, running *runningMember) error {
	addressLog := rate.Sometimes{Interval: warningInterval}
	for {
		if _, isWithdrawn := metadata.ReadLocalHistory(ctx, running); isWithdrawn {
			return errWithdrawn
		}
		statuses := m.queryPeers(ctx, m.config.Members, 0)
		m.hasMemberWithoutLeaseExpiry.Store(slices.ContainsFunc(statuses, func(status peerStatus) bool { return status.err == nil && !status.ExpiresLeases }))
		running.isPlanningDelegated.Store(slices.ContainsFunc(statuses, func(status peerStatus) bool {
			return status.IsUnheardLeader && status.ClusterID == uint64(running.Cluster().ID())
		}))
		err := m.checkReplacement(ctx, statuses, uint64(running.Cluster().ID()), len(running.Cluster().Members()), running.Leader() != 0)
		if err != nil || !wait.Sleep(ctx, clusterCheckDelay) {
			return err
		}
		if err := m.checkReports(ctx, running); err != nil {
			return err
		}
		m.config.OnLeaderCheck(running.Leader() != 0)
		address := m.config.Members[m.config.Name]
		if own := running.Cluster().Member(running.MemberID()); running.Leader() == 0 && own != nil && !slices.Contains(own.PeerURLs, raftScheme+address) {
			addressLog.Do(func() {
				m.config.Logger.Error("this etcd member has no leader, and its data has another address than --etcd-members; start it at that address, and move control nodes one at a time with empty data directories",
					"stored_address", own.PeerURLs, "configured_address", address)
			})
		}
	}
}

// fatalError ends repeatWhileWaiting.
type fatalError struct{ error }

// repeatWhileWaiting calls try until it succeeds, and logs the reasons that it returns.
func (m *Member) repeatWhileWaiting(ctx context.Context, message string, try func() error) error {
	for logTime := time.Now().Add(firstWaitingWarning); ; {
		err := try()
		if fatal, isFatal := errors.AsType[fatalError](err); isFatal || err == nil {
			return fatal.error
		}
		if time.Now().After(logTime) {
			logTime = time.Now().Add(warningInterval)
			m.config.Logger.Warn(message, "error", err)
		}
		if !wait.Sleep(ctx, retryDelay) {
			return ctx.Err()
		}
	}
}
