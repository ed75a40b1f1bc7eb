// Package etcdserver runs one etcd member inside the process, with mutual TLS on its client and Raft listeners.
package etcdserver

import (
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"vaselka/internal/pki"
)

// Config describes one member. Addresses are host:port.
type Config struct {
	Name          string
	DataDirectory string
	ClientListen  string
	ClientAddress string
	RaftListen    string
	// Members maps the name of every member, this one included, to its Raft address.
	Members map[string]string
	// IsJoining makes a member with an empty data directory join a running cluster, to which it has been added.
	IsJoining   bool
	Certificate pki.Files
	Logger      *slog.Logger
}

// Start starts the member. It does not wait for a quorum.
func Start(config Config) (*embed.Etcd, error) {
	raftAddress, isMember := config.Members[config.Name]
	if !isMember {
		return nil, fmt.Errorf("the etcd members %v do not include this node's name %q", config.Members, config.Name)
	}
	etcdConfig := embed.NewConfig()
	etcdConfig.Name = config.Name
	etcdConfig.Dir = config.DataDirectory
	etcdConfig.ListenClientUrls = buildURLs(config.ClientListen)
	etcdConfig.AdvertiseClientUrls = buildURLs(config.ClientAddress)
	etcdConfig.ListenPeerUrls = buildURLs(config.RaftListen)
	etcdConfig.AdvertisePeerUrls = buildURLs(raftAddress)
	var members []string
	for name, address := range config.Members {
		members = append(members, name+"=https://"+address)
	}
	etcdConfig.InitialCluster = strings.Join(members, ",")
	etcdConfig.InitialClusterToken = "vaselka"
	if config.IsJoining {
		etcdConfig.ClusterState = embed.ClusterStateFlagExisting
	}

	etcdConfig.ClientTLSInfo = transport.TLSInfo{
		CertFile:       config.Certificate.Certificate,
		KeyFile:        config.Certificate.Key,
		TrustedCAFile:  config.Certificate.Authority,
		ClientCertAuth: true,
		ServerName:     pki.NodeName,
		// A node certificate names no address, so there is none to compare with the connection's source.
		SkipClientSANVerify: true,
	}
	etcdConfig.PeerTLSInfo = etcdConfig.ClientTLSInfo
	etcdConfig.EnableGRPCGateway = false

	// Takeovers need etcd, so its own failover is twice as fast as the default. It suits an RTT of up to 50 ms.
	etcdConfig.TickMs, etcdConfig.ElectionMs = 50, 500
	etcdConfig.AutoCompactionMode = embed.CompactorModePeriodic
	etcdConfig.AutoCompactionRetention = (5 * time.Minute).String()
	etcdConfig.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newZapLogger(config.Logger))

	server, err := embed.StartEtcd(etcdConfig)
	if err != nil {
		return nil, fmt.Errorf("start etcd in %s: %w", config.DataDirectory, err)
	}
	return server, nil
}

func buildURLs(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }
