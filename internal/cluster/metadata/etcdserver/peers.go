package etcdserver

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"vaselka/internal/cluster/metadata/witness"
)

const (
	// These paths are served beside etcd's own paths on the Raft listener, also before etcd has started.
	statusPath = "/vaselka/status"
	copyPath   = "/vaselka/copy"
	// tailPath is followed by a term and an index.
	tailPath = "/vaselka/tail/"
	// withdrawalPath and confirmationPath are followed by a cluster ID.
	confirmationPath = "/vaselka/confirm/"
	withdrawalPath   = "/vaselka/withdraw/"
	// quorumQuery makes the answer wait for a linearizable read.
	quorumQuery = "quorum"
	// statusTimeout covers a handshake and a linearizable read between regions that are 250 ms apart.
	statusTimeout = 2 * time.Second
)

// peerStatus is the answer of one control node.
type peerStatus struct {
	witness.MemberState
	// ProposedToken is set while the node has no data.
	ProposedToken string `json:"proposed_token,omitempty"`
	// Members is empty until etcd has started.
	Members     []*membership.Member `json:"members,omitempty"`
	IsPopulated bool                 `json:"populated,omitempty"`
	// IsUnheardLeader reports that the member leads, and lacks the origins' reports, which go only to the addresses that they have started with.
	IsUnheardLeader bool `json:"unheard_leader,omitempty"`
	// ExpiresLeases reports a release that runs expireLeases.
	ExpiresLeases bool `json:"expires_leases,omitempty"`

	address string
	err     error
}

// runsCluster reports whether any member has published its client URL, which needs a quorum.
func (s peerStatus) runsCluster() bool {
	return slices.ContainsFunc(s.Members, func(member *membership.Member) bool { return len(member.ClientURLs) > 0 })
}

func (s peerStatus) hasMember(id uint64) bool {
	return slices.ContainsFunc(s.Members, func(member *membership.Member) bool { return member.ID == types.ID(id) })
}

// peerStatuses is in name order.
type peerStatuses []peerStatus

// selectFoundingToken returns the token from which etcd derives the IDs of a new cluster and of its members, or the
// reason why the member ownName must wait. The token is the first member's, which starts last so that all can read it.
func (s peerStatuses) selectFoundingToken(ownName string) (string, error) {
	for _, status := range s {
		if status.err != nil {
			return "", fmt.Errorf("a new cluster needs all of --etcd-members, and %s, which may have data, does not answer: %w", status.Name, status.err)
		}
		if status.LogEnd.Term > 1 { // Term 1 has only the entries of the founding.
			return "", fmt.Errorf("%s has a cluster's data, and no member runs that cluster", status.Name)
		}
	}
	first := s[0]
	if first.ProposedToken == "" {
		return "", fmt.Errorf("%s has started a cluster that never had a quorum; if this lasts, empty the data directories of all control nodes", first.Name)
	}
	for _, status := range s[1:] {
		if ownName == first.Name && status.ClusterID == 0 {
			return "", fmt.Errorf("%s has not started its member", status.Name)
		}
	}
	return first.ProposedToken, nil
}

// findOtherQuorum returns a member of a cluster other than ownClusterID that has a quorum of its own members running.
func (s peerStatuses) findOtherQuorum(ownClusterID uint64) (_ peerStatus, isFound bool) {
	memberCounts := map[uint64]int{}
	for _, status := range s {
		if status.runsCluster() && status.ClusterID != ownClusterID {
			if memberCounts[status.ClusterID]++; memberCounts[status.ClusterID] > len(status.Members)/2 {
				return status, true
			}
		}
	}
	return peerStatus{}, false
}

// queryPeers asks each of addresses, which maps names to Raft addresses. If quorumClusterID is not 0, the first answer with a
// quorum of that cluster is returned alone, so that a silent node does not delay a start.
func (m *Member) queryPeers(ctx context.Context, addresses map[string]string, quorumClusterID uint64) peerStatuses {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, statuses := make(chan peerStatus, len(addresses)), peerStatuses{}
	for name, address := range addresses {
		go func() {
			status := m.queryPeer(ctx, address, quorumClusterID != 0)
			status.Name = name
			answers <- status
		}()
	}
	for range addresses {
		status := <-answers
		if statuses = append(statuses, status); status.HasQuorum && status.ClusterID == quorumClusterID {
			return peerStatuses{status}
		}
	}
	slices.SortFunc(statuses, func(a, b peerStatus) int { return cmp.Compare(a.Name, b.Name) })
	return statuses
}

func (m *Member) queryPeer(ctx context.Context, address string, testsQuorum bool) (status peerStatus) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	path := statusPath
	if testsQuorum {
		path += "?" + quorumQuery
	}
	err := m.fetchFromPeer(ctx, address, path, func(body io.Reader) error { return json.NewDecoder(body).Decode(&status) })
	status.address, status.err = address, err
	return status
}

func (m *Member) fetchFromPeer(ctx context.Context, address, path string, readBody func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, raftScheme+address+path, nil)
	if err != nil {
		return err
	}
	recordAnswer := m.peerReleases.beginProbe(address)
	response, err := m.peerTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if strings.HasPrefix(path, statusPath) {
		recordAnswer(response.StatusCode != http.StatusNotFound)
		// The connection stays open, and so shows the end of the peer's process, only if the body has been read.
		defer io.Copy(io.Discard, response.Body) //nolint:errcheck // The connection is then closed, which starts a probe.
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s for %s, expected a control node of this release", address, response.Status, path)
	}
	return readBody(response.Body)
}
