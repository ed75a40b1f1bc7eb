// Package etcdserver runs one etcd member inside the process, with mutual TLS on its client and Raft listeners.
package etcdserver

import (
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/admission"
	"vaselka/internal/cluster/metadata/sharedread"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
)

const raftScheme = "https://"

// AnyLoopbackPort is the address that makes the kernel choose a port.
const AnyLoopbackPort = "127.0.0.1:0"

// Config describes one member. Addresses are host:port.
type Config struct {
	Name          string
	Machine       string
	DataDirectory string
	ClientListen  string
	// RaftListen is empty if the caller of Start serves the other members.
	RaftListen string
	// Members maps the name of every member, which must include this one, to its Raft address.
	Members map[string]string
	// Credentials, if it is nil, is loaded from Certificate.
	Credentials *pki.Credentials
	Certificate pki.Files
	// QuotaBytes is the size of the database above which writes are refused, or 0 for etcd's default.
	QuotaBytes int64
	// Interceptors authorize the requests of clients.
	Interceptors []grpc.ServerOption
	Logger       *slog.Logger
	// UnverifiedNodes names the nodes that a start does not wait for.
	UnverifiedNodes []string
	// OnLeaderCheck is called by Member.Run about once a second.
	OnLeaderCheck func(hasLeader bool)

	// hasRegions reports that the members may be in several regions.
	hasRegions bool
	// onServe is called with the server of the clients' requests.
	onServe func(*grpc.Server)
	// removesOtherMembers makes the member a cluster of its own, with the same ID and data.
	removesOtherMembers bool
	// clusterToken distinguishes a new cluster from every earlier one at the same addresses.
	clusterToken string
}

// GatherMetrics returns etcd's own metrics.
func GatherMetrics() ([]*dto.MetricFamily, error) {
	families, err := prometheus.DefaultGatherer.Gather()
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool { return !strings.HasPrefix(family.GetName(), "etcd_") }), err
}

// Start starts the member. It does not wait for a quorum.
func Start(config Config) (*embed.Etcd, error) {
	clientAddress, err := net.ResolveTCPAddr("tcp", config.ClientListen) // etcd binds only to IP addresses.
	if err != nil {
		return nil, fmt.Errorf("resolve etcd's listen address %s: %w", config.ClientListen, err)
	}
	if err := config.openCredentials(); err != nil {
		return nil, err
	}
	etcdConfig := embed.NewConfig()
	etcdConfig.Name = config.Name
	etcdConfig.Dir = config.DataDirectory
	etcdConfig.ListenClientUrls = buildURLs(clientAddress.String())
	etcdConfig.AdvertiseClientUrls = buildURLs(config.ClientListen)
	// While one port serves both protocols, etcd runs gRPC inside net/http, which is slower and starves watches.
	if config.ClientListen != AnyLoopbackPort {
		etcdConfig.ListenClientHttpUrls = buildURLs(AnyLoopbackPort)
	}
	if etcdConfig.ListenPeerUrls = nil; config.RaftListen != "" {
		etcdConfig.ListenPeerUrls = buildURLs(config.RaftListen)
	}
	etcdConfig.AdvertisePeerUrls = buildURLs(config.Members[config.Name])
	var members []string
	for name, address := range config.Members {
		members = append(members, name+"="+raftScheme+address)
	}
	etcdConfig.InitialCluster = strings.Join(members, ",")
	etcdConfig.InitialClusterToken = config.clusterToken
	etcdConfig.ForceNewCluster = config.removesOtherMembers

	if etcdConfig.ClientTLSInfo, etcdConfig.PeerTLSInfo, err = buildTLSInfo(config); err != nil {
		return nil, err
	}
	var server *embed.Etcd
	started := make(chan struct{}) // etcd may serve a request before StartEtcd returns.
	defer close(started)
	etcdConfig.GRPCAdditionalServerOptions = slices.Concat([]grpc.ServerOption{
		grpc.Creds(config.Credentials.NewGRPCCredentials()), // It replaces those of ClientTLSInfo.
		grpc.StaticConnWindowSize(metadata.FlowControlWindowSize), grpc.StaticStreamWindowSize(metadata.FlowControlWindowSize),
		// It is first, because a queued write is authorized as of its execution, and outlasts a change of the leader.
		grpc.ChainUnaryInterceptor(admission.NewQueue(config.hasRegions).InterceptRequest),
	}, config.Interceptors, sharedread.NewInterceptors(func() *etcdserver.EtcdServer {
		<-started
		return server.Server
	}))
	etcdConfig.ServiceRegister = config.onServe
	etcdConfig.EnableGRPCGateway = false

	// Takeovers need etcd, so its own failover is twice as fast as the default.
	etcdConfig.TickMs, etcdConfig.ElectionMs = 50, 500
	etcdConfig.AutoCompactionMode, etcdConfig.AutoCompactionRetention = embed.CompactorModePeriodic, metadata.CompactionInterval.String()
	// A starting member reads all of its log's files, of 64 MB each, and then needs the leader to have the entries of the seconds since its copy.
	etcdConfig.MaxWalFiles, etcdConfig.SnapshotCatchUpEntries = 2, 20_000
	etcdConfig.QuotaBackendBytes = config.QuotaBytes
	etcdConfig.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newZapLogger(config.Logger))

	if server, err = embed.StartEtcd(etcdConfig); err != nil {
		return nil, fmt.Errorf("start etcd in %s: %w", config.DataDirectory, err)
	}
	return server, nil
}

func (c *Config) openCredentials() (err error) {
	if files := c.Certificate; c.Credentials == nil {
		c.Credentials, err = pki.OpenCredentials(pki.Identity{Role: topology.RoleControl, Name: c.Name}, func() pki.Files { return files })
	}
	return err
}

func buildURLs(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }

func buildTLSInfo(config Config) (client, peer transport.TLSInfo, _ error) {
	certificate, err := copyCertificate(config.Credentials, config.DataDirectory)
	client = transport.TLSInfo{
		CertFile:       certificate.Certificate,
		KeyFile:        certificate.Key,
		TrustedCAFile:  certificate.Authority,
		ClientCertAuth: true,
		ServerName:     pki.NodeName,
		// A node certificate names no address, so there is none to compare with the connection's source.
		SkipClientSANVerify: true,
	}
	peer = client
	peer.AllowedCNs = []string{pki.FormatCommonName(topology.RoleControl)}
	return client, peer, err
}
