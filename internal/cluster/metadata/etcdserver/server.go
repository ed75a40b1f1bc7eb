// Package etcdserver runs one etcd member inside the process, with mutual TLS on its client and Raft listeners.
package etcdserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wait"
)

const (
	raftScheme = "https://"
	// rollbackCheckTimeout delays each start of a member that finds others running without a quorum.
	rollbackCheckTimeout = 500 * time.Millisecond
)

// AnyLoopbackPort is the address that makes the kernel choose a port.
const AnyLoopbackPort = "127.0.0.1:0"

// Config describes one member. Addresses are host:port.
type Config struct {
	Name          string
	DataDirectory string
	ClientListen  string
	RaftListen    string
	// Members maps the name of every member, which must include this one, to its Raft address.
	Members     map[string]string
	Certificate pki.Files
	// QuotaBytes is the size of the database above which writes are refused, or 0 for etcd's default.
	QuotaBytes int64
	// IsCompactedByClients disables etcd's own compaction, in favour of metadata.Client.RunCompactor.
	IsCompactedByClients bool
	// Interceptors authorize the requests of clients.
	Interceptors []grpc.ServerOption
	Logger       *slog.Logger
	// OnLeaderCheck is called by Run about once a second.
	OnLeaderCheck func(hasLeader bool)

	// onServe is called with the server of the clients' requests.
	onServe func(*grpc.Server)
	faults  raftFaultHook
	// clusterToken distinguishes a new cluster from every earlier one at the same addresses.
	clusterToken string
	// isJoining makes a member without data join a running cluster, to which it has been added as memberID.
	isJoining bool
	memberID  uint64
}

// Run runs the member until ctx ends or the member fails. client must know the addresses of the other members.
// It closes joined when the member has caught up with a quorum, and votes.
func Run(ctx context.Context, config Config, client *metadata.Client, joined chan<- struct{}) error {
	markJoined := sync.OnceFunc(func() { close(joined) })
	for {
		err := runMember(ctx, config, client, markJoined)
		if !errors.Is(err, errJoinCanceled) {
			return err
		}
		config.Logger.Warn("joining the etcd cluster again", "error", err)
		if err := archiveCopy(config.DataDirectory); err != nil {
			return err
		}
	}
}

func runMember(ctx context.Context, config Config, client *metadata.Client, markJoined func()) (err error) {
	// Otherwise Close waits 6 s for watches, which never end. Clients repeat their requests at another member.
	config.onServe = func(server *grpc.Server) { context.AfterFunc(ctx, server.Stop) }
	config.faults = make(raftFaultHook, 1)
	// A log with changes that the running quorum has lost would crash its leader, or merge with its log unnoticed.
	if client.WaitWhileRolledBack(ctx, rollbackCheckTimeout); ctx.Err() != nil {
		return nil
	}
	tlsConfig, err := pki.LoadNodeConfig(config.Certificate)
	if err != nil {
		return err
	}
	// A proposal to a leader that is not admitted would be lost, which delays the member's start by etcd's request timeout.
	hadData := hasData(config.DataDirectory)
	var initialLeader types.ID
	if hadData {
		initialLeader = findLeader(ctx, client)
	}
	server, err := startOrJoin(ctx, config, client)
	if err != nil && ctx.Err() != nil {
		return nil // The node is exiting, and the member has not started.
	}
	if err != nil {
		return err
	}
	hasFault := false
	defer func() {
		if !hasFault && len(config.faults) == 0 {
			stopMember(server)
		}
		if errors.Is(err, errWithdrawn) {
			err = errors.Join(err, archiveCopy(config.DataDirectory))
		}
	}()
	monitorContext, stopMonitor := context.WithCancel(ctx)
	defer stopMonitor()
	go func() { // etcd closes its store only after the goroutines of GoAttach have returned.
		<-server.Server.StoppingNotify()
		stopMonitor()
	}()
	isJoining := server.Config().ClusterState == embed.ClusterStateFlagExisting
	if hadData && !isJoining {
		admission := newPeerAdmission(server.Server, initialLeader, tlsConfig, config.Logger)
		server.Server.GoAttach(func() { admission.run(monitorContext) })
		if initialLeader == 0 {
			server.Server.GoAttach(func() { startEpoch(monitorContext, server) })
		}
	}
	join := newJoinMonitor(server.Server, client, isJoining)
	if err := writeMarker(config.DataDirectory); err != nil {
		return fmt.Errorf("mark %s as the original: %w", config.DataDirectory, err)
	}
	go leaderMonitor{server.Server, tlsConfig}.run(monitorContext)
	var markerTask sync.WaitGroup
	markerTask.Go(func() { renewMarker(monitorContext, config.DataDirectory) })
	replaced := make(chan error, 1)
	server.Server.GoAttach(func() { replaced <- waitForReplacement(monitorContext, server, join, config, tlsConfig) })
	go func() {
		if waitUntilVoting(monitorContext, server, client, config.Logger) {
			join.mayHaveVoted.Store(true)
			markJoined()
		}
	}()
	for {
		select {
		case fault := <-config.faults:
			if hasFault = true; fault == faultOutdatedQuorum {
				// The node keeps running, because its client shows the others what they have lost.
				config.Logger.Error(`this etcd member has stopped, because the others have started from old data and lack changes that it has confirmed; see "Old data of control nodes" in docs/deployment.md`)
				continue
			}
			stopMonitor()
			markerTask.Wait()
			return errors.Join(fmt.Errorf("%s is older than what this etcd member has confirmed to the others; at its next start, the node replaces it with their data",
				config.DataDirectory), invalidateMarker(config.DataDirectory))
		case err := <-replaced:
			if err != nil {
				stopMonitor()
				markerTask.Wait()
				return err
			}
		case <-ctx.Done():
			return nil
		case err := <-server.Err():
			select {
			case <-ctx.Done():
			case <-server.Server.StoppingNotify(): // The error says only that, and StopNotify follows.
			default:
				return fmt.Errorf("etcd failed: %w", err)
			}
		case <-server.Server.StopNotify():
			if !join.mayHaveVoted.Load() {
				return errJoinCanceled
			}
			return fmt.Errorf("the etcd member was removed from its cluster; delete %s to join again", config.DataDirectory)
		}
	}
}

// findLeader returns 0 unless a running member has a leader.
func findLeader(ctx context.Context, client *metadata.Client) types.ID {
	ctx, cancel := context.WithTimeout(ctx, firstComparisonTimeout)
	defer cancel()
	status, _ := client.ReadMemberStatus(ctx)
	return types.ID(status.GetLeader())
}

// startEpoch repeats metadata.StartEpoch until it succeeds or ctx ends.
func startEpoch(ctx context.Context, server *embed.Etcd) {
	for {
		isFull := len(server.Server.Alarms()) > 0 // A refused proposal would still grow the log.
		if !isFull && metadata.StartEpoch(ctx, server.Server) == nil || !wait.Sleep(ctx, joinRetryDelay) {
			return
		}
	}
}

// stopMember passes the leadership to another member, and stops this one.
func stopMember(server *embed.Etcd) {
	select {
	case <-server.Server.ReadyNotify():
	default:
		server.Server.HardStop() // Close would wait for the member to become ready.
	}
	server.Close()
}

// waitForReplacement returns the first error of checkReplacement or checkJoin, or nil when ctx ends.
func waitForReplacement(ctx context.Context, server *embed.Etcd, join *joinMonitor, config Config, tlsConfig *tls.Config) error {
	addressLog := rate.Sometimes{Interval: 10 * time.Second}
	for {
		if err := checkReplacement(ctx, server.Server, config, tlsConfig); err != nil || !wait.Sleep(ctx, surveyTimeout) {
			return err
		}
		if err := join.checkJoin(ctx); err != nil {
			return err
		}
		config.OnLeaderCheck(server.Server.Leader() != 0)
		if own := server.Server.Cluster().Member(server.Server.MemberID()); server.Server.Leader() == 0 && own != nil &&
			!slices.Contains(own.PeerURLs, raftScheme+config.Members[config.Name]) {
			addressLog.Do(func() {
				config.Logger.Error("this etcd member has no leader, and its data has another address than --etcd-members; start it at that address, and move control nodes one at a time with empty data directories",
					"stored_address", own.PeerURLs, "configured_address", config.Members[config.Name])
			})
		}
	}
}

// GatherMetrics returns etcd's own metrics.
func GatherMetrics() ([]*dto.MetricFamily, error) {
	families, err := prometheus.DefaultGatherer.Gather()
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool { return !strings.HasPrefix(family.GetName(), "etcd_") }), err
}

// Start starts the member. It does not wait for a quorum.
func Start(config Config) (*embed.Etcd, error) {
	// etcd binds only to IP addresses.
	clientAddress, clientError := net.ResolveTCPAddr("tcp", config.ClientListen)
	raftAddress, raftError := net.ResolveTCPAddr("tcp", config.RaftListen)
	if err := errors.Join(clientError, raftError); err != nil {
		return nil, fmt.Errorf("resolve etcd's listen addresses %s and %s: %w", config.ClientListen, config.RaftListen, err)
	}
	etcdConfig := embed.NewConfig()
	etcdConfig.Name = config.Name
	etcdConfig.Dir = config.DataDirectory
	etcdConfig.ListenClientUrls = buildURLs(clientAddress.String())
	etcdConfig.AdvertiseClientUrls = buildURLs(config.ClientListen)
	etcdConfig.AdvertiseClientUrls[0].Fragment = markedFragment
	// While one port serves both protocols, etcd runs gRPC inside net/http, which is slower and starves watches.
	if config.ClientListen != AnyLoopbackPort {
		etcdConfig.ListenClientHttpUrls = buildURLs(AnyLoopbackPort)
	}
	etcdConfig.ListenPeerUrls = buildURLs(raftAddress.String())
	etcdConfig.AdvertisePeerUrls = buildURLs(config.Members[config.Name])
	var members []string
	for name, address := range config.Members {
		members = append(members, name+"="+raftScheme+address)
	}
	etcdConfig.InitialCluster = strings.Join(members, ",")
	etcdConfig.InitialClusterToken = config.clusterToken
	if config.isJoining {
		etcdConfig.ClusterState = embed.ClusterStateFlagExisting
	}

	certificate, err := convertCertificate(config.Certificate, config.DataDirectory)
	if err != nil {
		return nil, err
	}
	etcdConfig.ClientTLSInfo = transport.TLSInfo{
		CertFile:       certificate.Certificate,
		KeyFile:        certificate.Key,
		TrustedCAFile:  certificate.Authority,
		ClientCertAuth: true,
		ServerName:     pki.NodeName,
		// A node certificate names no address, so there is none to compare with the connection's source.
		SkipClientSANVerify: true,
	}
	etcdConfig.PeerTLSInfo = etcdConfig.ClientTLSInfo
	etcdConfig.PeerTLSInfo.AllowedCNs = []string{pki.FormatCommonName(topology.RoleControl)}
	etcdConfig.GRPCAdditionalServerOptions = append([]grpc.ServerOption{
		grpc.StaticConnWindowSize(metadata.FlowControlWindowSize), grpc.StaticStreamWindowSize(metadata.FlowControlWindowSize),
		grpc.ChainStreamInterceptor(newWatchBatcher(rate.NewLimiter(unbatchedResponsesPerSecond, unbatchedResponsesPerSecond))),
	}, config.Interceptors...)
	etcdConfig.ServiceRegister = config.onServe
	etcdConfig.EnableGRPCGateway = false

	// Takeovers need etcd, so its own failover is twice as fast as the default. It suits an RTT of up to 50 ms.
	etcdConfig.TickMs, etcdConfig.ElectionMs = 50, 500
	if !config.IsCompactedByClients {
		etcdConfig.AutoCompactionMode = embed.CompactorModePeriodic
		etcdConfig.AutoCompactionRetention = metadata.CompactionInterval.String()
	}
	etcdConfig.QuotaBackendBytes = config.QuotaBytes
	etcdConfig.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newZapLogger(config.Logger, config.faults))

	server, err := embed.StartEtcd(etcdConfig)
	if err != nil {
		return nil, fmt.Errorf("start etcd in %s: %w", config.DataDirectory, err)
	}
	return server, nil
}

func buildURLs(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }
