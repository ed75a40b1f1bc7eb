package metadata

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// ErrMemberIsRunning refuses the removal of a member.
var ErrMemberIsRunning = errors.New("the etcd member is running")

// ReplaceMember makes room in the etcd cluster for a member without data, and returns the resulting members. A member
// that has run under the same name or Raft URL is removed first, as is one that never ran and is not configured. It can be repeated
// after an error. It refuses while the cluster has another member that configuredURLs lacks, whose vote would stay
// behind. configuredURLs maps names to Raft URLs.
//
// A vote that raises the quorum would count as a failed member until it runs, so an odd number of voters gets a learner, which needs PromoteMember.
func (c *Client) ReplaceMember(ctx context.Context, name string, configuredURLs map[string]string) ([]*etcdserverpb.Member, error) {
	raftURL := configuredURLs[name]
	members, err := c.listMembers(ctx)
	if err != nil {
		return nil, err
	}
	for _, existing := range members {
		if existing.Name != "" && configuredURLs[existing.Name] == "" && !slices.Contains(existing.PeerURLs, raftURL) {
			return nil, fmt.Errorf("etcd has the member %s, which --etcd-members lacks; list it if it stays, or run \"vaselka node remove\" for it", existing.Name)
		}
	}
	voterCount := 0
	for _, existing := range members {
		hasSameURL, hasRun := slices.Contains(existing.PeerURLs, raftURL), len(existing.ClientURLs) > 0
		if hasSameURL && !hasRun {
			return members, nil
		}
		isAbandoned := !hasRun && !slices.Contains(slices.Collect(maps.Values(configuredURLs)), existing.PeerURLs[0])
		if hasSameURL || existing.Name == name || isAbandoned {
			if err := c.removeMemberByID(ctx, existing.ID); err != nil {
				return nil, err
			}
		} else if !existing.IsLearner {
			voterCount++
		}
	}
	added, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.MemberAddResponse, error) {
		return member.MemberAdd(ctx, &etcdserverpb.MemberAddRequest{PeerURLs: []string{raftURL}, IsLearner: voterCount%2 == 1})
	})
	return added.GetMembers(), err
}

// PromoteMember gives a learner its vote. etcd refuses until it has caught up.
func (c *Client) PromoteMember(ctx context.Context, id uint64) error {
	_, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.MemberPromoteResponse, error) {
		return member.MemberPromote(ctx, &etcdserverpb.MemberPromoteRequest{ID: id})
	})
	return err
}

// RemoveStoppedLearner removes a learner, unless isRunning accepts its Raft URL. etcd allows only one learner, which may
// have no name for RemoveMember.
func (c *Client) RemoveStoppedLearner(ctx context.Context, isRunning func(raftURL string) bool) error {
	members, err := c.listMembers(ctx)
	for _, existing := range members {
		if existing.IsLearner && !slices.ContainsFunc(existing.PeerURLs, isRunning) {
			return c.removeMemberByID(ctx, existing.ID)
		}
	}
	return err
}

// RemoveMember takes the vote of the named member away, and reports whether there was one. etcd refuses if the other
// members would lack a quorum. It returns ErrMemberIsRunning if isRunning accepts the member's Raft URL.
func (c *Client) RemoveMember(ctx context.Context, name string, isRunning func(raftURL string) bool) (isFound bool, err error) {
	members, err := c.listMembers(ctx)
	index := slices.IndexFunc(members, func(existing *etcdserverpb.Member) bool { return existing.Name == name })
	if index < 0 {
		return false, err
	}
	if slices.ContainsFunc(members[index].PeerURLs, isRunning) {
		return true, ErrMemberIsRunning
	}
	return true, c.removeMemberByID(ctx, members[index].ID)
}

func (c *Client) listMembers(ctx context.Context) ([]*etcdserverpb.Member, error) {
	list, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.MemberListResponse, error) {
		return member.MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
	})
	return list.GetMembers(), err
}

func (c *Client) removeMemberByID(ctx context.Context, id uint64) error {
	_, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.MemberRemoveResponse, error) {
		return member.MemberRemove(ctx, &etcdserverpb.MemberRemoveRequest{ID: id})
	})
	return err
}

// ReadMemberStatus returns the status of any one member.
func (c *Client) ReadMemberStatus(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
	status, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.StatusResponse, error) {
		return member.Status(ctx, &etcdserverpb.StatusRequest{})
	})
	return status, err
}
