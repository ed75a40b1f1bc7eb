package etcdserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"vaselka/internal/cluster/metadata"
)

// Two clusters at the addresses of one must not both run. See journal/bugs/hang-110-lone-control-node-stops-its-cluster.md.

var errWithdrawn = errors.New("this node has founded an etcd cluster without channels, and the cluster that has a member at its address has returned; " +
	"set --etcd and --etcd-members as on the other control nodes, and it joins them")

// checkReplacement returns an error if this member must stop in favour of another cluster.
func checkReplacement(ctx context.Context, server *etcdserver.EtcdServer, config Config, tlsConfig *tls.Config) error {
	if metadata.IsWithdrawn(ctx, server) {
		return errWithdrawn
	}
	other, isFound := surveyMembers(ctx, config.Members, tlsConfig).findOtherQuorum(server.Cluster().ID().String())
	if !isFound {
		return nil
	}
	// A smaller cluster has been founded without asking every member, perhaps because its settings were missing.
	if other.memberCount < len(server.Cluster().Members()) {
		isPopulated, err := withdrawUnlessPopulated(ctx, other, server.Leader() != 0, config, tlsConfig)
		if err != nil && ctx.Err() == nil {
			config.Logger.Warn("a member of --etcd-members runs another etcd cluster, which cannot be read", "member", other.name, "error", err)
		}
		if !isPopulated {
			return nil
		}
	}
	return fmt.Errorf("%s holds the etcd cluster %s, but other control nodes have been rebuilt as the cluster %s; if that one has the right data, delete this directory, and otherwise stop those nodes",
		config.DataDirectory, server.Cluster().ID(), other.clusterID)
}

// withdrawUnlessPopulated only reads unless hasQuorum, because a recovery must outlast the return of one previous member.
func withdrawUnlessPopulated(ctx context.Context, other memberAnswer, hasQuorum bool, config Config, tlsConfig *tls.Config) (isPopulated bool, _ error) {
	client, err := metadata.NewClient(listClientAddresses(other.clientURLs, config.Members[other.name]), tlsConfig, config.Logger)
	if err != nil {
		return false, err
	}
	defer client.Close()
	status, err := client.ReadMemberStatus(ctx)
	if err != nil {
		return false, err
	}
	if clusterID := fmt.Sprintf("%x", status.Header.ClusterId); clusterID != other.clusterID {
		return false, fmt.Errorf("%v serves the cluster %s, expected %s", other.clientURLs, clusterID, other.clusterID)
	}
	if isPopulated, err = client.ReadIsPopulated(ctx); err == nil && !isPopulated && hasQuorum {
		err = client.WithdrawIfEmpty(ctx)
	}
	return isPopulated, err
}

// listClientAddresses replaces a host that stands for all interfaces with that of raftAddress.
func listClientAddresses(clientURLs []string, raftAddress string) (addresses []string) {
	for _, text := range clientURLs {
		if parsed, err := url.Parse(text); err == nil {
			host := parsed.Hostname()
			if host == "" || net.ParseIP(host).IsUnspecified() {
				host, _, _ = net.SplitHostPort(raftAddress) // That address has just answered.
			}
			addresses = append(addresses, net.JoinHostPort(host, parsed.Port()))
		}
	}
	return addresses
}
