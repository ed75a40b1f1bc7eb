package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"

	"vaselka/internal/cluster/metadata"
)

// Two clusters at the addresses of one must not both run. See journal/bugs/hang-110-lone-control-node-stops-its-cluster.md.

var errWithdrawn = errors.New("this node has founded an etcd cluster without channels, and the cluster that has a member at its address has returned; " +
	"set --etcd and --etcd-members as on the other control nodes, and it joins them")

// checkReplacement returns an error if the member of the cluster clusterID must stop in favour of another cluster.
func (m *Member) checkReplacement(ctx context.Context, statuses peerStatuses, clusterID uint64, memberCount int, hasLeader bool) error {
	other, isFound := statuses.findOtherQuorum(clusterID)
	if !isFound {
		return nil
	}
	// A smaller cluster has been founded without asking every member, perhaps because its settings were missing.
	if len(other.Members) < memberCount {
		isPopulated, err := m.withdrawUnlessPopulated(ctx, other, hasLeader)
		if err != nil && ctx.Err() == nil {
			m.otherClusterLog.Do(func() {
				m.config.Logger.Warn("a member of --etcd-members runs another etcd cluster, which cannot be read", "member", other.Name, "error", err)
			})
		}
		if !isPopulated {
			return nil
		}
	}
	return fmt.Errorf("%s holds the etcd cluster %x, but other control nodes have been rebuilt as the cluster %x; if that one has the right data, delete this directory, and otherwise stop those nodes",
		m.directory, clusterID, other.ClusterID)
}

// withdrawUnlessPopulated only reads unless hasQuorum, because a recovery must outlast the return of one previous member.
func (m *Member) withdrawUnlessPopulated(ctx context.Context, other peerStatus, hasQuorum bool) (isPopulated bool, _ error) {
	client, err := metadata.NewClient(listClientAddresses(other.listClientURLs(), other.address), m.tlsConfig, m.config.Logger)
	if err != nil {
		return false, err
	}
	defer client.Close()
	status, err := client.ReadMemberStatus(ctx)
	if err != nil {
		return false, err
	}
	if status.Header.ClusterId != other.ClusterID {
		return false, fmt.Errorf("%v serves the cluster %x, expected %x", other.listClientURLs(), status.Header.ClusterId, other.ClusterID)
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
